package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Makes {@link PackedRun}s of rows: of one run, or of the events that its caller keeps of many. For one thread. */
public final class RunPacker {
    private final RowReader reader = new RowReader();
    private final OpenBlock open = new OpenBlock();
    private final EventPool kept = new EventPool();
    private final PoolWriter writer = new PoolWriter();
    private OptionalLong lastTable = OptionalLong.empty();
    private int[] chosen = {};
    private int openBytes;
    private int keptWeight;

    /**
     * Returns a new array. Or it returns the run itself, if that is packed already or has a fault, which is its leader's to tell.
     *
     * @param run with the definitions of its pieces, if it has any
     */
    public Bytes pack(Bytes run) {
        BitSet all = new BitSet();
        try {
            all.set(0, open(run, null));
        } catch (MalformedException e) {
            return run;
        }
        if (all.isEmpty() || !open.invalid.isEmpty()) {
            return run;
        }
        keep(all);
        return take();
    }

    /**
     * Reads a run, which must stay as it is until {@link #keep}, and returns how many events it has. Throws {@link MalformedException}
     * if it is cut short.
     *
     * @param pieces with which its rests are packed; null if the run ends with their definitions, or needs none
     */
    public int open(Bytes rows, @Nullable PieceTable pieces) {
        reader.read(rows, pieces, open);
        openBytes = rows.length();
        return open.columns.count;
    }

    /** Of the open run. It may be longer than that. */
    public long[] timesNanos() {
        return open.columns.timesNanos;
    }

    public boolean isValid(int event) {
        return !open.invalid.get(event)
                && open.names.series().isValid(event)
                && open.names.sources().isValid(event);
    }

    public int bucket(int event) {
        return open.names.series().buckets()[event];
    }

    /** Adds the events at those places of the open run to the next packed one. */
    public void keep(BitSet places) {
        int count = places.cardinality();
        if (count == 0) {
            return;
        }
        chosen = chosen.length >= count ? chosen : new int[2 * count];
        boolean areFirst = places.length() == count;
        for (int i = 0, place = -1; i < count; i++) {
            place = areFirst ? i : places.nextSetBit(place + 1);
            chosen[i] = place;
        }
        OptionalLong table = open.rowPieces.tableId();
        if (table.isEmpty() || !table.equals(lastTable)) {
            kept.forgetPieceNumbers();
        }
        lastTable = table;
        kept.addRows(open, chosen, count);
        keptWeight += openBytes;
    }

    /** How many events it has kept. */
    public int count() {
        return kept.columns.count;
    }

    public boolean isEmpty() {
        return count() == 0;
    }

    /** About how long the next packed run is so far. */
    public int bytes() {
        return kept.bytes();
    }

    /** All that was kept since the last call, in a new array. */
    public Bytes take() {
        Bytes run = writer.writeAll(kept, keptWeight);
        clear();
        return run;
    }

    /** The same by log. It goes on keeping them until {@link #take} or {@link #clear}. */
    public Map<Integer, List<Bytes>> sorted(RunSorter sorter, Partitioner homes) {
        return sorter.sort(kept, homes);
    }

    public void clear() {
        kept.clear();
        keptWeight = 0;
    }
}
