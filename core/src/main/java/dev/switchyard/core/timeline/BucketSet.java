package dev.switchyard.core.timeline;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable set of buckets. */
public final class BucketSet {
    public static final BucketSet NONE = new BucketSet(new BitSet());
    public static final BucketSet ALL = NONE.complement();

    private final BitSet bits;

    private BucketSet(BitSet bits) {
        this.bits = bits;
    }

    public static BucketSet of(IntStream buckets) {
        return new BucketSet(buckets.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static BucketSet fromBytes(byte[] bytes) {
        return new BucketSet(BitSet.valueOf(bytes));
    }

    @JsonValue
    public byte[] toBytes() {
        return bits.toByteArray();
    }

    public boolean contains(int bucket) {
        return bits.get(bucket);
    }

    /** A bit for each bucket, the lowest first. */
    public long[] words() {
        return Arrays.copyOf(bits.toLongArray(), Partitioner.BUCKETS / Long.SIZE);
    }

    public boolean containsAll(BucketSet other) {
        return union(other).equals(this);
    }

    public boolean isEmpty() {
        return bits.isEmpty();
    }

    public int size() {
        return bits.cardinality();
    }

    public IntStream stream() {
        return bits.stream();
    }

    /** Its lower and its upper buckets. */
    public Stream<BucketSet> halves() {
        return Stream.of(stream().limit(size() / 2), stream().skip(size() / 2)).map(BucketSet::of);
    }

    public BucketSet union(BucketSet other) {
        BitSet both = (BitSet) bits.clone();
        both.or(other.bits);
        return new BucketSet(both);
    }

    public BucketSet intersection(BucketSet other) {
        BitSet both = (BitSet) bits.clone();
        both.and(other.bits);
        return new BucketSet(both);
    }

    public BucketSet complement() {
        BitSet rest = (BitSet) bits.clone();
        rest.flip(0, Partitioner.BUCKETS);
        return new BucketSet(rest);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BucketSet set && bits.equals(set.bits);
    }

    @Override
    public int hashCode() {
        return bits.hashCode();
    }

    @Override
    public String toString() {
        return size() + " buckets";
    }
}
