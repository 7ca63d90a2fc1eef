package dev.switchyard.server.partition;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.Packer;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.runtime.Pools;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Takes over half of the work on a large run from its log's one thread, which otherwise caps the rate. See journal/one-scan.md. */
final class RunHelpers implements AutoCloseable {
    /** A smaller run is not worth a helper's wake-up. Fault tests, whose runs are small, can lower it. */
    private static final int LEAST_BYTES = Integer.getInteger("switchyard.leastHelpedBytes", 96 << 10);

    /** Routers send no larger ones. */
    private static final int MOST_BYTES = 256 << 10;

    private static final int LEAST_CORES = 4;

    /** A prepared run takes 1.5 MB at most, and a fifth of that for usual events. */
    private static final long HEAP_BYTES_PER_RUN = 32 << 20;

    private static final int MOST_RUNS = 512;

    private final IdentityKey key;
    private final ExecutorService pool;
    private final Semaphore room;
    private final Map<Integer, Packer> packersByLog = new ConcurrentHashMap<>();

    /** Newest first, since those are still in a cache. */
    private final Deque<PreparedRun> spares = new ConcurrentLinkedDeque<>();

    RunHelpers(IdentityKey key, int cores) {
        this.key = key;
        pool = Pools.start("packers", Math.max(1, cores / LEAST_CORES), Thread.NORM_PRIORITY);
        long runs = Math.min(MOST_RUNS, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RUN);
        room = new Semaphore(cores < LEAST_CORES ? 0 : (int) runs);
    }

    /** Works on the caller's thread, which has just copied the run. Null if the leader is to do it all. */
    @Nullable
    PreparedRun prepare(int log, Bytes run) {
        if (run.length() < LEAST_BYTES || run.length() > MOST_BYTES || !room.tryAcquire()) {
            return null;
        }
        PreparedRun prepared = Objects.requireNonNullElseGet(spares.poll(), () -> new PreparedRun(key));
        try {
            prepared.read(run, packersByLog.computeIfAbsent(log, absent -> new PoolPacker(pool)));
            return prepared;
        } catch (MalformedException leftToTheLeader) {
            room.release();
            return null;
        }
    }

    void answered(PreparedRun prepared, Verdicts.Outcome outcome) {
        if (outcome == Verdicts.Outcome.JUDGED) {
            prepared.read(Bytes.EMPTY, Packer.AT_ONCE); // It would keep the request's array.
            spares.push(prepared);
        }
        room.release();
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }
}
