package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A run as one node sends it to another, from {@link ClusterVersion#THIRD} on: columns that come with their own names. It
 * means the same to any leader, however it is stored, resent or relayed. A leader takes rows in {@link EventFormat} too, and
 * only those from a client, since it trusts a block's ids and data unread.
 *
 * <pre>
 * head     as long as a row's: the length of the rows that it was made of, their count, and {@link EventFormat#BLOCK_FOLLOWS}
 * then, once or more:
 * pieces   bytes, as an {@link EventBlock} has them
 * series   {@link FoldedNames}
 * sources  likewise
 * events   bytes: {@link EventColumns}
 * </pre>
 */
public final class PackedRun {
    private PackedRun() {}

    static boolean isPacked(Bytes run) {
        return run.length() >= EventFormat.HEAD_BYTES
                && Decoder.fixedAt(run.array(), run.offset() + EventFormat.SIZES_AT) == EventFormat.BLOCK_FOLLOWS;
    }

    static void putHead(Encoder out, int weight, int count) {
        out.putFixed(weight).putFixed(count).putFixed(EventFormat.BLOCK_FOLLOWS);
    }

    static void open(Bytes run, OpenBlock into) {
        Decoder in = new Decoder(run);
        in.skip(EventFormat.HEAD_BYTES);
        into.clear();
        Dictionary names = into.names;
        for (boolean isFirst = true; in.hasMore(); isFirst = false) {
            int series = names.series().size();
            int sources = names.sources().size();
            int pieces = names.pieces().definitions.size();
            names.pieces().define(in.getBytes());
            FoldedNames.read(in, true, names.series());
            FoldedNames.read(in, false, names.sources());
            BlockReader events =
                    new BlockReader(EventBlock.of(false, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, in.getBytes()), names);
            if (isFirst && !in.hasMore()) {
                into.columns.read(events);
            } else {
                into.part.read(events);
                into.columns.addAfter(into.part, series, sources, pieces);
            }
        }
    }

    /**
     * The same events in as few runs as they fit in. It only copies their bytes.
     *
     * @param mostBytes bounds both the length and the weight of a run that it makes of several
     */
    public static List<Bytes> join(List<Bytes> runs, int mostBytes) {
        List<Bytes> joined = new ArrayList<>();
        for (int first = 0, next = 0; first < runs.size(); first = next) {
            int length = 0;
            int weight = 0;
            do {
                length += runs.get(next).length();
                weight += weight(runs.get(next++));
            } while (next < runs.size()
                    && Math.max(length + runs.get(next).length(), weight + weight(runs.get(next))) <= mostBytes);
            joined.add(next - first == 1 ? runs.get(first) : join(runs.subList(first, next), length, weight));
        }
        return joined;
    }

    private static Bytes join(List<Bytes> runs, int length, int weight) {
        Encoder out = new Encoder(length);
        putHead(out, weight, runs.stream().mapToInt(PackedRun::count).sum());
        for (Bytes run : runs) {
            out.putRaw(run.array(), run.offset() + EventFormat.HEAD_BYTES, run.length() - EventFormat.HEAD_BYTES);
        }
        return out.bytes();
    }

    /** The length of a run of either form as rows, by which limits count it. */
    public static int weight(Bytes run) {
        return isPacked(run) ? (int) Decoder.fixedAt(run.array(), run.offset()) : run.length();
    }

    /** How many events a run of either form has. */
    public static int count(Bytes run) {
        if (isPacked(run)) {
            return (int) Decoder.fixedAt(run.array(), run.offset() + Long.BYTES);
        }
        int count = 0;
        for (EventReader event = new EventReader(run); event.next(); ) {
            count++;
        }
        return count;
    }

    /** The buckets of the events at those places of a packed run. */
    public static BitSet buckets(Bytes run, IntPredicate wanted) {
        OpenBlock block = new OpenBlock();
        open(run, block);
        char[] bySeries = block.names.series().buckets();
        BitSet buckets = new BitSet();
        IntStream.range(0, block.columns.count)
                .filter(wanted)
                .forEach(event -> buckets.set(bySeries[block.columns.series[event]]));
        return buckets;
    }

    /** A run of either form as rows. It puts each event's text together again, so it is for what is seldom done. */
    public static Bytes rows(Bytes run) {
        if (!isPacked(run)) {
            return run;
        }
        OpenBlock block = new OpenBlock();
        open(run, block);
        Encoder rows = new Encoder(2 * weight(run));
        for (int event = 0; event < block.columns.count; event++) {
            block.writeRow(event, rows);
        }
        return rows.bytes();
    }
}
