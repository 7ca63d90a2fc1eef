package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Names;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * The events of one stretch that a run computes: first those of the window that gets nearly all, and then the others. Each
 * step goes over the whole stretch, so that its cache misses overlap.
 */
final class Selection {
    private static final int SIZE = BlockReader.MAX_STRETCH;

    private final LongFunction<OpenWindow> windowAtS;
    private final long[] allSeries = new long[SIZE];
    private final long[] allTimesNanos = new long[SIZE];
    private final int[] others = new int[SIZE];
    private final int[] events = new int[SIZE];
    private final int[] series = new int[SIZE];
    /** The usual window's comes first, and then one for each chosen event of another. */
    private final Tally[] tallies = new Tally[1 + SIZE];

    private int usualCount;
    private int count;

    Selection(LongFunction<OpenWindow> windowAtS) {
        this.windowAtS = windowAtS;
    }

    /** Of the stretch's events, it looks at every {@code step}th from {@code first}. */
    void choose(BlockReader stretch, int first, int step, int found, OpenWindow usual) {
        stretch.unpack(allSeries, allTimesNanos);
        tallies[0] = usual.tally;
        int otherCount = splitByWindow(first, step, found, usual);
        if (!usual.hasAll) {
            keepShare(stretch.seriesNames().buckets(), usual);
        }
        count = usualCount;
        chooseOthers(otherCount, stretch.seriesNames(), usual);
    }

    private int splitByWindow(int first, int step, int found, OpenWindow usual) {
        int held = 0;
        int seen = 0;
        for (int event = first; event < found; event += step, seen++) {
            events[held] = event;
            series[held] = (int) allSeries[event];
            others[seen - held] = event;
            held += usual.holds(allTimesNanos[event]) ? 1 : 0;
        }
        usualCount = held;
        return seen - held;
    }

    private void keepShare(char[] buckets, OpenWindow usual) {
        int kept = 0;
        for (int i = 0; i < usualCount; i++) {
            int number = series[i];
            events[kept] = events[i];
            series[kept] = number;
            kept += usual.has(buckets[number]);
        }
        usualCount = kept;
    }

    private void chooseOthers(int otherCount, Names names, OpenWindow usual) {
        OpenWindow window = usual;
        for (int i = 0; i < otherCount; i++) {
            int event = others[i];
            int number = (int) allSeries[event];
            if (!window.holds(allTimesNanos[event])) {
                window = windowAtS.apply(Math.floorDiv(allTimesNanos[event], EventFormat.NANOS_PER_SECOND));
            }
            events[count] = event;
            series[count] = number;
            tallies[1 + count - usualCount] = window.tally;
            count += window.hasAll ? 1 : window.has(names.buckets()[number]);
        }
    }

    /** Events of other windows are mostly added by name, whatever the job does. */
    void prefetch(Names names, boolean jobReadsNames) {
        tallies[0].prefetch(series, usualCount);
        names.prefetch(series, jobReadsNames ? 0 : usualCount, count);
    }

    int count() {
        return count;
    }

    /** The place in its stretch of a chosen event. */
    int event(int chosen) {
        return events[chosen];
    }

    Tally tally(int chosen) {
        return tallies[Math.max(0, 1 + chosen - usualCount)];
    }

    /** So that committed rows are not kept from the collector. */
    void forgetTallies() {
        Arrays.fill(tallies, null);
    }
}
