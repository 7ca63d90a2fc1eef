package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskIdentityStoreTest {
    @TempDir
    Path root;

    private final Model model = new Model(11);
    private Allowance allowance = Model.LATENESS_ONLY;

    @Test
    void aRestartReplaysOnlyTheOpenGenerationAndNeverWhatWasForgotten() throws IOException {
        long lastClosed;
        try (DiskIdentityStore store = open(null, -1)) {
            lastClosed = fill(store, 30, 100, 5);
            Model.apply(model.append(100, false, 5), store);
        }
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(store.covers(lastClosed)).isTrue();
            assertThat(store.covers(lastClosed + 1)).isFalse();
            assertThat(store.size()).isEqualTo(600);
            model.replay(-1, store);
            model.check(store);
        }
    }

    @Test
    void generationsThatExpireWhileFilesAreBeingDeletedLeaveNoGapForARestart() throws IOException {
        ExecutorService background = Executors.newSingleThreadExecutor();
        try {
            for (int round = 0; round < 10; round++) {
                try (DiskIdentityStore store = open(null, -1)) {
                    fill(store, 100, 1, 99);
                }
                long last;
                try (DiskIdentityStore store =
                        DiskIdentityStore.open(root.resolve("cache"), null, -1, host(background))) {
                    last = fill(store, 1, 1, 99);
                    for (long served = 101L * (round + 1); served < 101L * (round + 1) + 90; served++) {
                        store.forget(served, served);
                    }
                }
                try (DiskIdentityStore store = open(null, -1)) {
                    assertThat(store.covers(last)).isTrue();
                }
            }
        } finally {
            background.shutdown();
        }
    }

    @Test
    void theNoteOfWhatHasExpiredIsSyncedOrAPowerCutWouldLeaveAGap() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(syncedDuring(() -> fill(store, 3, 10, 5))).isEmpty();
            assertThat(syncedDuring(() -> store.forget(100, 100)))
                    .containsExactly(root.resolve("cache").resolve(Extent.FILE_NAME));
        }
    }

    @Test
    void aSyncWritesAndForcesEachClosedFileOnce() throws IOException {
        Path cache = root.resolve("cache");
        var host = new DiskIdentityStore.Host(
                Model.SETTINGS, () -> Model.LATENESS_ONLY, () -> 0, never -> {}, Runnable::run, damage -> {}, () -> 0);
        try (DiskIdentityStore store = DiskIdentityStore.open(cache, null, -1, host)) {
            long first = fill(store, 2, 10, 100);
            long last = fill(store, 1, 10, 100);
            List<Path> early = syncedDuring(() -> store.sync(first).join());
            List<Path> late = syncedDuring(() -> store.sync(last).join());

            List<Path> files = Folders.list(cache, Segment.FILE_PREFIX);
            assertThat(early).containsExactly(files.get(0), files.get(1), cache);
            assertThat(late).containsExactly(files.get(2), cache);
        }
    }

    private List<Path> syncedDuring(Runnable work) throws IOException {
        Path dump = root.resolve("forces.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.run();
            recording.dump(dump);
        }
        return RecordingFile.readAllEvents(dump).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(root))
                .toList();
    }

    @Test
    void damageFoundByALookUpIsThrownAndThenRebuiltFromTheLog() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            long index = fill(store, 3, 5000, 10);
            damageSecondFile(root.resolve("cache"));
            try (IdentitySnapshot files = store.snapshot(index)) {
                Path draft = Files.createDirectory(root.resolve("draft"));
                files.writeTo(draft);
                assertThatThrownBy(() -> checkAll(draft)).hasMessageContaining("checksum");
            }
            assertThatThrownBy(() -> Model.count(store, model.log.get(1).ids()))
                    .hasMessageContaining("checksum")
                    .isInstanceOfSatisfying(DamagedFileException.class, store::discard);
        }
        try (DiskIdentityStore store = open(null, -1)) {
            model.replay(-1, store);
            model.check(store);
        }
    }

    private void checkAll(Path snapshot) throws IOException {
        for (Path file : Folders.list(snapshot, "")) {
            DiskIdentityStore.check(file, root);
        }
    }

    @Test
    void aFlippedBitAnywhereInASnapshotsSegmentOrIndexFailsItsCheck() throws IOException {
        allowance = Model.forEver(new MemoryShare(10_000, 0, 0));
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (DiskIdentityStore store = open(null, -1);
                IdentitySnapshot files = store.snapshot(fill(store, 60, 500, 1000))) {
            files.writeTo(snapshot);
        }
        checkAll(snapshot);
        for (String prefix : List.of(Segment.FILE_PREFIX, IndexFile.FILE_PREFIX)) {
            Path file = Folders.list(snapshot, prefix).get(0);
            byte[] sound = Files.readAllBytes(file);
            for (int at : new int[] {5, sound.length / 2, sound.length - 1}) {
                byte[] flipped = sound.clone();
                flipped[at] ^= 1;
                Files.write(file, flipped);
                assertThatThrownBy(() -> checkAll(snapshot)).isInstanceOf(DamagedFileException.class);
            }
            Files.write(file, sound);
        }
    }

    @ExpectedToFail(
            value = "a store cannot make do without a damaged block, so its log stops",
            withExceptions = AssertionError.class)
    @Test
    void aSnapshotWithADamagedSegmentThatHasNoIndexYetCanBeLoaded() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        long index;
        try (DiskIdentityStore store = open(null, -1)) {
            index = fill(store, 3, 5000, 10);
            try (IdentitySnapshot files = store.snapshot(index)) {
                files.writeTo(snapshot);
            }
        }
        open(snapshot, index).close();

        flipLastEntry(Folders.list(snapshot, Segment.FILE_PREFIX).get(0));
        try {
            open(snapshot, index).close();
        } catch (DamagedFileException e) { // Any other exception is not the expected failure.
            throw new AssertionError("the damaged block kept the store from loading", e);
        }
    }

    /** A link to itself fails to open, as any file does for lack of descriptors or permission, and even for root. */
    @Test
    void aFileThatCannotBeOpenedIsNeitherTakenForDamageNorDeleted() throws IOException {
        Path cache = root.resolve("cache");
        try (DiskIdentityStore store = open(null, -1)) {
            fill(store, 3, 5000, 10);
        }
        Path file = Folders.list(cache, Segment.FILE_PREFIX).get(1);
        List<Path> before = Folders.list(cache, "");
        Path away = root.resolve("away");
        try (DiskIdentityStore store = open(null, -1)) {
            Files.move(file, away);
            Files.createSymbolicLink(file, file);
            assertThatThrownBy(() -> Model.count(store, model.log.get(1).ids()))
                    .isInstanceOf(UncheckedIOException.class)
                    .isNotInstanceOf(DamagedFileException.class);
        }
        assertThatThrownBy(() -> open(null, -1).close()).isInstanceOf(IOException.class);
        assertThat(Folders.list(cache, "")).isEqualTo(before);

        Files.move(away, file, StandardCopyOption.REPLACE_EXISTING);
        try (DiskIdentityStore store = open(null, -1)) {
            model.check(store);
        }
    }

    @Test
    void aDamagedOrIncompleteSnapshotIsRefused() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        long index;
        try (DiskIdentityStore store = open(null, -1)) {
            index = fill(store, 3, 50, 10);
            try (IdentitySnapshot files = store.snapshot(index)) {
                files.writeTo(snapshot);
            }
        }
        Path damaged = damageSecondFile(snapshot);
        assertThatThrownBy(() -> open(snapshot, index))
                .hasMessageContaining(damaged.getFileName().toString())
                .hasMessageContaining("checksum");
        Files.delete(damaged);
        assertThatThrownBy(() -> open(snapshot, index))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void noFileIsDeletedWhileASnapshotIsBeingLinked() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (DiskIdentityStore store = open(null, -1)) {
            try (IdentitySnapshot files = store.snapshot(fill(store, 3, 50, 5))) {
                fill(store, 10, 0, 5);
                files.writeTo(snapshot);
            }
            assertThat(Folders.list(snapshot, Segment.FILE_PREFIX)).hasSize(3);
            assertThat(Folders.list(root.resolve("cache"), Segment.FILE_PREFIX)).isEmpty();
        }
    }

    @Test
    void whatIsAddedOrForgottenBeforeAndWhileItLoadsIsInTheIndexAfterwards() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            fill(store, 30, 100, 20);
        }
        try (DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), null, -1, host(Runnable::run))) {
            fill(store, 5, 100, 20);
            assertThat(store.isLoaded()).isFalse();
            assertThatThrownBy(() -> model.check(store)).hasMessageContaining("not loaded");
            store.load(step -> {
                fill(store, 7, 100, 20);
                step.run();
            });
            model.check(store);
        }
    }

    @Test
    void aFileThatAPowerCutMayHaveTornIsLeftToTheLogBeforeAnyLoad() throws IOException {
        long last;
        try (DiskIdentityStore store = open(null, -1)) {
            last = fill(store, 3, 50, 10);
        }
        Files.setLastModifiedTime(
                damageSecondFile(root.resolve("cache")), FileTime.fromMillis(System.currentTimeMillis()));
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(store.covers(last)).isFalse();
            model.replay(-1, store);
            model.check(store);
        }
    }

    @Test
    void aStoreThatIsClosedWhileItLoadsKeepsNoIndexAndLeavesTheFilesAlone() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            fill(store, 3, 50, 10);
        }
        assertThat(closeWhileItLoads().isLoaded()).isFalse();
        Path damaged = damageSecondFile(root.resolve("cache"));
        assertThat(closeWhileItLoads().isLoaded()).isFalse();
        assertThat(damaged).exists();
    }

    private DiskIdentityStore closeWhileItLoads() throws IOException {
        DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), null, -1, host(Runnable::run));
        AtomicInteger steps = new AtomicInteger();
        store.load(step -> {
            if (steps.incrementAndGet() == 2) {
                store.close();
            }
            step.run();
        });
        return store;
    }

    @Test
    void whatCannotBeWrittenIsStillFoundAndIsWrittenLater() throws IOException {
        long index;
        try (DiskIdentityStore store = open(null, -1)) {
            Files.move(root.resolve("cache"), root.resolve("away"));
            fill(store, 5, 100, 100);
            model.check(store);
            Files.move(root.resolve("away"), root.resolve("cache"));
            index = fill(store, 1, 100, 100);
        }
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(store.covers(index)).isTrue();
            model.check(store);
        }
    }

    @Test
    void aDiskThatKeepsRefusingStopsTheStoreInsteadOfFillingMemory() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            Folders.delete(root.resolve("cache"));
            assertThatThrownBy(() -> IntStream.range(0, 100).forEach(i -> load(List.of(store), i, 50_000, 200)))
                    .hasMessageContaining("cannot write identities");
        }
    }

    @Test
    void thousandsOfLiveGenerationsAreEachFound() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            fill(store, 7000, 10, 6000);
            model.check(store);
        }
    }

    @Test
    void aNodeWithAByteForEachIdentityStaysWithinItGrowingOrSteadyAndGivesItBack() throws IOException {
        int generations = 200;
        int each = 20_000;
        long nodeBytes = 3L * generations * each;
        long tailBytes = 3 * 2 * Chunk.BYTES + (1 << 20);
        MemoryShare share = MemoryShare.FIRST;
        try (DiskIdentityStore leader = open(null, -1);
                DiskIdentityStore follower = DiskIdentityStore.open(root.resolve("b"), null, -1, host(Runnable::run))) {
            assertThat(leader.memoryBytes()).isLessThan(4096);
            leader.fitMemory(true);
            for (int generation = 0; generation < 3 * generations + 10; generation++) {
                List<MemoryUse> uses = List.of(leader.memoryUse(), follower.memoryUse(), follower.memoryUse());
                share = share.next(nodeBytes, nodeBytes, uses);
                allowance = new Allowance(0, Allowance.FOR_EVER_S, share);
                load(List.of(leader, follower), generation, generation < 2 * generations ? each : 0, generations);
                assertThat(leader.memoryBytes() + 2 * follower.memoryBytes()).isLessThan(nodeBytes + tailBytes);
            }
            assertThat(leader.size()).isZero();
            assertThat(follower.memoryBytes()).isZero();
            assertThat(leader.memoryBytes())
                    .as("a small screen, and one block of links")
                    .isLessThanOrEqualTo((32 + 64) << 10);
            assertThat(Folders.list(root.resolve("cache"), "")).hasSize(1);
        }
    }

    @Test
    void aReplicaThatLeadsAgainFindsWhatOtherLeadersAddedMeanwhile() throws IOException {
        Queue<Runnable> background = new ArrayDeque<>();
        try (DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), null, -1, host(background::add))) {
            SplittableRandom random = new SplittableRandom(4);
            for (int step = 0; step < 300; step++) {
                Model.Entry entry = model.append(random.nextInt(3000), random.nextBoolean(), 20);
                Fingerprints added = Model.fingerprints(entry.ids());
                if (step % 40 < 36) {
                    assertThat(claim(store, added)).isZero();
                }
                while (random.nextBoolean() && !background.isEmpty()) {
                    background.remove().run();
                }
                Model.apply(entry, store);
                Model.Entry earlier = model.log.get(Math.max(0, step - random.nextInt(12)));
                assertThat(Model.count(store, earlier.ids()))
                        .isEqualTo(earlier.ids().size());
            }
            model.check(store);
        }
    }

    @Test
    void claimsAreFoundAcrossSegmentsUntilTheyAreDroppedAndOnlyAddedOnesAreStored() throws IOException {
        List<Model.Id> ids = model.append(100_000, false, 5).ids();
        Fingerprints all = Model.fingerprints(ids);
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(claim(store, all)).isZero();
            store.add(Model.fingerprints(ids.subList(0, 70_000)), 0, 0);
            store.closeGeneration(0, 5, 0);
            assertThat(claim(store, all)).isEqualTo(100_000);
            store.dropClaims();
            assertThat(claim(store, all)).isEqualTo(70_000);

            // Another leader's batch, in place of the claims.
            store.add(Model.fingerprints(ids.subList(99_000, 100_000)), 0, 0);
            assertThat(claim(store, all)).isEqualTo(71_000);
            store.closeGeneration(1, 5, 0);
        }
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(claim(store, all)).isEqualTo(71_000);
            Model.Id twice = new Model.Id(1, 2);
            assertThat(claim(store, Model.fingerprints(List.of(twice, twice)))).isOne();
        }
    }

    @Test
    void aGenerationOfSeveralSegmentsIsFoundWholeAfterARestart() throws IOException {
        Fingerprints sample = new Fingerprints();
        try (DiskIdentityStore store = open(null, -1)) {
            SplittableRandom random = new SplittableRandom(5);
            Fingerprints batch = new Fingerprints();
            for (int entry = 0; entry < 700; entry++) {
                batch.clear();
                IntStream.range(0, 10_000).forEach(i -> batch.add(random.nextLong(), random.nextLong()));
                sample.add(batch.high(entry), batch.low(entry));
                store.add(batch, 0, 0);
            }
            assertThat(Model.count(Model.find(store, sample))).isEqualTo(700);
            store.closeGeneration(0, 5, 0);
        }
        assertThat(Folders.list(root.resolve("cache"), Segment.FILE_PREFIX)).hasSize(2);
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(Model.count(Model.find(store, sample))).isEqualTo(700);
        }
    }

    @Test
    void aNewLeaderOfALargeStoreFindsOldAndNewIdentitiesWithEachOfItsScreens() throws IOException {
        Queue<Runnable> background = new ArrayDeque<>();
        SplittableRandom random = new SplittableRandom(6);
        Fingerprints sample = new Fingerprints();
        Fingerprints batch = new Fingerprints();
        try (DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), null, -1, host(background::add))) {
            for (int entry = 1; entry <= 120; entry++) {
                batch.clear();
                IntStream.range(0, 100_000).forEach(i -> batch.add(random.nextLong(), random.nextLong()));
                if (entry > 110) {
                    assertThat(claim(store, sample)).isEqualTo(sample.size());
                    assertThat(claim(store, batch)).isZero();
                }
                sample.add(batch.high(entry), batch.low(entry));
                store.add(batch, 0, 0);
                if (entry <= 90 && entry % 10 == 0) {
                    store.closeGeneration(entry, 1000, 0);
                }
                while (!background.isEmpty()) {
                    background.remove().run();
                }
            }
        }
    }

    /** Its chains would otherwise grow with the tail, and each look-up would walk thousands of links. */
    @Test
    void aScreenThatNothingRebuildsIsReplacedBeforeItIsOverfull() {
        SplittableRandom random = new SplittableRandom(7);
        try (Tail tail = new Tail();
                Screens screens = new Screens(new Volumes(List.of(), tail, Runnable::run), tail, Runnable::run)) {
            for (int entry = 0; entry < 100; entry++) {
                Fingerprints batch = new Fingerprints();
                IntStream.range(0, 10_000).forEach(i -> batch.add(random.nextLong(), random.nextLong()));
                screens.follow(batch);
                tail.add(batch.size(), EventTimes.ANY);
                if (entry >= 50) {
                    screens.lead();
                }
                assertThat(screens.ready().screen().memoryBytes()).isGreaterThanOrEqualTo(tail.size() / 2);
            }
        }
    }

    /** Returns how many were found. */
    private static long claim(DiskIdentityStore store, Fingerprints identities) {
        boolean[] wanted = new boolean[identities.size()];
        Arrays.fill(wanted, true);
        boolean[] found = Model.find(store, identities);
        store.claim(identities, wanted, found);
        return Model.count(found);
    }

    private DiskIdentityStore.Host host(Executor background) {
        return Model.host(() -> allowance, background);
    }

    private DiskIdentityStore open(@Nullable Path snapshot, long index) throws IOException {
        DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), snapshot, index, host(Runnable::run));
        store.load(Runnable::run);
        return store;
    }

    private long fill(DiskIdentityStore store, int generations, int identities, long horizon) {
        for (int i = 0; i < generations; i++) {
            Model.apply(model.append(identities, true, horizon), store);
        }
        return model.log.get(model.log.size() - 1).index();
    }

    /** The first store leads. There is no model, which would take far more memory than the stores. */
    private static void load(List<DiskIdentityStore> stores, int generation, int identities, long horizon) {
        SplittableRandom random = new SplittableRandom(generation);
        for (int done = 0; done < identities; done += 2000) {
            Fingerprints batch = new Fingerprints();
            IntStream.range(0, 2000).forEach(i -> batch.add(random.nextLong(), random.nextLong()));
            assertThat(claim(stores.get(0), batch)).isZero();
            stores.forEach(store -> store.add(batch, 0, 0));
        }
        for (DiskIdentityStore store : stores) {
            store.closeGeneration(generation, generation + horizon, generation);
            store.forget(generation, generation);
        }
    }

    private static Path damageSecondFile(Path folder) throws IOException {
        return flipLastEntry(Folders.list(folder, Segment.FILE_PREFIX).get(1));
    }

    static Path flipLastEntry(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - Checksums.BYTES - 1] ^= 1;
        return Files.setLastModifiedTime(Files.write(file, bytes), FileTime.fromMillis(0));
    }
}
