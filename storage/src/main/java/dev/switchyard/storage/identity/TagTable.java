package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

/**
 * A 16-bit tag for each fingerprint of a segment, sorted into buckets, outside the heap. It never leaves one out, and names
 * a wrong one for about one look-up in eight thousand.
 *
 * <pre>
 * directory  for each bucket, and one more: the low bits of the place of its first tag:2
 * tags       2 each
 * </pre>
 */
final class TagTable implements AutoCloseable {
    static final int BUCKET_ENTRIES = 8;
    /** So many buckets, as a power of two, share a base, which gives the high bits of their places. */
    private static final int GROUP_BITS = 11;
    /** How much {@link #mayHold} reads. */
    static final int READ_BYTES = 32;

    private static final long LANES = 0x0001_0001_0001_0001L;

    private final int entries;
    private final int buckets;
    private final int[] bases;
    private final OffHeap memory;
    private final long directory;
    private final long tags;

    /** The caller must fill it. */
    TagTable(int entries, int buckets) {
        this.entries = entries;
        this.buckets = buckets;
        bases = new int[groups(buckets)];
        memory = OffHeap.unset(tagOffset(buckets, entries) + READ_BYTES);
        directory = memory.start();
        tags = directory + tagOffset(buckets, 0);
    }

    private static int groups(int buckets) {
        return 1 + (buckets >> GROUP_BITS);
    }

    private static long tagOffset(int buckets, int place) {
        return (buckets + 1L + place) * Character.BYTES;
    }

    static char tag(long high) {
        return (char) high;
    }

    /** The place of a bucket's first tag, from its entry in the directory. */
    int place(int bucket, char lowBits) {
        int base = bases[bucket >> GROUP_BITS];
        return base + (char) (lowBits - base);
    }

    int entries() {
        return entries;
    }

    int buckets() {
        return buckets;
    }

    long memoryBytes() {
        return memory.bytes();
    }

    /**
     * Fills in the directory for the next buckets, and returns the place after their last tag.
     *
     * @param counts of their tags. Each becomes the place of the bucket's first.
     * @param place where the earlier buckets end
     */
    int layOut(int firstBucket, int[] counts, int length, int place) {
        int next = place;
        for (int i = 0; i < length; i++) {
            int bucket = firstBucket + i;
            if (bucket % (1 << GROUP_BITS) == 0) {
                bases[bucket >> GROUP_BITS] = next;
            }
            UNSAFE.putChar(bucketAddress(bucket), (char) next);
            int count = counts[i];
            counts[i] = next;
            next += count;
            if (next > entries || next - bases[bucket >> GROUP_BITS] > Character.MAX_VALUE) {
                throw new IllegalStateException("the fingerprints are not uniform, or more than their headers say");
            }
        }
        UNSAFE.putChar(bucketAddress(firstBucket + length), (char) next);
        return next;
    }

    long bucketAddress(int bucket) {
        return directory + (long) bucket * Character.BYTES;
    }

    long tagAddress(int place) {
        return tags + (long) place * Character.BYTES;
    }

    /** A quick test, with no loop, of the tags from an address on. */
    static boolean mayHold(long address, int count, long high) {
        long wanted = tag(high) * LANES;
        long zeros = zeroLanes(UNSAFE.getLong(address) ^ wanted)
                | zeroLanes(UNSAFE.getLong(address + 8) ^ wanted)
                | zeroLanes(UNSAFE.getLong(address + 16) ^ wanted)
                | zeroLanes(UNSAFE.getLong(address + 24) ^ wanted);
        return (zeros & (LANES << 15)) != 0 || count > READ_BYTES / Character.BYTES;
    }

    /** Sets the top bit of some 16-bit lane if any lane is zero. */
    private static long zeroLanes(long word) {
        return (word - LANES) & ~word;
    }

    @Override
    public void close() {
        memory.free();
    }
}
