package dev.switchyard.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Base64;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of the largest tenants, each of whose ways lies over several neighbouring logs. A width is a power of two, and only
 * grows. A bucket keeps every width that it has had, since its identities stay where they were accepted. Immutable.
 */
public final class Widths {
    public static final int MAX = 1024;
    public static final Widths NONE = new Widths(1, new TreeMap<>());

    /** @param ever the sum of its widths so far, so each is one bit */
    private record Wide(int ever, long sinceS) {}

    private final int step;
    private final NavigableMap<Integer, Wide> wide;
    /** For the path of each event. */
    private final byte[] doublings = new byte[Partitioner.BUCKETS];

    private final long sinceS;

    private Widths(int step, NavigableMap<Integer, Wide> wide) {
        this.step = step;
        this.wide = wide;
        wide.forEach((bucket, each) -> {
            if (bucket < 0 || bucket >= Partitioner.BUCKETS || each.ever % 2 != 1 || each.ever >= 2 * MAX) {
                throw new MalformedException("bucket " + bucket + " cannot have the widths " + each.ever);
            }
            doublings[bucket] = (byte) Integer.numberOfTrailingZeros(Integer.highestOneBit(each.ever));
        });
        sinceS = wide.values().stream().mapToLong(Wide::sinceS).max().orElse(0);
    }

    /**
     * Adds widths to those that buckets have had.
     *
     * @param more by bucket, a width or a sum of different ones
     * @param ledgerShards a bucket's logs lie this far apart, so that they commit to its shard
     * @param timeS the last tick before the change
     */
    public Widths with(Map<Integer, Integer> more, int ledgerShards, long timeS) {
        NavigableMap<Integer, Wide> wider = new TreeMap<>(wide);
        more.forEach((bucket, widths) -> {
            if ((ever(bucket) | widths) != ever(bucket)) {
                wider.put(bucket, new Wide(ever(bucket) | widths, timeS));
            }
        });
        return new Widths(wider.isEmpty() ? 1 : ledgerShards, wider);
    }

    public boolean isEmpty() {
        return wide.isEmpty();
    }

    public int of(int bucket) {
        return 1 << doublings[bucket];
    }

    /** Every width that the bucket has had, 1 and the present one included, each as one bit. */
    public int ever(int bucket) {
        Wide found = wide.get(bucket);
        return found == null ? 1 : found.ever;
    }

    /** {@link #ever(int)} for each wide bucket. */
    public Map<Integer, Integer> ever() {
        Map<Integer, Integer> all = new TreeMap<>();
        wide.forEach((bucket, each) -> all.put(bucket, each.ever));
        return all;
    }

    /** No log has accepted an event of the bucket under an earlier width at a later log time. */
    public long sinceS(int bucket) {
        Wide found = wide.get(bucket);
        return found == null ? 0 : found.sinceS;
    }

    /** The time of the last change. A cluster makes at most one at each tick, so this orders its tables. */
    public long sinceS() {
        return sinceS;
    }

    /** How many partitions apart the places of one way are. */
    public int step() {
        return step;
    }

    @JsonValue
    public String encode() {
        Encoder out = new Encoder().putVarint(step);
        out.putList(
                wide.entrySet(),
                each -> out.putVarint(each.getKey())
                        .putVarint(each.getValue().ever)
                        .putVarint(each.getValue().sinceS));
        return Base64.getEncoder().encodeToString(out.bytes().copy());
    }

    @JsonCreator
    public static Widths decode(String text) {
        Decoder in;
        try {
            in = new Decoder(Bytes.of(Base64.getDecoder().decode(text)));
        } catch (IllegalArgumentException e) {
            throw new MalformedException("not a table of widths", e);
        }
        int step = in.getInt();
        if (step < 1 || step > Settings.MAX_PARTITIONS) {
            throw new MalformedException("a bucket's logs cannot be " + step + " apart");
        }
        NavigableMap<Integer, Wide> wide = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            wide.put(in.getInt(), new Wide(in.getInt(), in.getVarint()));
        }
        return new Widths(step, wide);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Widths widths && step == widths.step && wide.equals(widths.wide);
    }

    @Override
    public int hashCode() {
        return wide.hashCode();
    }

    @Override
    public String toString() {
        return wide.toString();
    }
}
