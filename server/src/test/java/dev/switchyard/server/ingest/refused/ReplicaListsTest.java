package dev.switchyard.server.ingest.refused;

import static dev.switchyard.core.refusal.RefusalList.LATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicaListsTest {
    private static final byte BILLABLE = Verdict.TOO_LATE.code();
    private static final Bytes LARGE = Bytes.utf8("{\"data\":{\"text\":\"" + "x".repeat(100_000) + "\"}}");

    @TempDir
    Path root;

    private final List<Exception> damage = new ArrayList<>();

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
    void aFullNodeDropsFromItsLargestListAndCountsEachEventButKeepsWhatItAdopted() throws IOException {
        Log flooded = new Log();
        Log quiet = new Log();
        Log upgraded = new Log();
        flooded.appendLarge(300, false);
        quiet.appendLarge(50, false);
        upgraded.appendLarge(300, true);

        ReplicaLists.fit(List.of(flooded.lists, quiet.lists, upgraded.lists), 20_000_000);

        int kept = flooded.all(null, 1000).size();
        assertThat(kept).isBetween(100, 150);
        assertThat(flooded.page(null, null, 1).dropped()).isEqualTo(300 - kept);
        assertThat(quiet.all(null, 1000)).hasSize(50);
        assertThat(upgraded.all(null, 1000)).hasSize(300);
    }

    @Test
    @ExpectedToFail(value = "a full list drops its oldest events, billed or not", withExceptions = AssertionError.class)
    void aFullListKeepsEveryUnbilledEventThatItTook() throws IOException {
        Log log = new Log();
        log.appendLarge(300, false);

        ReplicaLists.fit(List.of(log.lists), 20_000_000);

        assertThat(log.all(null, 1000).size()).isEqualTo(300);
    }

    @Test
    void billingAFullListDropsNothingAndGivesItNoRoomForGood() throws IOException {
        Log log = new Log();
        log.appendLarge(100, false);
        long roomBytes = log.ends.late().bytes();
        Refusal settlement =
                Refusal.settled(2, log.page(null, null, 1).entries().get(0).key());
        log.append(false, Collections.nCopies(10_000, settlement).toArray(Refusal[]::new));

        ReplicaLists.fit(List.of(log.lists), roomBytes);
        assertThat(log.all(null, 1000).stream().filter(Refusal::isLate).count()).isEqualTo(99);

        for (int more = 0; more < 200; more++) {
            log.appendLarge(1, false);
            ReplicaLists.fit(List.of(log.lists), roomBytes);
            assertThat(log.ends.late().count() - log.page(null, null, 1).dropped())
                    .isBetween(50L, 100L);
        }
    }

    @Test
    void eventsThatWereBilledAreNotCountedAsDropped() throws IOException {
        Log log = new Log();
        log.appendLarge(100, false);
        RefusalKeys keys = new RefusalKeys();
        log.all(null, 1000).forEach(late -> log.append(false, Refusal.settled(2, keys.of(late))));
        assertThat(log.all(null, 1000)).allMatch(Refusal::isSettled);

        ReplicaLists.fit(List.of(log.lists), 8_000_000);

        assertThat(log.page(null, null, 1).dropped()).isZero();

        log.appendLarge(200, false);
        ReplicaLists.fit(List.of(log.lists), 8_000_000);
        assertThat(log.page(null, null, 1).dropped())
                .isPositive()
                .isEqualTo(200 - log.all(null, 1000).size());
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
                event, 0, Bytes.utf8(tenant), Bytes.utf8("m"), Bytes.utf8("s"), Bytes.utf8(id), new Amount(), rest);
        return new Refusal(atS, code, "", false, event.bytes());
    }
}
