package dev.switchyard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps a tenant to its bucket, an event to its partition, and a partition to the log that carries it. A log is numbered
 * as its first partition. All three mappings are part of the stored format.
 *
 * @param stride how many partitions apart a tenant's ways are. While it is a multiple of the logs, they lie in one.
 */
public record Partitioner(int partitions, int logs, int spread, int stride, Widths widths) {
    public static final int BUCKETS = 4096;
    private static final Hasher64 HASH = Hashing.komihash5_0();

    public Partitioner {
        if (spread < 1
                || stride < 1
                || logs < 1
                || (long) spread * stride > partitions
                || logs > partitions
                || partitions > Settings.MAX_PARTITIONS) {
            throw new MalformedException(
                    partitions + " partitions in " + logs + " logs cannot have a spread of " + spread);
        }
    }

    public Partitioner(int partitions, int logs, int spread, int stride) {
        this(partitions, logs, spread, stride, Widths.NONE);
    }

    /** As at a cluster's founding. Neighbouring logs share nodes, so a tenant's ways are spaced over the whole range. */
    public Partitioner(int partitions, int logs, int spread) {
        this(partitions, logs, spread, logs / Math.max(1, spread));
    }

    /** After splits. An event stays in its log, or goes to one that has split from it. */
    public Partitioner withLogs(int count) {
        return new Partitioner(partitions, count, spread, stride, widths);
    }

    public Partitioner with(Widths newWidths) {
        return new Partitioner(partitions, logs, spread, stride, newWidths);
    }

    public static int bucket(byte[] array, int tenantOffset, int tenantLength) {
        return (int) HASH.hashBytesToLong(array, tenantOffset, tenantLength) & (BUCKETS - 1);
    }

    public static int bucket(String tenant) {
        byte[] name = tenant.getBytes(UTF_8);
        return bucket(name, 0, name.length);
    }

    /** Depends on the identity alone, so a resend meets its original, or a log that asks for it. */
    public int log(EventReader event) {
        return logs == 1 ? 0 : log(event.bucket(), event.array(), event.idOffset(), event.idLength());
    }

    /**
     * While all of a bucket's ways lie in one log, it spares the hash.
     *
     * @param id as {@link EventFormat} spells it, without its length
     */
    public int log(int bucket, byte[] id, int offset, int length) {
        return needsId(bucket) ? logAtWidth(bucket, idHash(id, offset, length), widths.of(bucket)) : log(bucket, 0);
    }

    /** Whether the bucket's events may lie in several logs. */
    public boolean needsId(int bucket) {
        return widths.of(bucket) != 1 || (spread != 1 && stride % logs != 0);
    }

    /** The log of the partition that lies so far from the bucket's first. */
    public int log(int bucket, int shift) {
        return (bucket % partitions + shift) % logs;
    }

    /** The hash's high half chooses the way, and its low bits the place within the width. */
    public int logAtWidth(int bucket, long idHash, int width) {
        int way = (int) (((idHash >>> 32) * spread) >>> 32);
        return log(bucket, way * stride + ((int) idHash & (width - 1)) * widths.step());
    }

    public static long idHash(byte[] id, int offset, int length) {
        return HASH.hashBytesToLong(id, offset, length);
    }

    /** The log of each equal part of a bucket of that width, way by way. They include those of all lesser widths. */
    public IntStream places(int bucket, int width, int ledgerShards) {
        return IntStream.range(0, spread * width)
                .map(part -> log(bucket, part / width * stride + part % width * ledgerShards));
    }

    /** The logs that a bucket's events go to, in order. */
    public List<Integer> logsOf(int bucket) {
        return places(bucket, widths.of(bucket), widths.step())
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }
}
