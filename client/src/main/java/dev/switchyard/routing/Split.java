package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The order of a run's events with each log's together. An event's place in that order is its <em>slot</em>, and a log's
 * events are a <em>share</em>. It reads the run's array, so it ends with the call that lent that.
 */
final class Split {
    final Delivery delivery;

    /** Null unless the run may have packed rests. */
    final @Nullable PieceTable pieces;

    private final byte[] array;
    /** Where each slot's event begins in the run. */
    private final int[] sources;
    /** End to end, slot {@code i} would lie from {@code offsets[i]} to {@code offsets[i + 1]}. */
    final int[] offsets;

    private final int[] partitions;
    /** For each share: first how many events it has, then its next free slot, and at last where its slots end. */
    private final int[] slotEnds;

    private int shares;

    Split(Bytes run, Delivery delivery, Partitioner partitioner, @Nullable PieceTable pieces) {
        this.pieces = pieces;
        int partitionCount = partitioner.logs();
        this.delivery = delivery;
        int count = delivery.travelling();
        partitions = new int[Math.min(count, partitionCount)];
        slotEnds = new int[partitions.length];
        int[] slots = new int[count];
        int[] lengths = new int[count];
        findShares(run, partitioner, new short[partitionCount], slots, lengths);
        offsets = new int[count + 1];
        giveSlots(slots, lengths);
        array = run.array();
        sources = new int[count];
        for (int event = 0, from = run.offset(); event < count; from += lengths[event++]) {
            sources[slots[event]] = from;
        }
        delivery.seat(slots);
    }

    /** Writes the events of these slots end to end. */
    void copy(int from, int to, byte[] into, int at) {
        int shift = at - offsets[from];
        for (int first = from, slot = from + 1; slot <= to; slot++) {
            // Neighbours in the run are copied as one. With a single log, that is all of them.
            if (slot == to || sources[slot] - sources[first] != offsets[slot] - offsets[first]) {
                System.arraycopy(array, sources[first], into, offsets[first] + shift, offsets[slot] - offsets[first]);
                first = slot;
            }
        }
    }

    int shares() {
        return shares;
    }

    int partition(int share) {
        return partitions[share];
    }

    int firstSlot(int share) {
        return share == 0 ? 0 : slotEnds[share - 1];
    }

    int endSlot(int share) {
        return slotEnds[share];
    }

    /** The end of as many slots as fit in so many bytes, which may be none. */
    int endWithin(int from, int to, int bytes) {
        int limit = offsets[from] + Math.max(0, bytes);
        if (offsets[to] <= limit) {
            return to;
        }
        int found = Arrays.binarySearch(offsets, from, to, limit);
        return found >= 0 ? found : -found - 2;
    }

    private void findShares(Bytes run, Partitioner partitioner, short[] shareNumbers, int[] shareOf, int[] lengths) {
        EventReader reader = new EventReader(run);
        for (int event = 0; event < lengths.length; event++) {
            if (!reader.next()) {
                throw new MalformedException("the run has fewer events than was said");
            }
            int partition = partitioner.log(reader);
            if (shareNumbers[partition] == 0) {
                partitions[shares] = partition;
                shareNumbers[partition] = (short) ++shares;
            }
            shareOf[event] = shareNumbers[partition] - 1;
            slotEnds[shareOf[event]]++;
            lengths[event] = reader.length();
        }
        if (reader.next()) {
            throw new MalformedException("the run has more events than was said");
        }
    }

    /** Replaces each event's share with its slot. */
    private void giveSlots(int[] slots, int[] lengths) {
        for (int share = 0, slot = 0; share < shares; share++) {
            int count = slotEnds[share];
            slotEnds[share] = slot;
            slot += count;
        }
        for (int event = 0; event < slots.length; event++) {
            slots[event] = slotEnds[slots[event]]++;
            offsets[slots[event] + 1] = lengths[event];
        }
        for (int slot = 0; slot < slots.length; slot++) {
            offsets[slot + 1] += offsets[slot];
        }
    }
}
