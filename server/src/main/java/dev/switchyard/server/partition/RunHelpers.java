package dev.switchyard.server.partition;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RowReader;
import dev.switchyard.core.partition.PreparedRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Has a large run read and hashed by the thread that received it, since its log's one thread caps the rate. */
final class RunHelpers {
    /** A log whose runs are smaller has time for them. */
    private static final int LEAST_BYTES = 48 << 10;

    /** A router's largest chunk, and usual pieces. */
    private static final int MOST_BYTES = 320 << 10;

    private static final int LEAST_CORES = 4;

    /** A prepared run takes about 4 MB at most, and a fifth of that for usual events. */
    private static final long HEAP_BYTES_PER_RUN = 32 << 20;

    private static final int MOST_RUNS = 512;

    private static final ThreadLocal<RowReader> READERS = ThreadLocal.withInitial(RowReader::new);

    private final IdentityKey key;

    private final Semaphore room;

    /** Newest first, since those are still in a cache. */
    private final Deque<PreparedRun> spares = new ConcurrentLinkedDeque<>();

    RunHelpers(IdentityKey key, int cores) {
        this.key = key;

        long runs = Math.min(MOST_RUNS, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RUN);
        room = new Semaphore(cores < LEAST_CORES ? 0 : (int) runs);
    }

    /** Works on the caller's thread, which has just copied the run. Null if the leader is to do it all. */
    @Nullable
    PreparedRun prepare(int log, Bytes run) {
        int weight = PackedRun.weight(run);
        if (weight < LEAST_BYTES || weight > MOST_BYTES || !room.tryAcquire()) {
            return null;
        }
        PreparedRun prepared = Objects.requireNonNullElseGet(spares.poll(), () -> new PreparedRun(key));
        try {
            prepared.read(run, READERS.get());
            return prepared;
        } catch (MalformedException leftToTheLeader) {
            room.release();
            return null;
        }
    }

    void answered(PreparedRun prepared, Verdicts.Outcome outcome) {
        if (outcome == Verdicts.Outcome.JUDGED) {
            prepared.read(Bytes.EMPTY, READERS.get()); // It would keep the request's array.
            spares.push(prepared);
        }
        room.release();
    }
}
