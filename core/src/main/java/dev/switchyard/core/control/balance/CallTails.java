package dev.switchyard.core.control.balance;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One caller's comparison of the nodes to which it makes one kind of call. A request waits for every log, so what counts is
 * a node's longest wait in each second, and not its usual one. A wait stands out only against those for the others in the
 * same second, so the caller's own pauses and a load that slows everyone accuse nobody. Any thread may call it. See
 * journal/sick-machines.md.
 */
public final class CallTails {
    /** Keeps a report short, and more would not be one machine's fault. */
    public static final int MOST_NAMED = 3;

    /** Where all wait long, one must wait this many times as long. */
    private static final double STANDS_OUT = 2;

    /** A node's quickest answer is its distance, which is no fault. One that moves away is believed after some minutes. */
    private static final double DRIFT_MS_PER_S = 0.2;

    private static final int NO_CALL = -1;

    private final Map<String, Callee> callees = new TreeMap<>();

    /** For a second in which it called only one node. */
    private final double loneBarMs;

    private CallTails(double loneBarMs) {
        this.loneBarMs = loneBarMs;
    }

    /** One leader's word can be enough against a follower, so that needs a comparison. */
    public static CallTails ofFollowers() {
        return new CallTails(Double.MAX_VALUE);
    }

    /** One node may lead every log. It takes several senders to accuse it, and they do not all pause at once. */
    public static CallTails ofLeaders() {
        return new CallTails(Stalls.LEAST_WAIT_MS);
    }

    private record Wait(int ms, long endedMs) {}

    private static final class Callee {
        final Deque<Wait> longWaits = new ArrayDeque<>();
        double quickestMs = Double.MAX_VALUE;
        long answeredMs;

        /** In the present second. */
        int longestMs = NO_CALL;

        long longestEndedMs;

        long longWaitsSince(long sinceMs) {
            return longWaits.stream().filter(wait -> wait.endedMs >= sinceMs).count();
        }
    }

    public synchronized void answered(String callee, long tookMs, long nowMs) {
        Callee known = callees.computeIfAbsent(callee, first -> new Callee());
        known.answeredMs = nowMs;
        known.quickestMs = Math.min(known.quickestMs, (double) tookMs);
        int waitMs = (int) (tookMs - known.quickestMs);
        if (waitMs > known.longestMs) {
            known.longestMs = waitMs;
            known.longestEndedMs = nowMs;
        }
    }

    /** Call it once a second. Returns the long waits for the nodes that have lately had the most. */
    public synchronized List<LongWaits> endSecond(long nowMs) {
        int[] longestMs = callees.values().stream()
                .mapToInt(callee -> callee.longestMs)
                .filter(ms -> ms != NO_CALL)
                .sorted()
                .toArray();
        // The median of the others, for any node that could pass the bar.
        double barMs = longestMs.length < 2
                ? loneBarMs
                : Math.max(Stalls.LEAST_WAIT_MS, STANDS_OUT * longestMs[(longestMs.length - 1) / 2]);
        for (Callee callee : callees.values()) {
            if (callee.longestMs >= barMs) {
                callee.longWaits.add(new Wait(callee.longestMs, callee.longestEndedMs));
            }
            callee.longWaits.removeIf(wait -> nowMs - wait.endedMs > Stalls.LONG_SPAN_MS);
            callee.longestMs = NO_CALL;
            callee.quickestMs += DRIFT_MS_PER_S;
        }
        callees.values().removeIf(callee -> nowMs - callee.answeredMs > Stalls.LONG_SPAN_MS);
        long latelyMs = nowMs - Stalls.SHORT_SPAN_MS;
        return callees.entrySet().stream()
                .filter(each -> each.getValue().longWaitsSince(latelyMs) > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(
                        (Callee each) -> -each.longWaitsSince(latelyMs) - each.longWaits.size())))
                .limit(MOST_NAMED)
                .map(each -> report(each.getKey(), each.getValue(), nowMs))
                .toList();
    }

    private static LongWaits report(String name, Callee callee, long nowMs) {
        LongWaits.Builder report = LongWaits.newBuilder().setNode(name);
        callee.longWaits.forEach(wait ->
                report.addWaits(LongWaits.Wait.newBuilder().setMs(wait.ms).setAgoMs((int) (nowMs - wait.endedMs))));
        return report.build();
    }
}
