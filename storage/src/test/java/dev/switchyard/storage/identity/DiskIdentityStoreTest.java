package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskIdentityStoreTest {
    @TempDir
    Path root;

    private final Model model = new Model(11);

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
                        DiskIdentityStore.open(root.resolve("cache"), null, -1, background, background)) {
                    last = fill(store, 1, 1, 99);
                    for (long served = 101L * (round + 1); served < 101L * (round + 1) + 90; served++) {
                        store.forget(served);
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
            assertThat(syncedDuring(() -> store.forget(100)))
                    .containsExactly(root.resolve("cache").resolve(Extent.FILE_NAME));
        }
    }

    @Test
    void aSyncWritesAndForcesEachClosedFileOnce() throws IOException {
        Path cache = root.resolve("cache");
        try (DiskIdentityStore store = DiskIdentityStore.open(cache, null, -1, never -> {}, Runnable::run)) {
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
            long index = fill(store, 3, 50, 10);
            flipLastEntry(root.resolve("cache"));
            assertThatThrownBy(() -> model.check(store)).hasMessageContaining("checksum");
            assertThat(store.verify(index)).isCompletedExceptionally();
        }
        assertThatThrownBy(() -> open(null, -1)).isInstanceOf(IOException.class).hasMessageContaining("checksum");
        try (DiskIdentityStore store = open(null, -1)) {
            model.replay(-1, store);
            model.check(store);
        }
    }

    @Test
    void whatIsAddedOrForgottenBeforeAndWhileItLoadsIsInTheIndexAfterwards() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            fill(store, 30, 100, 20);
        }
        try (DiskIdentityStore store =
                DiskIdentityStore.open(root.resolve("cache"), null, -1, Runnable::run, Runnable::run)) {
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
                flipLastEntry(root.resolve("cache")), FileTime.fromMillis(System.currentTimeMillis()));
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
        Path damaged = flipLastEntry(root.resolve("cache"));
        assertThatThrownBy(this::closeWhileItLoads).hasMessageContaining("checksum");
        assertThat(damaged).exists();
    }

    private DiskIdentityStore closeWhileItLoads() throws IOException {
        DiskIdentityStore store = DiskIdentityStore.open(root.resolve("cache"), null, -1, Runnable::run, Runnable::run);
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
    void aDamagedOrIncompleteSnapshotIsRefused() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        long index;
        try (DiskIdentityStore store = open(null, -1)) {
            index = fill(store, 3, 50, 10);
            store.snapshotTo(snapshot, index);
        }
        Path damaged = flipLastEntry(snapshot);
        assertThatThrownBy(() -> open(snapshot, index))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith(damaged.toString())
                .hasMessageContaining("checksum");
        Files.delete(damaged);
        assertThatThrownBy(() -> open(snapshot, index))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("missing");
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
            assertThatThrownBy(() -> load(store, 0, 100, 50_000, 100)).hasMessageContaining("cannot write identities");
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
    void segmentsPastTheLastStampGoToANewTable() {
        SplittableRandom random = new SplittableRandom(5);
        LiveSegments live = new LiveSegments();
        try (TagIndex index = new TagIndex(live, Runnable::run);
                Candidates candidates = new Candidates(live)) {
            for (int generation = 0; generation < 2 * Buckets.MAX_STAMP + 100; generation++) {
                long high = random.nextLong();
                Segment.Header header =
                        new Segment.Header(0, generation, 0, 1, new Segment.End(generation, generation + 20));
                live.add(SegmentFormat.encode(root, header, new long[] {high}, new int[] {7}));
                live.removeExpired(generation);
                index.update();
                Fingerprints asked = Model.fingerprints(List.of(new Model.Id(high, 7)));
                boolean[] found = new boolean[1];
                index.find(asked, candidates);
                candidates.confirm(asked, found);
                assertThat(found).containsExactly(true);
            }
        }
    }

    @Test
    void memoryIsUnderSixBytesAnIdentityAtASteadySizeAndIsGivenBack() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(store.memoryBytes()).isLessThan(4096);
            load(store, 0, 160, 10_000, 80);
            for (int generation = 160; generation < 240; generation++) {
                load(store, generation, 1, 10_000, 80);
                assertThat(store.memoryBytes()).isLessThan(6 * store.size());
            }
            load(store, 240, 90, 0, 80);
            assertThat(store.size()).isZero();
            assertThat(store.memoryBytes()).isLessThan(64 << 10);
            assertThat(Folders.list(root.resolve("cache"), Segment.FILE_PREFIX)).isEmpty();
        }
    }

    @Test
    void memoryIsUnderSixBytesAnIdentityWhileTheStoreGrowsAndAfterTheLoadHalves() throws IOException {
        try (DiskIdentityStore store = open(null, -1)) {
            load(store, 0, 20, 100_000, 60);
            for (int generation = 20; generation < 60; generation++) {
                load(store, generation, 1, 100_000, 60);
                assertThat(store.memoryBytes()).isLessThan(6 * store.size());
            }
            load(store, 60, 120, 50_000, 60);
            assertThat(store.memoryBytes()).isLessThan(6 * store.size());
        }
    }

    @Test
    void claimsAreFoundAcrossSegmentsUntilTheyAreDroppedAndOnlyAddedOnesAreStored() throws IOException {
        List<Model.Id> ids = model.append(100_000, false, 5).ids();
        Fingerprints all = Model.fingerprints(ids);
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(claim(store, all)).isZero();
            store.add(Model.fingerprints(ids.subList(0, 70_000)));
            store.closeGeneration(0, 5);
            assertThat(claim(store, all)).isEqualTo(100_000);
            store.dropClaims();
            assertThat(claim(store, all)).isEqualTo(70_000);

            // Another leader's batch, in place of the claims.
            store.add(Model.fingerprints(ids.subList(99_000, 100_000)));
            assertThat(claim(store, all)).isEqualTo(71_000);
            store.closeGeneration(1, 5);
        }
        try (DiskIdentityStore store = open(null, -1)) {
            assertThat(claim(store, all)).isEqualTo(71_000);
            Model.Id twice = new Model.Id(1, 2);
            assertThat(claim(store, Model.fingerprints(List.of(twice, twice)))).isOne();
        }
    }

    /** Returns how many were found. */
    private static long claim(DiskIdentityStore store, Fingerprints identities) {
        boolean[] wanted = new boolean[identities.size()];
        Arrays.fill(wanted, true);
        boolean[] found = new boolean[wanted.length];
        store.findOrClaim(identities, wanted, found);
        return IntStream.range(0, found.length).filter(i -> found[i]).count();
    }

    private DiskIdentityStore open(@Nullable Path snapshot, long index) throws IOException {
        DiskIdentityStore store =
                DiskIdentityStore.open(root.resolve("cache"), snapshot, index, Runnable::run, Runnable::run);
        store.load(Runnable::run);
        return store;
    }

    private long fill(DiskIdentityStore store, int generations, int identities, long horizon) {
        for (int i = 0; i < generations; i++) {
            Model.apply(model.append(identities, true, horizon), store);
        }
        return model.log.get(model.log.size() - 1).index();
    }

    /** As a leader would, and without a model, which would take far more memory than the store. */
    private static void load(DiskIdentityStore store, int first, int generations, int identities, long horizon) {
        for (int generation = first; generation < first + generations; generation++) {
            SplittableRandom random = new SplittableRandom(generation);
            for (int done = 0; done < identities; done += 2000) {
                Fingerprints batch = new Fingerprints();
                IntStream.range(0, 2000).forEach(i -> batch.add(random.nextLong(), random.nextLong()));
                assertThat(claim(store, batch)).isZero();
                store.add(batch);
            }
            store.closeGeneration(generation, generation + horizon);
            store.forget(generation);
        }
    }

    private static Path flipLastEntry(Path folder) throws IOException {
        Path file = Folders.list(folder, Segment.FILE_PREFIX).get(1);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - SegmentFormat.CHECKSUM_BYTES - 1] ^= 1;
        return Files.setLastModifiedTime(Files.write(file, bytes), FileTime.fromMillis(0));
    }
}
