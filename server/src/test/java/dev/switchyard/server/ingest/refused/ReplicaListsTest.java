package dev.switchyard.server.ingest.refused;

import static dev.switchyard.core.refusal.RefusalList.LATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaListsTest {
    private static final byte BILLABLE = Verdict.TOO_LATE.code();
    private static final long EVENT_S = 1_800_000_000;
    private static final Bytes LARGE = Bytes.utf8("{\"data\":{\"text\":\"" + "x".repeat(100_000) + "\"}}");

    @TempDir
    Path root;

    private final List<Exception> damage = new ArrayList<>();
    private long nowMs;
    private final LastingFailures failures = new LastingFailures(() -> nowMs);
    private final ListRoom room = new ListRoom(20_000_000, failures);

    private final class Log {
        final Path folder = Files.createTempDirectory(root, "log");
        final ReplicaLists lists = new ReplicaLists(folder, null, ListEnds.START, damage::add);
        ListEnds ends = ListEnds.START;

        Log() throws IOException {}

        void append(boolean adopted, Refusal... refusals) {
            RefusalRun run = RefusalRun.of(LATE, List.of(refusals), 0, adopted);
            lists.append(ends.late(), run);
            ends = ends.after(run);
        }

        void appendLarge(int count, boolean adopted) {
            for (int i = 0; i < count; i++) {
                append(adopted, late("t", "id-" + ends.late().count(), 1, BILLABLE, LARGE));
            }
        }

        void bill(Predicate<Refusal> which) throws IOException {
            RefusalKeys keys = new RefusalKeys();
            all(null, 1000).stream().filter(which).forEach(late -> append(false, Refusal.settled(2, keys.of(late))));
        }

        RefusalPage page(@Nullable String tenant, byte @Nullable [] after, int limit) throws IOException {
            return lists.ask(
                    LATE,
                    ends,
                    Long.MIN_VALUE,
                    list -> list.page(new RefusalQuery(LATE, tenant, after, limit, 1 << 20, 1)));
        }

        List<Refusal> all(@Nullable String tenant, int limit) throws IOException {
            List<Refusal> all = new ArrayList<>();
            byte[] after = null;
            do {
                RefusalPage page = page(tenant, after, limit);
                page.entries().forEach(entry -> all.add(entry.refusal()));
                after = page.readTo();
            } while (after != null);
            return all;
        }
    }

    /** So many that tenants share ranks, and so do one tenant's identities. */
    @Test
    void pagesHoldEachIdentityOnceAndATenantsOnlyItsOwn() throws IOException {
        Log log = new Log();
        for (int run = 0; run < 20; run++) {
            log.append(
                    false,
                    IntStream.range(run * 1000, run * 1000 + 2000)
                            .mapToObj(id ->
                                    late(id < 1000 ? "tenant-" + id : "large", "id-" + id, 1, BILLABLE, Bytes.EMPTY))
                            .toArray(Refusal[]::new));
            log.page(null, null, 1);
        }

        assertThat(log.all(null, 999))
                .map(each -> each.decoded().id())
                .hasSize(21_000)
                .doesNotHaveDuplicates();
        assertThat(log.all("large", 1)).hasSize(20_000);
        for (int id = 0; id < 1000; id++) {
            assertThat(log.all("tenant-" + id, 10))
                    .map(each -> each.decoded().id())
                    .containsExactly("id-" + id);
        }
    }

    @Test
    void ofTwoLateEventsWithOneIdentityTheFirstStaysUnlessOnlyTheSecondCanBeBilled() throws IOException {
        Log log = new Log();
        log.append(false, late("first", "id", 1, BILLABLE, Bytes.EMPTY), late("first", "id", 1, BILLABLE, LARGE));
        log.append(false, late("first", "id", 2, Verdict.MAY_HAVE_COUNTED, LARGE));
        log.append(false, late("second", "id", 1, Verdict.MAY_HAVE_COUNTED, LARGE));
        log.append(false, late("second", "id", 2, BILLABLE, Bytes.EMPTY), late("second", "id", 3, BILLABLE, LARGE));

        assertThat(log.all(null, 10))
                .hasSize(2)
                .allMatch(each -> each.decoded().rest().isEmpty());
    }

    @Test
    void aFullListKeepsEveryUnbilledEventAndTakesNoMoreOfTheTenantThatFilledIt() throws IOException {
        Log log = new Log();
        log.appendLarge(300, false);

        fit(Long.MIN_VALUE, log);

        assertThat(log.all(null, 1000)).hasSize(300);
        assertThat(log.page(null, null, 1).dropped()).isZero();
        assertThat(room.isFullFor("t")).isTrue();
        assertThat(IntStream.range(0, 50_000)).noneMatch(other -> room.isFullFor("tenant-" + other));
        fit(Long.MIN_VALUE, log);
        nowMs += 60_000;
        fit(Long.MIN_VALUE, log);
        assertThat(failures.report()).singleElement().asString().contains("late bill", "as has t");

        log.bill(late -> true);
        fit(Long.MIN_VALUE, log);

        assertThat(room.isFullFor("t")).isFalse();
        assertThat(log.page(null, null, 1).dropped()).isZero();
        assertThat(failures.report()).isEmpty();
    }

    @Test
    void aTenantGetsItsShareBackWhileAnotherKeepsTheListFull() throws IOException {
        Log billed = new Log();
        Log other = new Log();
        billed.appendLarge(210, false);
        for (int id = 0; id < 210; id++) {
            other.append(false, late("other", "id-" + id, 1, BILLABLE, LARGE));
        }
        fit(Long.MIN_VALUE, billed, other);
        assertThat(room.isFullFor("t")).isTrue();

        billed.bill(late -> true);
        fit(Long.MIN_VALUE, billed, other);

        assertThat(room.isFullFor("t")).isFalse();
        assertThat(room.isFullFor("other")).isTrue();
    }

    @Test
    void eventsTooOldForABackfillGoOnlyToMakeRoomAndEachIsCounted() throws IOException {
        Log flooded = new Log();
        Log upgraded = new Log();
        flooded.appendLarge(150, false);
        upgraded.appendLarge(300, true);
        fit(EVENT_S, flooded, upgraded);
        assertThat(flooded.all(null, 1000)).hasSize(150);

        flooded.appendLarge(150, false);
        fit(Long.MAX_VALUE, flooded, upgraded);
        assertThat(flooded.all(null, 1000))
                .as("while it is not known what is forgotten")
                .hasSize(300);
        Log quiet = new Log();
        quiet.appendLarge(50, false);
        fit(EVENT_S, flooded, quiet, upgraded);

        int kept = flooded.all(null, 1000).size();
        assertThat(kept).isBetween(100, 150);
        assertThat(flooded.page(null, null, 1).dropped()).isEqualTo(300 - kept);
        assertThat(quiet.all(null, 1000)).hasSize(50);
        assertThat(upgraded.all(null, 1000)).hasSize(300);
    }

    @Test
    void settlementsTakeNoRoom() throws IOException {
        Log log = new Log();
        log.appendLarge(199, false);
        Refusal settlement =
                Refusal.settled(2, log.page(null, null, 1).entries().get(0).key());
        log.append(false, Collections.nCopies(10_000, settlement).toArray(Refusal[]::new));

        fit(EVENT_S, log);

        assertThat(log.all(null, 1000).stream().filter(Refusal::isLate).count()).isEqualTo(198);
        assertThat(room.isFullFor("t")).isFalse();
    }

    @Test
    void billedEventsAreNotCountedAsDroppedAfterAReplayOrFromASnapshot() throws IOException {
        Log log = new Log();
        log.appendLarge(10, false);
        ListEnds early = log.ends;
        log.appendLarge(90, false);
        log.bill(late -> true);
        fit(Long.MIN_VALUE, log);
        assertThat(log.lists.kept(LATE).files.start())
                .isGreaterThan(early.late().bytes());
        assertThat(log.page(null, null, 1).dropped()).isZero();
        Path snapshot = Files.createTempDirectory(root, "snapshot");
        log.lists.writeTo(snapshot, early);
        log.lists.close();

        for (Path folder : List.of(log.folder, root.resolve("new"))) {
            try (ReplicaLists again = new ReplicaLists(folder, snapshot, early, damage::add)) {
                RefusalRun run = RefusalRun.of(LATE, List.of(late("t", "id-10", 1, BILLABLE, LARGE)), 0, false);
                again.append(early.late(), run);
                long dropped = again.ask(
                        LATE,
                        early.after(run),
                        Long.MIN_VALUE,
                        list -> list.records().dropped());
                assertThat(dropped).isZero();
            }
        }
    }

    @Test
    void oneUnbilledEventKeepsItsFileAndAListingReadsNoneOfTheBilled() throws IOException {
        Log log = new Log();
        log.appendLarge(100, false);
        log.bill(late -> !late.decoded().id().equals("id-0"));
        fit(Long.MIN_VALUE, log);

        RefusalPage page = log.page(null, null, 10);

        assertThat(page.entries()).map(entry -> entry.refusal().isLate()).containsExactly(true);
        assertThat(page.readTo()).isNull();
        log.append(false, late("t", "id-7", 3, BILLABLE, Bytes.EMPTY));
        assertThat(log.all(null, 10)).map(late -> late.decoded().id()).containsExactlyInAnyOrder("id-0", "id-7");
    }

    @Test
    void anEventThatACheckVouchesForIsNeverDroppedThoughItsTimeIsForgotten() throws IOException {
        Log log = new Log();
        log.appendLarge(300, false);
        log.append(false, new ListCheck(50, 0, log.ends.late().bytes()).toRecord());
        fit(EVENT_S, log);
        assertThat(log.all(null, 100)).hasSize(300);

        log.append(false, new ListCheck(60, 2, log.ends.late().bytes()).toRecord());
        fit(EVENT_S, log);
        assertThat(log.page(null, null, 1).dropped()).isPositive();
    }

    @Test
    void aCheckSpeaksOnlyForTheUnsettledEventsThatItHasSeen() throws IOException {
        Log log = new Log();
        List<Refusal> late = List.of(
                late("t", "lost", 1, BILLABLE, Bytes.EMPTY),
                late("t", "clear", 5, BILLABLE, Bytes.EMPTY),
                late("t", "settled", 5, BILLABLE, Bytes.EMPTY),
                late("t", "flagged", 5, Verdict.MAY_HAVE_COUNTED, Bytes.EMPTY),
                late("t", "unseen", 6, BILLABLE, Bytes.EMPTY));
        log.append(false, late.subList(0, 4).toArray(Refusal[]::new));
        ListEnds unchecked = log.ends;
        log.append(false, late.get(4), Refusal.settled(40, new RefusalKeys().of(late.get(2))));
        log.append(false, new ListCheck(50, 2, unchecked.late().bytes()).toRecord());

        assertThat(clearBeforeS(log, log.ends, late)).containsExactly(0L, 50L, 0L, 0L, 6L);
        assertThat(clearBeforeS(log, unchecked, late)).containsExactly(1L, 5L, 5L, 0L, 0L);
        RefusalPage page = log.lists.ask(
                LATE, log.ends, EVENT_S, list -> list.page(new RefusalQuery(LATE, null, null, 10, 1 << 20, 1)));
        assertThat(page.entries().stream().map(RefusalPage.Entry::refusal).filter(Refusal::hadNeverCounted))
                .map(shown -> shown.decoded().id())
                .containsExactlyInAnyOrder("clear", "unseen");
    }

    private static List<Long> clearBeforeS(Log log, ListEnds through, List<Refusal> late) throws IOException {
        List<Long> timesS = new ArrayList<>();
        for (Refusal each : late) {
            timesS.add(log.lists.ask(LATE, through, EVENT_S, list -> list.clearBeforeS(each.decoded())));
        }
        return timesS;
    }

    private void fit(long forgottenS, Log... logs) {
        room.fit(Stream.of(logs).collect(Collectors.toMap(log -> log.lists, log -> forgottenS)));
        assertThat(damage).isEmpty();
    }

    @Test
    void aListThatHasLostAFileIsReportedAndNeverReadAsShorter() throws IOException {
        Log log = new Log();
        log.appendLarge(1, false);
        Folders.delete(log.folder);

        assertThatThrownBy(() -> log.all(null, 10)).isInstanceOf(IOException.class);
        assertThat(damage).hasSize(1);
    }

    private static Refusal late(String tenant, String id, long atS, byte code, Bytes rest) {
        Encoder event = new Encoder();
        EventFormat.write(
                event,
                EventFormat.nanos(EVENT_S, 0),
                Bytes.utf8(tenant),
                Bytes.utf8("m"),
                Bytes.utf8("s"),
                Bytes.utf8(id),
                new Amount(),
                rest);
        return new Refusal(atS, code, "", false, event.bytes());
    }
}
