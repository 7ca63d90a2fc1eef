package dev.switchyard.server.partition;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.protocol.Bytes;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/** Which buckets have events in a log's unrecorded backfills. It reads each entry once, and lives on the partition's loop. */
final class WaitingBuckets {
    private final LongFunction<CompletableFuture<Bytes>> entries;
    private final Executor loop;
    private final TreeMap<Long, CompletableFuture<BitSet>> bySerial = new TreeMap<>();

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
                            buckets -> {
                                if (!buckets.get(bucket)) {
                                    completeIfAbsent(bucket, waiting, absent);
                                }
                            },
                            loop);
        }
    }

    private CompletableFuture<BitSet> bucketsOf(Map.Entry<Long, Long> entry) {
        return bySerial.compute(
                entry.getKey(),
                (serial, known) -> known != null && !known.isCompletedExceptionally()
                        ? known
                        : entries.apply(entry.getValue()).thenApply(WaitingBuckets::bucketsIn));
    }

    private static BitSet bucketsIn(Bytes entry) {
        BitSet buckets = new BitSet();
        EventBlock events =
                ((PartitionEntry.Batch) PartitionEntry.decode(entry)).backfill().events();
        for (BlockReader event = BlockReader.alone(events); event.next(); ) {
            buckets.set(event.seriesNames().buckets()[event.series()]);
        }
        return buckets;
    }

    void forgetThrough(long serial) {
        bySerial.headMap(serial, true).clear();
    }
}
