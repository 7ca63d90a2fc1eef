package dev.switchyard.raft.host;

import java.util.function.LongSupplier;

/** Decides how long a follower bears its leader's silence. See journal/small-nodes.md. */
final class LeaderSilence {
    /** However busy the nodes are. A leader waits as long for its followers. */
    static final int MOST_MS = 4_000;
    /** Beyond the usual gap between its calls. A healthy one-core node pauses for up to 0.4 s. */
    private static final int LEAST_MS = 550;
    /** Between the calls of an idle group's leader. */
    private static final int LONGEST_USUAL_GAP_MS = 2 * RatisSettings.TICK_MS;

    private final Hearing hearing;
    private final LongSupplier clockMs;
    private final RecentMax gaps = new RecentMax();
    private long heardMs;
    private long heardTerm = -1;
    private int silentTicks;

    LeaderSilence(Hearing hearing, LongSupplier clockMs) {
        this.hearing = hearing;
        this.clockMs = clockMs;
        heardMs = clockMs.getAsLong();
    }

    synchronized void heard(long term) {
        hearing.heard();
        long nowMs = clockMs.getAsLong();
        if (term == heardTerm) {
            gaps.note(Math.min(nowMs - heardMs, LONGEST_USUAL_GAP_MS), nowMs);
            hearing.noteStall(nowMs - heardMs - LONGEST_USUAL_GAP_MS);
        }
        heardTerm = term;
        heardMs = nowMs;
        silentTicks = 0;
    }

    /** The upper limit counts ticks, so that a long pause of this process is not blamed on the leader. */
    synchronized void tick() {
        silentTicks++;
    }

    /** How much longer to wait, at least. At 0, the leader is to be given up. */
    synchronized long leftMs() {
        long nowMs = clockMs.getAsLong();
        long patienceMs = LEAST_MS + gaps.get(nowMs) + hearing.slackMs();
        long blamedMs = Math.min(nowMs - heardMs, hearing.attentiveMs());
        return Math.max(0, Math.min(patienceMs - blamedMs, MOST_MS - (long) silentTicks * RatisSettings.TICK_MS));
    }
}
