package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.storage.refusal.RefusalReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Where the records of one list lie, by the {@linkplain RefusalKeys#rank ranks} of their keys. It takes 8 bytes for each, and
 * is built only when the list is read, so a refusal that nobody asks for is never hashed. One thread uses it.
 */
final class RefusalIndex {
    static final long NO_RANK = Long.MAX_VALUE;

    private static final int KEPT_CHECKS = 8;

    private static final int OFFSET_BITS = Long.SIZE - 1 - RefusalKeys.RANK_BITS;
    private static final long MAX_OFFSET = (1L << OFFSET_BITS) - 1;

    /** Oldest first. Neighbours of like size are merged, so there are few. */
    private final List<Stretch> stretches = new ArrayList<>();

    private final Predicate<Refusal> included;
    /** The newest few, by position. A question can be about an earlier place in the log than the index has reached. */
    private final NavigableMap<Long, ListCheck> checks = new TreeMap<>();

    private long end;

    RefusalIndex(Predicate<Refusal> included) {
        this.included = included;
    }

    /**
     * @param entries ascending: a rank, and then the record's offset from the start
     * @param billed the entries that a listing need not read
     */
    private record Stretch(long start, long end, long[] entries, BitSet billed) {
        int firstFrom(long rank) {
            int found = Arrays.binarySearch(entries, rank << OFFSET_BITS);
            return found < 0 ? -found - 1 : found;
        }

        long rankAt(int index) {
            return index < entries.length ? entries[index] >>> OFFSET_BITS : NO_RANK;
        }

        boolean shouldTake(Stretch next) {
            return entries.length <= 2L * next.entries.length && next.end - start <= MAX_OFFSET;
        }

        Stretch with(Stretch next) {
            long shift = next.start - start;
            long[] all = new long[entries.length + next.entries.length];
            BitSet allBilled = new BitSet();
            for (int own = 0, other = 0; own + other < all.length; ) {
                boolean ownFirst = other == next.entries.length
                        || (own < entries.length && entries[own] < next.entries[other] + shift);
                int at = own + other;
                if (ownFirst ? billed.get(own) : next.billed.get(other)) {
                    allBilled.set(at);
                }
                all[at] = ownFirst ? entries[own++] : next.entries[other++] + shift;
            }
            return new Stretch(start, next.end, all, allBilled);
        }
    }

    void catchUp(RefusalReader list, RefusalKeys keys) throws IOException {
        stretches.removeIf(stretch -> stretch.end <= list.start());
        for (end = Math.max(end, list.start()); end < list.end(); ) {
            Stretch next = index(end, list.recordsFrom(end), keys);
            int kept = stretches.size();
            while (kept > 0 && stretches.get(kept - 1).shouldTake(next)) {
                next = stretches.get(--kept).with(next);
            }
            stretches.subList(kept, stretches.size()).clear();
            stretches.add(next);
            end = next.end;
        }
    }

    private Stretch index(long start, Bytes records, RefusalKeys keys) {
        LongStream.Builder entries = LongStream.builder();
        for (Decoder in = new Decoder(records); in.hasMore(); ) {
            int offset = in.position() - records.offset();
            Refusal record = Refusal.read(in);
            if (record.isCheck()) {
                checks.put(start + offset, ListCheck.of(record));
                if (checks.size() > KEPT_CHECKS) {
                    checks.pollFirstEntry();
                }
            } else if (included.test(record)) {
                entries.add(RefusalKeys.rank(keys.of(record)) << OFFSET_BITS | offset);
            }
        }
        return new Stretch(
                start, start + records.length(), entries.build().sorted().toArray(), new BitSet());
    }

    ListCheck checkBefore(long position) {
        Map.Entry<Long, ListCheck> newest = checks.lowerEntry(position);
        return newest == null ? ListCheck.NONE : newest.getValue();
    }

    boolean isEmpty() {
        return stretches.stream().allMatch(stretch -> stretch.entries.length == 0);
    }

    long end() {
        return end;
    }

    /** Holds for the records that have the rank now. A later one makes it show again. */
    void markBilled(long rank) {
        for (Stretch stretch : stretches) {
            for (int at = stretch.firstFrom(rank); stretch.rankAt(at) == rank; at++) {
                stretch.billed.set(at);
            }
        }
    }

    /** The least rank from that one on that is not known to be wholly billed, or {@link #NO_RANK}. */
    long rankFrom(long least) {
        long found = NO_RANK;
        if (least < 1L << RefusalKeys.RANK_BITS) {
            for (Stretch stretch : stretches) {
                found = Math.min(found, stretch.rankAt(stretch.billed.nextClearBit(stretch.firstFrom(least))));
            }
        }
        return found;
    }

    /** Ascending. Some may have been dropped. */
    long[] positionsOf(long rank) {
        LongStream.Builder positions = LongStream.builder();
        for (Stretch stretch : stretches) {
            for (int at = stretch.firstFrom(rank); stretch.rankAt(at) == rank; at++) {
                positions.add(stretch.start + (stretch.entries[at] & MAX_OFFSET));
            }
        }
        return positions.build().toArray();
    }
}
