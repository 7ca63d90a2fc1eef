package dev.switchyard.server.ingest.refused;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.client.api.LateEvents;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalStoreTest {
    private static final String SELF = "node";
    private static final int EVENTS = 40_000;
    private static final long MAX_BYTES = 2 << 20;
    private static final RefusalQuery ALL = new RefusalQuery(
            RefusalList.LATE, new RefusalKeys().prefix(null), Origins.ALL, new byte[0], EVENTS, 1 << 30);

    @Test
    void aFullStoreCountsTheLateEventsThatItDropsAcrossRestartsWhoeverRefusedThem(@TempDir Path folder)
            throws Exception {
        for (int half = 0; half < 2; half++) {
            try (RefusalStore store = new RefusalStore(folder, SELF, MAX_BYTES)) {
                for (int from = half * EVENTS / 2; from < (half + 1) * EVENTS / 2; from += 500) {
                    store.add(refusals(from, from + 500), 0, from == 0 ? 3 : 0);
                }
            }
        }
        try (RefusalStore store = new RefusalStore(folder, SELF, MAX_BYTES)) {
            RefusalPage page = RefusalPage.decode(store.read(ALL, 0).encode());
            assertThat(page.entries().size()).isBetween(1_000, EVENTS - 1_000);
            assertThat(page.entries().size() + page.dropped()).isEqualTo(EVENTS + 3);
            assertThat(page.entries()).allMatch(entry -> entry.refusal().atS() >= page.dropped() - 3);
        }
    }

    /**
     * Expected to fail: see the README's known issues. It shows a cause of the stall, a database write for each event on
     * each of three nodes, and does not time it. The test below is its control.
     */
    @Test
    void aFloodOfLateEventsCostsNoWriteForEach(@TempDir Path folder) throws Exception {
        long writes = writesFor(refusals(0, 1000), folder);

        assertThatThrownBy(() -> assertThat(writes).isLessThan(100)).isInstanceOf(AssertionError.class);
    }

    @Test
    void theSameFloodAsABackfillCostsNoWriteForEach(@TempDir Path folder) throws Exception {
        List<Refusal> backfilled = refusals(0, 1000).stream()
                .map(late -> Refusal.settled(SELF, late.atS(), late.event()))
                .toList();

        assertThat(writesFor(backfilled, folder)).isLessThan(100);
    }

    private static long writesFor(List<Refusal> batch, Path folder) throws Exception {
        try (RefusalStore store = new RefusalStore(folder, SELF, MAX_BYTES)) {
            store.add(batch, 0, 0);
            return store.writes();
        }
    }

    @Test
    void aDamagedStoreIsSetAsideAndLaterEventsAreKept(@TempDir Path data) throws Exception {
        Path folder = data.resolve("late");
        RefusalStore.open(folder, SELF, MAX_BYTES, () -> {}).close();
        Files.writeString(folder.resolve("CURRENT"), "MANIFEST-00000\u0015\n");
        try (RefusalStore store = RefusalStore.open(folder, SELF, MAX_BYTES, () -> {})) {
            store.add(refusals(0, 5), 5, 0);
            assertThat(store.read(ALL, 0).entries()).hasSize(5);
        }
        assertThat(data).isDirectoryContaining("glob:**late-damaged-*");
    }

    @Test
    void aStoreThatLacksAFileIsSetAsideAndCopiedAgain(@TempDir Path data) throws Exception {
        Path folder = data.resolve("late");
        RefusalStore.open(folder, SELF, MAX_BYTES, () -> {}).close();
        Files.delete(folder.resolve(Files.readString(folder.resolve("CURRENT")).strip()));
        AtomicBoolean lost = new AtomicBoolean();

        RefusalStore.open(folder, SELF, MAX_BYTES, () -> lost.set(true)).close();

        assertThat(lost).isTrue();
    }

    /** Each release wrote its folder itself, when it refused these three events. */
    @ParameterizedTest
    @CsvSource({"0.1, true", "0.2, true", "0.3, false"})
    void theListOfAnEarlierReleaseOpensWhole(String release, boolean mayHaveCounted, @TempDir Path folder)
            throws Exception {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/late-list-" + release))) {
            for (Path file : files.toList()) {
                Files.copy(file, folder.resolve(file.getFileName()));
            }
        }
        try (RefusalStore store = new RefusalStore(folder, SELF, MAX_BYTES)) {
            RefusalPage page = store.read(ALL, 0);
            List<LateEvents.Event> listed = page.entries().stream()
                    .map(entry -> RefusalText.late(entry.refusal()))
                    .toList();
            assertThat(listed)
                    .extracting(event -> "%s %s %s %s %s %s %s"
                            .formatted(
                                    event.tenant(),
                                    event.meter(),
                                    event.source(),
                                    event.id(),
                                    event.time(),
                                    event.value(),
                                    event.rest()))
                    .containsExactlyInAnyOrder(
                            "acme calls edge 0f8fad5b-d9cb-469f-a165-70867728950e 2020-01-01T00:00:00.500Z 1.25 {\"data\":{\"region\":\"eu\"}}",
                            "acme bytes edge wide 2020-01-01T00:00:01Z 123456789012345678901234567890.5 null",
                            "globex calls edge none 2020-01-01T00:00:02Z null null");
            assertThat(listed)
                    .allMatch(event -> event.mayHaveCounted() == mayHaveCounted
                            && event.refusedAt().toString().startsWith("2027-01-07T12:34"));
            assertThat(page.entries())
                    .allMatch(entry -> Arrays.equals(entry.key(), new RefusalKeys().of(entry.refusal())));
            assertThat(page.dropped()).isZero();
        }
    }

    @Test
    void aCopyFromAnotherNodeNeverBringsBackAnEventThatWasBilled(@TempDir Path data) throws Exception {
        try (RefusalStore billed = new RefusalStore(data.resolve("billed"), SELF, MAX_BYTES);
                RefusalStore stale = new RefusalStore(data.resolve("stale"), "other", MAX_BYTES)) {
            billed.add(refusals(0, 2), 2, 0);
            billed.add(List.of(Refusal.settled(SELF, 9, refusals(0, 1).get(0).event())), 0, 0);
            stale.add(refusals(0, 3), 0, 0);

            billed.merge(stale.read(ALL, 0).entries());
            stale.merge(billed.read(ALL, 0).entries());

            for (RefusalStore store : List.of(billed, stale)) {
                assertThat(store.read(ALL, 0).entries())
                        .filteredOn(entry -> !entry.refusal().isSettled())
                        .extracting(entry -> entry.refusal().decoded().id())
                        .containsExactlyInAnyOrder("id-1", "id-2");
            }
        }
    }

    @Test
    void ofTwoLateEventsWithOneIdentityTheFirstStays(@TempDir Path data) throws Exception {
        Refusal first = refusals(5, 6).get(0);
        Refusal inTheSameSecond = new Refusal("later", 5, first.code(), "", false, first.event());
        Refusal later = new Refusal("later", 6, first.code(), "", false, first.event());
        try (RefusalStore both = new RefusalStore(data.resolve("both"), SELF, MAX_BYTES);
                RefusalStore other = new RefusalStore(data.resolve("other"), SELF, MAX_BYTES)) {
            both.add(List.of(first, inTheSameSecond), 2, 0);
            both.add(List.of(later), 1, 0);
            other.add(List.of(later), 1, 0);

            both.merge(other.read(ALL, 0).entries());
            other.merge(both.read(ALL, 0).entries());

            for (RefusalStore store : List.of(both, other)) {
                assertThat(store.read(ALL, 0).entries())
                        .extracting(entry -> entry.refusal().origin())
                        .containsExactly(SELF);
            }
        }
    }

    @Test
    void anEventThatCannotBeBilledNeverHidesAResendThatCan(@TempDir Path data) throws Exception {
        Refusal resend = refusals(5, 6).get(0);
        try (RefusalStore store = new RefusalStore(data, SELF, MAX_BYTES)) {
            store.add(List.of(new Refusal(SELF, 4, Verdict.MAY_HAVE_COUNTED, "", false, resend.event()), resend), 2, 0);

            assertThat(store.read(ALL, 0).entries())
                    .extracting(entry -> entry.refusal().atS())
                    .containsExactly(5L);
        }
    }

    @Test
    void everyOriginBelongsOnThreeKeepersWhetherOrNotItIsOne() {
        List<Member> keepers = Stream.of("b", "d", "f", "h", "j")
                .map(name -> new Member(name, "", 0, null))
                .toList();
        Function<String, List<String>> homes = origin -> keepers.stream()
                .map(Member::name)
                .filter(keeper -> Origins.keptBy(keeper, keepers).contains(origin))
                .toList();

        assertThat(homes.apply("d")).containsExactly("d", "f", "h");
        assertThat(homes.apply("a")).containsExactly("b", "d", "f");
        assertThat(homes.apply("i")).containsExactly("b", "d", "j");
        assertThat(homes.apply("z")).containsExactly("b", "d", "f");
    }

    @Test
    void aCopyThatCannotBeWrittenIsNotConfirmed(@TempDir Path data) throws Exception {
        RefusalBatch.Builder batch = new RefusalBatch.Builder(RefusalList.LATE, MAX_BYTES);
        refusals(0, 1).forEach(batch::add);
        try (RefusalKeeper keeper =
                new RefusalKeeper(Files.createFile(data.resolve("late")), SELF, MAX_BYTES, () -> {}, writes -> {})) {
            assertThatThrownBy(keeper.add(batch.build(), 0)::join).hasMessageContaining("store of refused events");
        }
    }

    private static List<Refusal> refusals(int from, int to) {
        Random random = new Random(from);
        List<Refusal> refusals = new ArrayList<>();
        for (int id = from; id < to; id++) {
            byte[] rest = new byte[64];
            random.nextBytes(rest);
            Encoder run = new Encoder();
            EventFormat.write(
                    run,
                    0,
                    Bytes.utf8("tenant"),
                    Bytes.utf8("meter"),
                    Bytes.utf8("source"),
                    Bytes.utf8("id-" + id),
                    new Amount(),
                    Bytes.of(rest));
            refusals.add(new Refusal(SELF, from, Verdict.TOO_LATE.code(), "", false, run.bytes()));
        }
        return refusals;
    }
}
