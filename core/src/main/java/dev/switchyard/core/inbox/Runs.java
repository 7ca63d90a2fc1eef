package dev.switchyard.core.inbox;

import dev.switchyard.core.block.RunPacker;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.PieceTable;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** All that an inbox knows of rows. It stores and delivers packed runs, which to the rest of the package are bytes. */
public final class Runs {
    /** Some of a run's events. */
    record Part(BitSet places, int count) {}

    private Runs() {}

    /**
     * Adds the valid events between those times, both included, that are in none of those buckets.
     *
     * @param pieces given only with rows that this node has made, which are valid
     */
    static Part pick(
            Bytes rows,
            @Nullable PieceTable pieces,
            long earliestNanos,
            long latestNanos,
            BitSet barredBuckets,
            RunPacker into) {
        int count = into.open(rows, pieces);
        BitSet places = new BitSet(count);
        places.set(0, count);
        long[] timesNanos = into.timesNanos();
        for (int event = 0; event < count; event++) {
            boolean wanted = timesNanos[event] >= earliestNanos
                    && timesNanos[event] <= latestNanos
                    && (pieces != null || into.isValid(event))
                    && (barredBuckets.isEmpty() || !barredBuckets.get(into.bucket(event)));
            if (!wanted) {
                places.clear(event);
            }
        }
        into.keep(places);
        return new Part(places, places.cardinality());
    }

    /** A run of the events at those places. */
    public static Bytes only(Bytes run, IntPredicate wanted) {
        Encoder out = new Encoder();
        EventReader event = new EventReader(run);
        for (int place = 0; event.next(); place++) {
            if (wanted.test(place)) {
                out.putRaw(run.array(), event.offset(), event.length());
            }
        }
        return out.size() == 0 ? Bytes.EMPTY : out.putRaw(ending(run)).bytes();
    }

    /** What follows the last event: the pieces that its packed rests use. */
    private static Bytes ending(Bytes run) {
        int end = run.offset();
        for (EventReader event = new EventReader(run); event.next(); ) {
            end = event.offset() + event.length();
        }
        return new Bytes(run.array(), end, run.end() - end);
    }
}
