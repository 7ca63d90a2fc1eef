package dev.switchyard.load.verify;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** What one window must hold, from what was sent for it. */
final class Tally {
    private static final int SERIES_A_LIST = 1024;

    private final int seriesCount;
    /** By range of series, so that checking one tenant does not visit them all. */
    private final LateEvents[] late;
    /** Count and units of each series, of the events that every read still to be checked includes. */
    private long[] certain = {};
    /** Such reads include every event logged before this. */
    private long includedBeforeS;

    private long lastLoggedS = Long.MIN_VALUE;

    /** How far a series may be above its expected total, because of events whose log time is not known. */
    static final class Slack {
        long count;
        long units;

        /** Every value is positive, so none of the events means none of the sum, and all of them means all of it. */
        boolean covers(long moreCount, long moreUnits) {
            return moreCount == count
                    ? moreUnits == units
                    : moreCount > 0 && moreCount < count && moreUnits > 0 && moreUnits < units;
        }
    }

    /** @param totals count and units of each series in a range */
    record Expected(long[] totals, Map<Integer, Slack> slack) {}

    /** No final read is as of a time before the window closes. */
    Tally(int seriesCount, long closesAtS) {
        this.seriesCount = seriesCount;
        includedBeforeS = closesAtS;
        late = new LateEvents[seriesCount / SERIES_A_LIST + 1];
        Arrays.setAll(late, list -> new LateEvents());
    }

    void add(int series, long units, long earliestS, long latestS) {
        if (certain.length == 0) {
            certain = new long[2 * seriesCount];
        }
        lastLoggedS = Math.max(lastLoggedS, latestS == LateEvents.PERHAPS_NEVER ? earliestS : latestS);
        if (latestS < includedBeforeS) {
            addTo(certain, series, units);
        } else {
            late[series / SERIES_A_LIST].add(series, units, earliestS, latestS);
        }
    }

    /**
     * Adds the batch's events that every read of this window will include, and marks the others. The loop is short so
     * that the processor overlaps its cache misses. The tally must not be empty.
     */
    void addCertain(Window window, Batch batch, LoggedSpans logged, BitSet others) {
        long startMs = window.startS() * 1000;
        long endMs = window.endS() * 1000;
        long lastS = lastLoggedS;
        for (int event = 0; event < batch.size; event++) {
            long timeMs = batch.timeMs[event];
            long latestS = logged.latestS[event];
            if (timeMs >= startMs && timeMs < endMs && latestS < includedBeforeS) {
                addTo(certain, batch.series[event], batch.units[event]);
                lastS = Math.max(lastS, latestS);
            } else {
                others.set(event);
            }
        }
        lastLoggedS = lastS;
    }

    /** Forgets when the events before this time were logged. No read to be checked may be older. */
    void include(long beforeS) {
        if (beforeS > includedBeforeS) {
            includedBeforeS = beforeS;
            visitLate(0, seriesCount, (series, units, earliestS, latestS) -> {
                if (latestS < beforeS) {
                    addTo(certain, series, units);
                }
                return latestS >= beforeS;
            });
        }
    }

    Expected expected(int fromSeries, int toSeries, long asOfS, boolean sealed) {
        long[] totals = isEmpty()
                ? new long[2 * (toSeries - fromSeries)]
                : Arrays.copyOfRange(certain, 2 * fromSeries, 2 * toSeries);
        Map<Integer, Slack> slack = new HashMap<>();
        long includedS = sealed ? LateEvents.PERHAPS_NEVER : asOfS;
        visitLate(fromSeries, toSeries, (series, units, earliestS, latestS) -> {
            if (series >= fromSeries && series < toSeries) {
                if (latestS < includedS) {
                    addTo(totals, series - fromSeries, units);
                } else if (earliestS < asOfS) {
                    Slack more = slack.computeIfAbsent(series, unused -> new Slack());
                    more.count++;
                    more.units += units;
                }
            }
            return true;
        });
        return new Expected(totals, slack);
    }

    private void visitLate(int fromSeries, int toSeries, LateEvents.Visitor visitor) {
        for (int list = fromSeries / SERIES_A_LIST; list * SERIES_A_LIST < toSeries; list++) {
            late[list].visit(visitor);
        }
    }

    boolean isEmpty() {
        return certain.length == 0;
    }

    long lastLoggedS() {
        return lastLoggedS;
    }

    private static void addTo(long[] totals, int series, long units) {
        totals[2 * series]++;
        totals[2 * series + 1] += units;
    }
}
