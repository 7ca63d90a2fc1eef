package dev.switchyard.server.partition;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/** Which buckets have events in a log's unrecorded backfills. It reads each entry once, and lives on the partition's loop. */
final class WaitingBuckets {
    private final LongFunction<CompletableFuture<Bytes>> entries;
    private final Executor loop;
    private final TreeMap<Long, CompletableFuture<WaitingBackfills>> bySerial = new TreeMap<>();

    /** @param entries reads the one with an index, on another thread */
    WaitingBuckets(LongFunction<CompletableFuture<Bytes>> entries, Executor loop) {
        this.entries = entries;
        this.loop = loop;
    }

    /**
     * Completes the future if none of these entries has an event of the bucket, and otherwise leaves it alone.
     *
     * @param waiting serials and their indexes
     */
    void completeIfAbsent(int bucket, Iterator<Map.Entry<Long, Long>> waiting, CompletableFuture<Void> absent) {
        if (!waiting.hasNext()) {
            absent.complete(null);
        } else if (!absent.isDone()) {
            bucketsOf(waiting.next())
                    .thenAcceptAsync(
                            entry -> {
                                if (!entry.buckets().contains(bucket)) {
                                    completeIfAbsent(bucket, waiting, absent);
                                }
                            },
                            loop);
        }
    }

    /** One after another, so that the log's readers are left for others. */
    CompletableFuture<List<WaitingBackfills>> read(Map<Long, Long> waiting) {
        List<WaitingBackfills> found = new ArrayList<>();
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (Map.Entry<Long, Long> entry : waiting.entrySet()) {
            done = done.thenComposeAsync(before -> bucketsOf(entry).thenAccept(found::add), loop);
        }
        return done.thenApply(all -> found);
    }

    private CompletableFuture<WaitingBackfills> bucketsOf(Map.Entry<Long, Long> entry) {
        return bySerial.compute(
                entry.getKey(),
                (serial, known) -> known != null && !known.isCompletedExceptionally()
                        ? known
                        : entries.apply(entry.getValue()).thenApply(bytes -> WaitingBackfills.in(serial, bytes)));
    }

    void forgetThrough(long serial) {
        bySerial.headMap(serial, true).clear();
    }
}
