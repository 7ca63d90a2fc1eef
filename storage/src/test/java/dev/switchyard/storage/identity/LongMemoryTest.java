package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityLookup;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LongMemoryTest {
    @TempDir
    Path root;

    private final Model model = new Model(3);
    private Allowance allowance = Model.UNLIMITED;

    @Test
    void anIdentityIsFoundUntilRememberHasPassed() throws IOException {
        allowance = new Allowance(50, Allowance.FOR_EVER_S, Model.AMPLE);
        try (DiskIdentityStore store = open("a", null, -1)) {
            Model.Entry first = fill(store, 1, 100);
            fill(store, 50, 100);
            assertThat(Model.count(store, first.ids())).isEqualTo(100);
            assertThat(store.forgottenThroughS()).isEqualTo(Long.MIN_VALUE);

            fill(store, 1, 100);
            assertThat(Model.count(store, first.ids())).isZero();
            assertThat(store.forgottenThroughS()).isEqualTo(first.timeS());
            assertThat(store.holdings().rememberedSinceS()).isEqualTo(first.served());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatHasLeftMemoryIsFoundAlsoAfterARestartAndFromASnapshot(boolean merged) throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        Model.Entry first;
        Model.Entry last;
        try (DiskIdentityStore store = open("a", null, -1)) {
            first = fill(store, 1, 5000);
            allowance = Model.forEver(new MemoryShare(merged ? 100_000 : 1, 0, 0));
            last = fill(store, 60, 5000);
            assertOnDiskOnly(store, first);
            try (IdentitySnapshot files = store.snapshot(last.index())) {
                files.writeTo(snapshot);
            }
        }
        try (DiskIdentityStore store = open("a", null, -1)) {
            assertOnDiskOnly(store, first);
        }
        try (DiskIdentityStore store = open("b", snapshot, last.index())) {
            assertOnDiskOnly(store, first);
        }
    }

    @Test
    void aNewLeaderIsExactWithAnyShareOfItsFiltersAndThenReadsForFewNewEvents() throws IOException {
        allowance = Model.forEver(new MemoryShare(100_000, 14, 3));
        List<Model.Id> unseen = new Model(77).append(2000, true, 5).ids();
        Queue<Runnable> background = new ArrayDeque<>();
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 42, 10_000);
        }
        try (DiskIdentityStore store =
                DiskIdentityStore.open(root.resolve("a"), null, -1, Model.host(() -> allowance, background::add))) {
            assertThat(store.memoryUse().indexed()).as("before it has loaded").isEqualTo(400_000);
            store.load(Runnable::run);
            for (boolean leads : List.of(false, true, false, true)) {
                store.fitMemory(leads);
                model.check(store);
                while (!background.isEmpty()) {
                    background.remove().run();
                }
                assertThat(search(store, unseen) == null).isEqualTo(leads);
                model.log.forEach(
                        entry -> assertThat(Model.count(store, entry.ids())).isEqualTo(10_000));
            }
        }
    }

    @Test
    void indexesAreMergedSoThatTheyStayFewAndLoseNoIdentity() throws IOException {
        allowance = new Allowance(48, Allowance.FOR_EVER_S, new MemoryShare(20_000, 12, 12));
        try (DiskIdentityStore store = open("a", null, -1)) {
            for (int generation = 0; generation < 100; generation++) {
                fill(store, 1, 10_000);
                assertThat(Folders.list(root.resolve("a"), IndexFile.FILE_PREFIX))
                        .hasSizeLessThan(14);
            }
            for (Model.Entry entry : model.log.subList(52, 100)) {
                assertThat(Model.count(store, entry.ids())).isEqualTo(10_000);
            }
        }
    }

    /** So many that share their top bits fill a page, and crowd one place of the filter. */
    @Test
    void fingerprintsThatCrowdTogetherAreEachFoundAndNoOther() throws IOException {
        allowance = Model.forEver(new MemoryShare(20_000, 18, 18));
        List<Model.Id> crowd = new Model(77)
                .append(6000, true, 5).ids().stream()
                        .map(id -> new Model.Id(id.high() | -1L << 40, id.low()))
                        .toList();
        try (DiskIdentityStore store = open("a", null, -1)) {
            store.add(Model.fingerprints(crowd.subList(0, 3000)), 0, 0);
            fill(store, 10, 5000);
            assertThat(Model.count(store, crowd.subList(0, 3000))).isEqualTo(3000);
            assertThat(Model.count(store, crowd.subList(3000, 6000))).isZero();
            model.check(store);
        }
    }

    @Test
    void aSearchThatBetterFiltersHaveOvertakenStartsAgain() throws IOException {
        allowance = Model.forEver(new MemoryShare(10_000, 18, 0));
        try (DiskIdentityStore store = open("a", null, -1)) {
            Fingerprints asked = Model.fingerprints(fill(store, 1, 5000).ids());
            fill(store, 10, 5000);
            boolean[] found = new boolean[5000];
            IdentityLookup.Search first = Objects.requireNonNull(store.find(asked, found, null));
            store.fitMemory(true);
            Model.apply(model.append(0, false, 5), store);
            first.run();

            IdentityLookup.Search second = Objects.requireNonNull(store.find(asked, found, first));
            second.run();

            assertThat(store.find(asked, found, second)).isNull();
            assertThat(Model.count(found)).isEqualTo(5000);
        }
    }

    @Test
    void aStartIndexesWhatWouldNotFitInTablesAndDeletesAnOlderReleasesIndexes() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 50, 10_000);
        }
        Path old = Files.writeString(root.resolve("a").resolve("tags-0-1f"), "never read");
        allowance = Model.forEver(new MemoryShare(50_000, 0, 0));
        try (DiskIdentityStore store = open("a", null, -1)) {
            assertThat(store.memoryUse().indexed()).isEqualTo(400_000);
            assertThat(old).doesNotExist();
            model.check(store);
        }
    }

    @Test
    void aShorterSpanFreesRoomBeforeTheNextGeneration() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 20, 100);
            allowance = Model.LATENESS_ONLY;
            Model.apply(model.append(0, false, 5), store);
            assertThat(store.size()).isEqualTo(600);
        }
    }

    @Test
    void aShorterSpanFreesRoomAlsoWhereAFullDiskLetsNoEntryIn() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 20, 100);
            allowance = Model.LATENESS_ONLY;
            store.forgetWhatIsDue();
            assertThat(store.size()).isEqualTo(600);
        }
    }

    @Test
    void aNodeThatHearsNothingFromControlForgetsNoMoreSinceTheSpanMayHaveBeenRaised() throws IOException {
        allowance = new Allowance(0, 10, Model.AMPLE);
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 10, 100);
            long size = store.size();
            fill(store, 20, 100);
            assertThat(store.size()).isEqualTo(size + 2000);
        }
    }

    @Test
    void itTellsItsPresentRateAndHowOldItsIdentitiesAre() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 10, 1000);
            fill(store, (int) (4 * Model.SETTINGS.flushS()), 100);
            assertThat(store.holdings().eventsPerS()).isEqualTo(100);
            assertThat(store.holdings().parts().get(0)).isEqualTo(new Holdings.Part(model.log.size() - 1, 1000));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatALogHasLostIsDroppedSoThatOtherEventsCanHaveItsIndexes(boolean someForgotten) throws IOException {
        allowance = someForgotten ? Model.LATENESS_ONLY : Model.UNLIMITED;
        Model.Entry kept;
        Model.Entry lost;
        try (DiskIdentityStore store = open("a", null, -1)) {
            kept = fill(store, 3, 100);
            lost = fill(store, 12, 100);
        }
        allowance = Model.UNLIMITED;
        var other = new Model.Entry(
                kept.index() + 1, new Model(77).append(100, true, 5).ids(), 3, 3, true, 9);
        var host = Model.host(() -> allowance, Runnable::run);
        try (DiskIdentityStore store = DiskIdentityStore.open(root.resolve("a"), null, -1, kept.index(), host)) {
            store.load(Runnable::run);
            model.log.subList(0, 3).forEach(entry -> Model.apply(entry, store));
            Model.apply(other, store);
        }
        try (DiskIdentityStore store = open("a", null, -1)) {
            assertThat(Model.count(store, other.ids())).isEqualTo(100);
            assertThat(Model.count(store, kept.ids())).isEqualTo(100);
            assertThat(Model.count(store, lost.ids())).isZero();
        }
    }

    /** The file is merged, or is the first after empty generations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotsFileThatReachesPastALostLogHidesNoNewIdentitiesFromLaterStartsOrOtherReplicas(boolean merged)
            throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        Path next = Files.createDirectory(root.resolve("next"));
        Model.Entry kept;
        long lastIndex;
        try (DiskIdentityStore store = open("a", null, -1)) {
            kept = fill(store, 9, 10);
            lastIndex = fill(store, 1, merged ? 10 : 0).index();
            fill(store, merged ? 200 : 1, 10);
            writeSnapshot(store, lastIndex, snapshot);
        }
        var other = new Model.Entry(
                lastIndex + 1, new Model(77).append(100, true, 5).ids(), 10, 10, true, 16);
        try (DiskIdentityStore store = openCut(snapshot, lastIndex)) {
            Model.apply(other, store);
            assertThat(Model.count(store, other.ids())).isEqualTo(100);
        }
        for (String replica : List.of("a", "a", "b", "b")) {
            try (DiskIdentityStore store = open(replica, snapshot, lastIndex)) {
                Model.apply(other, store);
                assertThat(Model.count(store, other.ids())).isEqualTo(100);
                assertThat(Model.count(store, kept.ids())).isEqualTo(10);
                assertThat(store.covers(other.index() + 1)).isFalse();
            }
        }
        try (DiskIdentityStore store = open("a", snapshot, lastIndex)) {
            Model.apply(other, store);
            writeSnapshot(store, other.index(), next);
        }
        try (DiskIdentityStore store = open("c", next, other.index())) {
            assertThat(Model.count(store, other.ids())).isEqualTo(100);
            assertThat(Model.count(store, kept.ids())).isEqualTo(10);
        }
    }

    /** With no snapshot expected, the store joins files as release 0.3.0 did. */
    @ParameterizedTest
    @CsvSource({"10, false", "0, false", "10, true"})
    void aFileThatAnOlderReleaseJoinedCallsNoLostEventADuplicateAfterOneStartWithTheLog(int each, boolean forgotten)
            throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        long lastIndex;
        try (DiskIdentityStore store = open("a", null, -1)) {
            lastIndex = fill(store, 10, each).index();
            fill(store, 201, 10);
            writeSnapshot(store, lastIndex, snapshot);
        }
        try (DiskIdentityStore store = open("a", snapshot, lastIndex)) {
            model.replay(lastIndex, store);
            fill(store, 200, 10);
            model.check(store);
            assertThat(store.size()).isEqualTo(10 * each + 4010);
        }
        allowance = forgotten ? Model.LATENESS_ONLY : allowance;
        try (DiskIdentityStore store = open("a", snapshot, lastIndex)) {
            assertThat(store.covers(model.lastClosed()))
                    .as("a later start replays nothing")
                    .isTrue();
            fill(store, 1, 10);
        }
        try (DiskIdentityStore store = openCut(snapshot, lastIndex)) {
            for (Model.Entry entry : model.log) {
                boolean kept = entry.index() <= lastIndex && !forgotten;
                assertThat(Model.count(store, entry.ids())).isEqualTo(kept ? each : 0);
            }
        }
    }

    /** The lost events would be merged with earlier ones, or are the first after empty generations. */
    @ParameterizedTest
    @CsvSource({"10, 200", "0, 0", "0, 200"})
    void aLogThatIsLostBackToItsSnapshotCallsNoLostEventADuplicate(int lastIdentities, int laterGenerations)
            throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        long lastIndex;
        long lastEventsIndex;
        try (DiskIdentityStore store = open("a", null, -1)) {
            long earlier = fill(store, 9, 10).index();
            lastIndex = fill(store, 1, lastIdentities).index();
            lastEventsIndex = lastIdentities > 0 ? lastIndex : earlier;
            store.expectSnapshotAt(lastIndex, lastEventsIndex, Set.of(lastIndex));
            fill(store, 1 + laterGenerations, 10);
        }
        try (DiskIdentityStore store = open("a", null, -1)) {
            store.expectSnapshotAt(lastIndex, lastEventsIndex, Set.of(lastIndex));
            writeSnapshot(store, lastIndex, snapshot);
        }
        try (DiskIdentityStore store = openCut(snapshot, lastIndex)) {
            for (Model.Entry entry : model.log) {
                assertThat(Model.count(store, entry.ids()))
                        .isEqualTo(entry.index() <= lastIndex ? entry.ids().size() : 0);
            }
        }
    }

    @Test
    void filesStayFewAndAreJoinedOnlyWhereNoSnapshotIsExpectedAnyMore() throws IOException {
        TreeSet<Long> expected = new TreeSet<>();
        try (DiskIdentityStore store = open("a", null, -1)) {
            for (int i = 0; i < 100; i++) {
                long index = fill(store, 3, 10).index();
                expected.add(index);
                if (expected.size() > 40) {
                    expected.pollFirst();
                }
                store.expectSnapshotAt(index, index, expected);
            }
            assertThat(expected).allMatch(store::isExactAt);
            assertThat(store.isExactAt(model.log.get(2).index())).isFalse();
            assertThat(Folders.list(root.resolve("a"), Segment.FILE_PREFIX)).hasSizeLessThan(100);
            model.check(store);
        }
    }

    private static void writeSnapshot(DiskIdentityStore store, long index, Path into) throws IOException {
        try (IdentitySnapshot files = store.snapshot(index)) {
            files.writeTo(into);
        }
    }

    /** Replica "a", whose log is lost back to its snapshot. */
    private DiskIdentityStore openCut(Path snapshot, long index) throws IOException {
        DiskIdentityStore store = DiskIdentityStore.open(
                root.resolve("a"), snapshot, index, index, Model.host(() -> allowance, Runnable::run));
        store.load(Runnable::run);
        return store;
    }

    /** In its filter, or in its pages. */
    @ParameterizedTest
    @ValueSource(doubles = {0.02, 0.9})
    void aFlippedBitInAnIndexChangesNoAnswerAndTheIndexIsMadeAgain(double where) throws IOException {
        allowance = Model.forEver(new MemoryShare(20_000, 18, 0));
        try (DiskIdentityStore store = open("a", null, -1)) {
            Model.Entry first = fill(store, 1, 5000);
            fill(store, 10, 5000);
            Path oldest = Folders.list(root.resolve("a"), IndexFile.FILE_PREFIX + "0-")
                    .get(0);
            byte[] bytes = Files.readAllBytes(oldest);
            bytes[(int) (bytes.length * where)] ^= 1;
            Files.write(oldest, bytes);
            store.fitMemory(true);

            assertThat(Model.count(store, first.ids())).isEqualTo(5000);
            fill(store, 3, 5000);

            assertThat(Folders.list(root.resolve("a"), IndexFile.FILE_PREFIX + "0-"))
                    .hasSize(1)
                    .doesNotContain(oldest);
            model.check(store);
        }
    }

    private void assertOnDiskOnly(DiskIdentityStore store, Model.Entry old) {
        assertThat(Model.count(store, old.ids())).isEqualTo(5000);
        assertThat(store.memoryUse().indexed()).isGreaterThan(store.size() * 2 / 3);
        assertThat(store.forgottenThroughS()).isEqualTo(Long.MIN_VALUE);
        model.check(store);
    }

    @Test
    void noAllowanceTakesWhatLatenessNeeds() throws IOException {
        allowance = Model.LATENESS_ONLY;
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 40, 5000);
            assertThat(store.size()).isEqualTo(30_000);
            model.check(store);
        }
    }

    @Test
    void manyReadsAreLeftToAnotherThreadAndAFewAreNot() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            Model.Entry recent = fill(store, 2, 5000);
            assertThat(search(store, recent.ids())).isNotNull();
            assertThat(search(store, recent.ids().subList(0, 3))).isNull();
        }
    }

    @Test
    void whileReadsWaitForTheDiskEvenOneIsLeftToAnotherThread() throws IOException {
        AtomicLong clock = new AtomicLong();
        AtomicLong readNanos = new AtomicLong(500_000);
        var host = Model.host(() -> allowance, Runnable::run, () -> clock.addAndGet(readNanos.get()));
        try (DiskIdentityStore store = DiskIdentityStore.open(root, null, -1, host)) {
            List<Model.Id> one = fill(store, 1, 1).ids();
            for (int i = 0; i < 10; i++) {
                assertThat(Model.count(store, one)).isOne();
            }
            assertThat(search(store, one)).isNotNull();

            readNanos.set(5_000);
            for (int i = 0; i < 100; i++) {
                assertThat(Model.count(store, one)).isOne();
            }
            assertThat(search(store, one)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1000000, false"})
    void readsThatOnlySometimesWaitLeaveTheThreadIfTheyTakeMuchOfItsTime(long nanosBetween, boolean leave) {
        AtomicLong clock = new AtomicLong();
        ReadPace pace = new ReadPace(clock::get);
        for (int i = 0; i < 1000; i++) {
            clock.addAndGet(300_000 + nanosBetween);
            pace.note(10, 300_000);
        }
        assertThat(pace.isSlow()).isEqualTo(leave);
    }

    @Test
    void whatIsAddedWhileASearchRunsIsFoundWhereverItHasGotTo() throws IOException {
        for (int generations : new int[] {0, 1, 5, 60}) {
            allowance = Model.ALL_ON_DISK;
            try (DiskIdentityStore store = open("after" + generations, null, -1)) {
                Model.Entry old = fill(store, 1, 5000);
                fill(store, 60, 5000);
                List<Model.Id> late = new Model(77).append(50, false, 5).ids();
                Fingerprints asked =
                        Model.fingerprints(Stream.concat(old.ids().stream().limit(50), late.stream())
                                .toList());
                boolean[] found = new boolean[100];
                IdentityLookup.Search search = store.find(asked, found, null);

                store.add(Model.fingerprints(late), old.timeS(), old.timeS());
                for (int i = 0; i < generations; i++) {
                    fill(store, 1, 5000);
                }
                while (search != null) {
                    search.run();
                    search = store.find(asked, found, search);
                }
                assertThat(Model.count(found)).isEqualTo(100);
            }
        }
    }

    @Test
    void whatHadNoTableWhenASearchBeganIsFoundWhenItHasOne() throws IOException {
        Queue<Runnable> background = new ArrayDeque<>();
        try (DiskIdentityStore store =
                DiskIdentityStore.open(root, null, -1, Model.host(() -> allowance, background::add))) {
            List<Model.Id> ids = new ArrayList<>(fill(store, 1, 100).ids());
            background.remove().run();
            ids.addAll(fill(store, 1, 100).ids());
            Fingerprints asked = Model.fingerprints(ids);
            boolean[] found = new boolean[200];
            IdentityLookup.Search search = Objects.requireNonNull(store.find(asked, found, null));

            background.remove().run();
            fill(store, 1, 100);
            search.run();

            assertThat(store.find(asked, found, search)).isNull();
            assertThat(Model.count(found)).isEqualTo(200);
        }
    }

    /** A resend meets its original's claim and waits for the disk. Meanwhile a barrier voids the original's batch, or it is applied. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSearchThatHasWaitedFindsAClaimedIdentityOnlyIfItsBatchCounted(boolean applied) throws IOException {
        allowance = Model.ALL_ON_DISK;
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 5, 5000);
            List<Model.Id> run = new Model(77).append(50, false, 5).ids();
            Fingerprints original = Model.fingerprints(run.subList(0, 1));
            store.claim(original, new boolean[] {true}, Model.find(store, original));
            Fingerprints asked = Model.fingerprints(run);
            boolean[] found = new boolean[run.size()];
            IdentityLookup.Search search = Objects.requireNonNull(store.find(asked, found, null));

            if (applied) {
                store.add(original, 0, 0);
                fill(store, 5, 5000);
            }
            store.dropClaims();
            while (search != null) {
                search.run();
                search = store.find(asked, found, search);
            }

            assertThat(found[0]).isEqualTo(applied);
        }
    }

    @Test
    void pagesHoldEveryIdentityOnceAndLeaveNoneOutWhenAnotherReplicaTakesOver() throws IOException {
        try (DiskIdentityStore one = open("a", null, -1);
                DiskIdentityStore other = open("b", null, -1)) {
            fill(one, 1, 200_000);
            fill(one, 200, 10);
            model.replay(-1, other);
            List<Model.Id> all = model.log.stream()
                    .flatMap(entry -> entry.ids().stream())
                    .map(id -> new Model.Id(id.high(), (int) id.low()))
                    .toList();

            List<Model.Id> read = pages(page -> one);
            assertThat(read).hasSameSizeAs(all);
            assertThat(Set.copyOf(read).containsAll(all)).isTrue();
            assertThat(Set.copyOf(pages(page -> page < 2 || (page > 5 && page % 2 == 1) ? other : one))
                            .equals(Set.copyOf(all)))
                    .isTrue();
        }
    }

    private List<Model.Id> pages(IntFunction<DiskIdentityStore> leader) throws IOException {
        List<Model.Id> read = new ArrayList<>();
        IdentityPage.Place place = IdentityPage.Place.START;
        for (int number = 0; ; number++) {
            try (IdentitySnapshot files = leader.apply(number).snapshot(model.lastClosed())) {
                IdentityPage page = files.page(place);
                if (page == null) {
                    return read;
                }
                for (Decoder in = new Decoder(page.fingerprints()); in.hasMore(); ) {
                    read.add(new Model.Id(in.getFixed(), in.getByte() | in.getMedium() << Byte.SIZE));
                }
                place = page.next();
            }
        }
    }

    @Test
    void aDayOfSmallGenerationsTakesFewFiles() throws IOException {
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 1500, 10);
            assertThat(Folders.list(root.resolve("a"), "")).hasSizeLessThan(200);
            assertThat(store.size()).isEqualTo(15_000);
        }
        try (DiskIdentityStore store = open("a", null, -1)) {
            assertThat(store.size()).isEqualTo(15_000);
            model.check(store);
        }
    }

    @Test
    void aStartReadsNoSegmentThatAnIndexCovers() throws IOException {
        allowance = Model.forEver(new MemoryShare(100_000, 18, 18));
        try (DiskIdentityStore store = open("a", null, -1)) {
            fill(store, 25, 10_000);
        }
        Path oldest = Folders.list(root.resolve("a"), "ids-0-0-").get(0);
        byte[] intact = Files.readAllBytes(oldest);
        DiskIdentityStoreTest.flipLastEntry(oldest);
        try (DiskIdentityStore store = open("a", null, -1)) {
            Files.write(oldest, intact);
            assertThat(store.size()).isEqualTo(25 * 10_000);
            model.check(store);
        }
    }

    /** The files hold generations 2 and 3 of 300 identities each from seed 1, and say that generation 1 is forgotten. */
    @Test
    void anOlderReleasesFilesOpenAndWhatItForgotIsBoundedByTheUpgrade() throws IOException {
        Path folder = Files.createDirectory(root.resolve("a"));
        for (String name : List.of("identities", "ids-11-0", "ids-21-0")) {
            try (InputStream stored = getClass().getResourceAsStream("format-1/" + name)) {
                Files.copy(Objects.requireNonNull(stored), folder.resolve(name));
            }
        }
        SplittableRandom random = new SplittableRandom(1);
        List<Model.Id> ids = Stream.generate(() -> new Model.Id(random.nextLong(), random.nextLong()))
                .limit(900)
                .toList();
        try (DiskIdentityStore store = open("a", null, -1)) {
            assertThat(store.covers(30)).isTrue();
            assertThat(store.forgottenThroughS()).isEqualTo(Long.MAX_VALUE);
            store.olderReleaseStoppedBy(100);
            store.olderReleaseStoppedBy(200);
            assertThat(Model.count(store, ids)).isEqualTo(600);
        }
        allowance = Model.ALL_ON_DISK;
        try (DiskIdentityStore store = open("a", null, -1)) {
            store.olderReleaseStoppedBy(300);
            store.forget(1000, 1000);
            store.forget(1001, 1001);
            assertThat(store.forgottenThroughS()).isEqualTo(95);
            assertThat(store.memoryUse().indexed()).isEqualTo(600);
            assertThat(Model.count(store, ids)).isEqualTo(600);
        }
    }

    private static IdentityLookup.@Nullable Search search(DiskIdentityStore store, List<Model.Id> ids) {
        return store.find(Model.fingerprints(ids), new boolean[ids.size()], null);
    }

    private DiskIdentityStore open(String name, @Nullable Path snapshot, long index) throws IOException {
        DiskIdentityStore store =
                DiskIdentityStore.open(root.resolve(name), snapshot, index, Model.host(() -> allowance, Runnable::run));
        store.load(Runnable::run);
        return store;
    }

    /** Returns the last generation. */
    private Model.Entry fill(DiskIdentityStore store, int generations, int identities) {
        for (int i = 0; i < generations; i++) {
            Model.apply(model.append(identities, true, 5), store);
        }
        return model.log.get(model.log.size() - 1);
    }
}
