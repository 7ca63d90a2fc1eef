package dev.switchyard.raft.host;

import java.util.function.LongSupplier;

/**
 * How well this node hears any other. A leader's silence means something only to a node that runs on time and hears someone
 * else meanwhile. Where nodes are short of CPU all of them stall, and an election would only take more of it.
 */
final class Hearing {
    /** An idle group's heartbeats come more often. */
    private static final int ASK_AFTER_MS = RatisSettings.TICK_MS * 5 / 4;
    /** By then it has asked, and a quick answer has come. */
    private static final int USUAL_QUIET_MS = RatisSettings.TICK_MS * 5 / 2;

    /** By then it has asked in vain for two ticks, and the others are about to elect without it. */
    private static final int CUT_OFF_MS = ASK_AFTER_MS + 2 * RatisSettings.TICK_MS;
    /** A new JVM stalls before it has had the time to measure that. */
    private static final int FIRST_STALL_MS = 150;
    /** Anything longer was a fault, and says nothing of how busy the machines are. */
    private static final int LONGEST_STALL_MS = 5_000;
    /** The next stall may be this many times the worst that it has seen lately. */
    private static final int MARGIN = 3;
    /** A real fault waits for the margin too. */
    private static final int MOST_MARGIN_MS = 1_000;

    private final LongSupplier clockMs;
    private final RecentMax stalls = new RecentMax();
    private long tickedMs;
    private long heardMs;
    private long attentiveSinceMs;
    private boolean started;
    private volatile boolean cutOff;

    Hearing(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** Another node has called or answered. */
    synchronized void heard() {
        long nowMs = clockMs.getAsLong();
        noteOwnStall(nowMs - heardMs - USUAL_QUIET_MS, nowMs);
        heardMs = nowMs;
        cutOff = false;
    }

    /** Call it before the replicas' ticks. Returns whether to ask the neighbours for a sign of life. */
    synchronized boolean tick() {
        long nowMs = clockMs.getAsLong();
        if (!started) {
            started = true;
            stalls.note(FIRST_STALL_MS, nowMs);
            tickedMs = nowMs;
            heardMs = nowMs;
            attentiveSinceMs = nowMs;
        }
        noteOwnStall(nowMs - tickedMs - RatisSettings.TICK_MS, nowMs);
        tickedMs = nowMs;
        cutOff = nowMs - Math.max(heardMs, attentiveSinceMs) > CUT_OFF_MS + slackMs();
        return nowMs - heardMs > ASK_AFTER_MS;
    }

    private void noteOwnStall(long stallMs, long nowMs) {
        if (started) {
            noteStall(stallMs);
            attentiveSinceMs = stallMs > RatisSettings.TICK_MS ? nowMs : attentiveSinceMs;
        }
    }

    /** Some node was this late, and then went on. */
    synchronized void noteStall(long stallMs) {
        if (stallMs > 0 && stallMs <= LONGEST_STALL_MS) {
            stalls.note(stallMs, clockMs.getAsLong());
        }
    }

    /** How much longer than usual a healthy node may be silent, as things are. */
    synchronized long slackMs() {
        long worstMs = stalls.get(clockMs.getAsLong());
        return Math.min(MARGIN * worstMs, worstMs + MOST_MARGIN_MS);
    }

    /** How long it has run and heard others without a break, up to now. */
    synchronized long attentiveMs() {
        long nowMs = clockMs.getAsLong();
        return nowMs - heardMs > USUAL_QUIET_MS ? 0 : nowMs - attentiveSinceMs;
    }

    boolean isCutOff() {
        return cutOff;
    }
}
