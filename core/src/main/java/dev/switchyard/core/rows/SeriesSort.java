package dev.switchyard.core.rows;

import dev.switchyard.protocol.Decoder;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Sorts rows as {@link RowReader#compare} does. Comparing names would miss the cache at every step, so it sorts plain
 * numbers: the first few letters in which some names differ, and then the next few where those tie.
 */
final class SeriesSort {
    /** They say how many of the letters are the name's own, or that it has more. */
    private static final int LENGTH_BITS = 3;

    private static final int MOST_LETTERS = 6;
    private static final int DIGIT_BITS = 11;
    private static final int MOST_FOR_INSERTION = 8;
    private static final int PREFETCH = 64;
    private static final int LEAST_FOR_RADIX = 1024;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long RANK_OFFSETS = 0x0101010101010101L * RowKey.rank((byte) 0);

    /** Rows that agree up to a depth in their tenants, or in their keys after equal tenants. */
    private record Tie(int from, int until, boolean inKey, int depth) {}

    private final byte[] bytes;
    private final int[] starts;
    private final int rowBits;
    private final int letters;
    /** Some letters and their length, above the row's number. */
    private final long[] order;

    private final ArrayDeque<Tie> ties = new ArrayDeque<>();

    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    int touched;

    private SeriesSort(byte[] bytes, int[] starts, int size) {
        this.bytes = bytes;
        this.starts = starts;
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        letters = Math.min(MOST_LETTERS, (Long.SIZE - 1 - LENGTH_BITS - rowBits) / Byte.SIZE);
        order = new long[size];
        Arrays.setAll(order, row -> row);
    }

    /** @param starts where each row begins in the bytes */
    static int[] sorted(byte[] bytes, int[] starts, int size) {
        SeriesSort sort = new SeriesSort(bytes, starts, size);
        for (Tie tie = size < 2 ? null : new Tie(0, size, false, 0); tie != null; tie = sort.ties.poll()) {
            sort.sort(tie);
        }
        int[] sorted = new int[size];
        Arrays.setAll(sorted, i -> starts[sort.rowAt(i)]);
        return sorted;
    }

    private int rowAt(int index) {
        return (int) (order[index] & ((1L << rowBits) - 1));
    }

    private void sort(Tie tie) {
        int depth = tie.depth + sharedLetters(tie);
        for (int i = tie.from; i < tie.until; i++) {
            int row = rowAt(i);
            long name = name(row, tie.inKey);
            order[i] = lettersAt((int) (name >>> 32) + depth, (int) name - depth) << rowBits | row;
        }
        if (tie.until - tie.from < LEAST_FOR_RADIX) {
            Arrays.sort(order, tie.from, tie.until);
        } else {
            sortByDigits(tie.from, tie.until);
        }
        int loaded = tie.from;
        for (int from = tie.from, until = from + 1; from < tie.until; from = until++) {
            loaded = from + MOST_FOR_INSERTION < loaded ? loaded : prefetch(Math.max(from, loaded), tie.until);
            long key = order[from] >>> rowBits;
            while (until < tie.until && order[until] >>> rowBits == key) {
                until++;
            }
            boolean goesOn = (key & ((1 << LENGTH_BITS) - 1)) > letters;
            if (until - from == 1 || (!goesOn && tie.inKey)) {
                continue;
            }
            if (until - from <= MOST_FOR_INSERTION) {
                insert(from, until, goesOn && !tie.inKey ? depth + letters : -1);
            } else {
                ties.push(goesOn ? new Tie(from, until, tie.inKey, depth + letters) : new Tie(from, until, true, 0));
            }
        }
    }

    /** Loads that do not depend on each other overlap, while comparing would wait for memory at each row. Returns its end. */
    private int prefetch(int from, int until) {
        int end = Math.min(until, from + PREFETCH);
        int sum = 0;
        for (int i = from; i < end; i++) {
            int start = starts[rowAt(i)];
            sum += bytes[start] + bytes[Math.min(bytes.length - 1, start + 2 * Long.BYTES)];
        }
        touched = sum;
        return end;
    }

    /** @param tenantDepth how many letters the tenants share; negative if they are equal */
    private void insert(int from, int until, int tenantDepth) {
        for (int next = from + 1; next < until; next++) {
            long moved = order[next];
            int row = rowAt(next);
            int at = next;
            for (; at > from && compare(rowAt(at - 1), row, tenantDepth) > 0; at--) {
                order[at] = order[at - 1];
            }
            order[at] = moved;
        }
    }

    private int compare(int row, int other, int tenantDepth) {
        int byTenant = tenantDepth < 0 ? 0 : compare(name(row, false), name(other, false), tenantDepth);
        return byTenant != 0 ? byTenant : compare(name(row, true), name(other, true), 0);
    }

    private int compare(long name, long other, int fromDepth) {
        for (int depth = fromDepth; depth < (int) name && depth < (int) other; depth += Long.BYTES) {
            long ranks = ranksAt(bytes, (int) (name >>> 32) + depth, (int) name - depth);
            long otherRanks = ranksAt(bytes, (int) (other >>> 32) + depth, (int) other - depth);
            if (ranks != otherRanks) {
                return Long.compareUnsigned(ranks, otherRanks);
            }
        }
        return (int) name - (int) other;
    }

    private int sharedLetters(Tie tie) {
        long first = name(rowAt(tie.from), tie.inKey);
        int firstAt = (int) (first >>> 32) + tie.depth;
        int shared = (int) first - tie.depth;
        for (int i = tie.from + 1; i < tie.until && shared > 0; i++) {
            long name = name(rowAt(i), tie.inKey);
            int at = (int) (name >>> 32) + tie.depth;
            int most = Math.min(shared, (int) name - tie.depth);
            for (shared = 0; shared < most; shared += Long.BYTES) {
                long differing = ranksAt(bytes, at + shared, Long.BYTES) ^ ranksAt(bytes, firstAt + shared, Long.BYTES);
                if (differing != 0) {
                    shared += Long.numberOfLeadingZeros(differing) / Byte.SIZE;
                    break;
                }
            }
            shared = Math.min(shared, most);
        }
        return shared;
    }

    /** Where a row's tenant or key is, above its length. */
    private long name(int row, boolean key) {
        long tenant = nameAt(starts[row]);
        return key ? nameAt((int) (tenant >>> 32) + (int) tenant) : tenant;
    }

    private long nameAt(int lengthAt) {
        int at = lengthAt;
        int length = bytes[at] & 0x7F;
        for (int shift = 7; bytes[at++] < 0; shift += 7) {
            length |= (bytes[at] & 0x7F) << shift;
        }
        return (long) at << 32 | length;
    }

    private long lettersAt(int at, int left) {
        return ranksAt(bytes, at, left) >>> (Long.SIZE - letters * Byte.SIZE) << LENGTH_BITS
                | Math.min(left, letters + 1);
    }

    /** The ranks of the first eight letters of so many, the first one highest, and padded with zeros. */
    static long ranksAt(byte[] bytes, int at, int left) {
        if (left <= 0) {
            return 0;
        }
        long word = Long.reverseBytes(
                at <= bytes.length - Long.BYTES
                        ? Decoder.fixedAt(bytes, at)
                        : Decoder.fixedAt(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0));
        long ranks = ((word & ~HIGH_BITS) + RANK_OFFSETS) ^ (word & HIGH_BITS);
        return left >= Long.BYTES ? ranks : ranks & ~(-1L >>> (left * Byte.SIZE));
    }

    private void sortByDigits(int from, int until) {
        long[] source = Arrays.copyOfRange(order, from, until);
        long[] target = new long[source.length];
        for (int shift = rowBits; shift < rowBits + LENGTH_BITS + letters * Byte.SIZE; shift += DIGIT_BITS) {
            int[] places = new int[(1 << DIGIT_BITS) + 1];
            for (long each : source) {
                places[digit(each, shift) + 1]++;
            }
            for (int digit = 1; digit < places.length; digit++) {
                places[digit] += places[digit - 1];
            }
            for (long each : source) {
                target[places[digit(each, shift)]++] = each;
            }
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        System.arraycopy(source, 0, order, from, source.length);
    }

    private static int digit(long value, int shift) {
        return (int) (value >>> shift) & ((1 << DIGIT_BITS) - 1);
    }
}
