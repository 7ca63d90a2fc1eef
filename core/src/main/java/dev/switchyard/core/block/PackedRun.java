package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A run as one node sends it to another, from {@link ClusterVersion#THIRD} on: an {@link EventBlock} that defines its own names. It
 * means the same to any leader, however it is stored, resent or relayed. A leader takes rows in {@link EventFormat} too, and
 * only those from a client, since it trusts a block's ids and data unread.
 *
 * <pre>
 * head   as long as a row's: the length of the rows that it was made of, a zero, and {@link EventFormat#BLOCK_FOLLOWS}
 * block
 * </pre>
 */
public final class PackedRun {
    private PackedRun() {}

    static boolean isPacked(Bytes run) {
        return run.length() >= EventFormat.HEAD_BYTES
                && Decoder.fixedAt(run.array(), run.offset() + EventFormat.SIZES_AT) == EventFormat.BLOCK_FOLLOWS;
    }

    static Bytes encode(EventBlock block, int rowBytes) {
        Encoder out = new Encoder(EventFormat.HEAD_BYTES + block.bytes() + 32);
        block.write(out.putFixed(rowBytes).putFixed(0).putFixed(EventFormat.BLOCK_FOLLOWS));
        return out.bytes();
    }

    static EventBlock blockOf(Bytes run) {
        Decoder in = new Decoder(run);
        in.skip(EventFormat.HEAD_BYTES);
        return EventBlock.read(in);
    }

    /** The length of a run of either form as rows, by which limits count it. */
    public static int weight(Bytes run) {
        return isPacked(run) ? (int) Decoder.fixedAt(run.array(), run.offset()) : run.length();
    }

    /** How many events a run of either form has. */
    public static int count(Bytes run) {
        if (isPacked(run)) {
            return new Decoder(blockOf(run).events()).getInt();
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
        block.read(blockOf(run));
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
        block.read(blockOf(run));
        Encoder rows = new Encoder(2 * weight(run));
        for (int event = 0; event < block.columns.count; event++) {
            block.writeRow(event, rows);
        }
        return rows.bytes();
    }
}
