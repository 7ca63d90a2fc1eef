package dev.switchyard.core.inbox;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** All that an inbox knows of how events are written. To the rest of the package, a run is bytes. */
public final class Runs {
    /** Leaves room for {@link Delivery#dated}. */
    private static final int MOST_BYTES = EventFormat.MAX_RUN_BYTES - 2 * Long.BYTES;

    /** Some of a run's events, as a run of their own. */
    record Part(BitSet places, Bytes run) {}

    private Runs() {}

    /** The valid events between those times, both included, that are in none of those buckets. */
    static Part pick(Bytes run, long earliestNanos, long latestNanos, BitSet barredBuckets) {
        BitSet places = new BitSet();
        int count = 0;
        for (EventReader event = new EventReader(run); event.next(); count++) {
            if (event.timeNanos() >= earliestNanos
                    && event.timeNanos() <= latestNanos
                    && event.isValid()
                    && (barredBuckets.isEmpty() || !barredBuckets.get(event.bucket()))) {
                places.set(count);
            }
        }
        return new Part(places, places.cardinality() == count ? run : only(run, places::get));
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

    /** The buckets of the events at those places. */
    static BitSet buckets(Bytes run, IntPredicate wanted) {
        BitSet buckets = new BitSet();
        EventReader event = new EventReader(run);
        for (int place = 0; event.next(); place++) {
            if (wanted.test(place)) {
                buckets.set(event.bucket());
            }
        }
        return buckets;
    }

    /** By log, its events in as few runs as they fit in. */
    static Map<Integer, List<Bytes>> sort(List<Bytes> runs, Partitioner partitioner) {
        Sorter sorter = new Sorter(partitioner);
        runs.forEach(sorter::add);
        sorter.endAll();
        return sorter.sorted;
    }

    /** What follows the last event: the pieces that its packed rests use. */
    private static Bytes ending(Bytes run) {
        int end = run.offset();
        for (EventReader event = new EventReader(run); event.next(); ) {
            end = event.offset() + event.length();
        }
        return new Bytes(run.array(), end, run.end() - end);
    }

    /** Runs with the same ending can be joined. Those of one gateway have, unless its table is large or still growing. */
    private static final class Sorter {
        private final Partitioner partitioner;
        private final Encoder[] open;
        private final Map<Integer, List<Bytes>> sorted = new TreeMap<>();
        private Bytes ending = Bytes.EMPTY;

        Sorter(Partitioner partitioner) {
            this.partitioner = partitioner;
            open = new Encoder[partitioner.logs()];
        }

        void add(Bytes run) {
            Bytes next = ending(run);
            if (!next.isEmpty()
                    && !Arrays.equals(
                            next.array(), next.offset(), next.end(), ending.array(), ending.offset(), ending.end())) {
                endAll();
                ending = next;
            }
            for (EventReader event = new EventReader(run); event.next(); ) {
                int log = partitioner.log(event);
                if (open[log] != null && open[log].size() + event.length() + ending.length() > MOST_BYTES) {
                    end(log);
                }
                if (open[log] == null) {
                    open[log] = new Encoder();
                }
                open[log].putRaw(run.array(), event.offset(), event.length());
            }
        }

        void endAll() {
            for (int log = 0; log < open.length; log++) {
                if (open[log] != null) {
                    end(log);
                }
            }
        }

        private void end(int log) {
            sorted.computeIfAbsent(log, first -> new ArrayList<>())
                    .add(open[log].putRaw(ending).bytes());
            open[log] = null;
        }
    }
}
