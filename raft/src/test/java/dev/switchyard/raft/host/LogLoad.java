package dev.switchyard.raft.host;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Appends to many logs at a fixed rate, open loop, and prints what that cost the whole process. */
record LogLoad(int groups, int entryBytes, int entriesPerS, int seconds) {
    static LogLoad parse(String[] args) {
        int[] numbers = Stream.of(args).skip(1).mapToInt(Integer::parseInt).toArray();
        return new LogLoad(numbers[0], numbers[1], numbers[2], numbers[3]);
    }

    void run(BiFunction<Integer, byte[], CompletableFuture<?>> append) {
        measure("warm-up", new LogLoad(groups, 1_000, 3_000, 12), append);
        measure("idle", new LogLoad(groups, 0, 0, 4), append);
        measure("load", this, append);
    }

    private static void measure(String name, LogLoad load, BiFunction<Integer, byte[], CompletableFuture<?>> append) {

        byte[] entry = new byte[load.entryBytes];
        new Random(1).nextBytes(entry);
        long[] acksNs = new long[load.entriesPerS * load.seconds];
        List<CompletableFuture<?>> acks = new ArrayList<>();
        long cpuNs = cpuNs();
        long startNs = System.nanoTime();
        for (int i = 0; i < acksNs.length; i++) {
            int slot = i;
            long dueNs = startNs + i * 1_000_000_000L / load.entriesPerS;
            LockSupport.parkNanos(dueNs - System.nanoTime());
            acks.add(append.apply(i % load.groups, entry).thenRun(() -> acksNs[slot] = System.nanoTime() - dueNs));
        }
        long failed = acks.stream()
                .filter(ack -> ack.handle((done, failure) -> failure != null).join())
                .count();
        LockSupport.parkNanos(startNs + load.seconds * 1_000_000_000L - System.nanoTime());
        double cpuS = (cpuNs() - cpuNs) / 1e9;
        Arrays.sort(acksNs);
        System.out.printf(
                "%s %s: %.2f cores, %d threads",
                name, load, cpuS * 1e9 / (System.nanoTime() - startNs), Thread.activeCount());
        if (acksNs.length > 0) {
            System.out.printf(
                    ", %.2f CPU ms an entry, ack p50 %.1f p99 %.1f ms, %d failed",
                    cpuS * 1e3 / acksNs.length,
                    acksNs[acksNs.length / 2] / 1e6,
                    acksNs[acksNs.length * 99 / 100] / 1e6,
                    failed);
        }
        System.out.println();
    }

    /** Leaves out the JIT compiler, which dominates a short run. Needs -XX:-UseDynamicNumberOfCompilerThreads. */
    private static long cpuNs() {
        long total =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        for (File thread : new File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(thread.toPath().resolve("comm")).contains("CompilerThre")) {
                    total -= Long.parseLong(Files.readString(thread.toPath().resolve("schedstat"))
                            .split(" ", 2)[0]);
                }
            } catch (IOException ended) {
                // A thread that has just ended was no compiler.
            }
        }
        return total;
    }
}
