package dev.switchyard.storage.identity;

import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.core.partition.IdentityLookup.Search;
import dev.switchyard.protocol.Settings;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.nio.file.attribute.FileTime;
import java.util.*;
import java.util.concurrent.*;

/**
 * One of three logs with a day of 200,000 events/s, on a node of 32 GB: a start, a failover, and then a leader's cost.
 * Its indexes are noise of the real size, which is all that they are to a new event, with a quarter of their pages.
 * Arguments: a folder, which is filled if it is new; a number by which to scale it down.
 */
public class FullSize {
    static final int RUN = 222, RUNS_PER_S = 300;
    static final ScheduledExecutorService LOOP = Executors.newSingleThreadScheduledExecutor();
    static final ExecutorService SEARCHERS = Executors.newFixedThreadPool(16), BACKGROUND = Executors.newFixedThreadPool(8);
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final long[] WAITED = new long[30 * RUNS_PER_S];
    static volatile MemoryShare share = MemoryShare.FIRST;
    static DiskIdentityStore store;

    static Fingerprints fresh(int count) {
        Fingerprints some = new Fingerprints();
        for (int k = 0; k < count; k++) some.add(RANDOM.nextLong(), RANDOM.nextLong() ^ count);
        return some;
    }

    static void fill(Path folder, int scale, int[] sizes) throws Exception {
        SegmentWriter writer = new SegmentWriter(Files.createDirectories(folder), Runnable::run, Runnable::run);
        for (int i = 0; i < sizes.length + 128 / scale; i++) {
            int count = i < sizes.length ? 10_000 : 1_000_000;
            Segment segment = Segment.of(folder, new Segment.Key(1, i - 1, 0), count, new EventTimes(0, 0), new Segment.End(i, 1000, 1));
            try (Tail tail = new Tail()) {
                tail.claimAll(fresh(count));
                tail.add(count, EventTimes.ANY);
                writer.writeNow(segment, tail.seal(), false).close();
            }
            if (i < sizes.length) noise(segment, sizes[i] * (256_000_000 / scale), writer);
            if (i > 0) Files.setLastModifiedTime(segment.file(), FileTime.fromMillis(0));
        }
    }

    static void noise(Segment segment, int entries, SegmentWriter writer) throws Exception {
        IndexFile file = new IndexFile(writer.folder().resolve("index-" + segment.key().afterIndex()), entries, Filter.of(entries, entries >> 19), 100, List.of(segment.key()));
        try (FileChannel out = writer.create(file.path())) {
            OpenFiles.write(out, 0, file.header(), file.header().length);
            byte[] piece = new byte[file.pieceBytes()], page = new byte[IndexFile.PAGE_BYTES];
            for (int i = 0; i < file.piece(Filter.LAYERS, 0); i++) {
                RANDOM.nextBytes(piece);
                Checksums.seal(piece, 0, piece.length, i);
                OpenFiles.write(out, file.piecePosition(i), piece, piece.length);
            }
            RANDOM.nextBytes(page);
            page[0] = (byte) 1200;
            page[1] = 1200 >> 8;
            for (int i = 0; i < file.pages(); i++) {
                Checksums.seal(page, 0, page.length, i);
                OpenFiles.write(out, file.pagePosition(i), page, page.length);
            }
        }
    }

    static void judge(Fingerprints run, Search finished, Runnable done) {
        boolean[] found = new boolean[RUN], wanted = new boolean[RUN];
        Search search = store.find(run, found, finished);
        if (search != null) {
            CompletableFuture.runAsync(search, SEARCHERS).thenRunAsync(() -> judge(run, search, done), LOOP);
            return;
        }
        Arrays.fill(wanted, true);
        store.claim(run, wanted, found);
        for (boolean each : found) if (each) Runtime.getRuntime().halt(1);
        store.add(run, 0, 0);
        done.run();
    }

    static void fit(boolean leads) {
        store.fitMemory(leads);
        MemoryUse own = store.memoryUse(), other = new MemoryUse(false, own.indexed(), own.unindexedBytes());
        // Unless -Dalone is set, its node already leads another log.
        MemoryUse second = new MemoryUse(!(leads && Boolean.getBoolean("alone")), own.indexed(), own.unindexedBytes());
        share = share.next(17_250_000_000L / Integer.getInteger("scale"), 19_700_000_000L, List.of(own, second, other));
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        System.setProperty("scale", args[1]);
        if (!Files.exists(folder)) {
            fill(folder, Integer.parseInt(args[1]), new int[] {4, 4, 4, 4, 4, 2, 1, 1});
            VolumeCost.evict(folder);
            System.exit(0);
        }
        VolumeCost.evict(folder);
        long opened = System.nanoTime();
        store = DiskIdentityStore.open(folder, null, -1, new DiskIdentityStore.Host(Settings.of(List.of(60L), 900, 0, 2, 3),
                () -> new Allowance(Allowance.FOR_EVER_S, Allowance.FOR_EVER_S, share), () -> 0, BACKGROUND, BACKGROUND, e -> {}));
        store.load(LOOP);
        System.out.printf("may lead after %d ms", (System.nanoTime() - opened) / 1_000_000);
        var following = LOOP.scheduleAtFixedRate(() -> fit(false), 0, 100, TimeUnit.MILLISECONDS);
        LOOP.submit(() -> store.add(fresh(500_000), 0, 0)).get();
        Thread.sleep(6000);
        for (int i = 0; i < 1500; i++) LOOP.submit(() -> store.find(fresh(RUN), new boolean[RUN], null)).get(); // A follower rehearses.
        for (int i = 0; i < 2; i++) LOOP.submit(() -> ((Screens) field("screens")).generationEnded()).get();
        following.cancel(false);
        VolumeCost.evict(folder);
        System.out.printf("; follower %.1f bits, %d MB%n", share.followerBits(), store.memoryBytes() >> 20);

        LOOP.scheduleAtFixedRate(() -> fit(true), 0, 500, TimeUnit.MILLISECONDS);
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long killed = System.nanoTime() - 500_000_000, cpu = 0;
        CountDownLatch answered = new CountDownLatch(WAITED.length);
        for (int i = 0; i < WAITED.length; i++) {
            int run = i;
            long due = killed + i / 3 * 10_000_000L;
            TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
            cpu = i == WAITED.length / 2 ? system.getProcessCpuTime() : cpu;
            LOOP.execute(() -> judge(fresh(RUN), null, () -> {
                WAITED[run] = System.nanoTime() - due;
                answered.countDown();
            }));
        }
        answered.await();
        System.out.printf("  first answer %d ms after the kill; longest wait in each second:", Arrays.stream(WAITED, 0, 3).min().getAsLong() / 1_000_000);
        for (int s = 0; s < 10; s++) System.out.print(" " + Arrays.stream(WAITED, s * RUNS_PER_S, (s + 1) * RUNS_PER_S).max().getAsLong() / 1_000_000);
        long[] steady = Arrays.stream(WAITED, WAITED.length / 2, WAITED.length).sorted().toArray();
        System.out.printf("%n  leader %.1f bits, %d MB: %d ns an event, p99 %.1f ms%n", share.leaderBits(), store.memoryBytes() >> 20,
                (system.getProcessCpuTime() - cpu) / steady.length / RUN, steady[steady.length * 99 / 100] / 1e6);
        System.exit(0);
    }

    static Object field(String name) {
        try {
            var field = DiskIdentityStore.class.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(store);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
