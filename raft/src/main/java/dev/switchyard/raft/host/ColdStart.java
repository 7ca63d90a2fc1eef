package dev.switchyard.raft.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Whether a replica's whole group has just started again, or loses one leader after another. Then all its nodes are short of
 * CPU at once, and fall silent for seconds. An election would only take more of it, and make the next leader begin again, so
 * silence counts later. A closed connection still counts at once.
 */
final class ColdStart {
    static final int SILENCE_MS = 4_000;

    private static final long LASTS_NS = TimeUnit.SECONDS.toNanos(90);

    /** More than one failover makes. */
    private static final int LEADERS_OF_A_STORM = 3;

    private static final long STORM_NS = TimeUnit.SECONDS.toNanos(20);

    private final long startNs = System.nanoTime();
    private final boolean hadLog;
    private final Deque<Long> newLeadersNs = new ArrayDeque<>();
    private long ledTerm;
    private boolean wasSilent;
    private volatile long endNs = startNs;

    /** @param hadLog false for a new group, which has nothing to replay */
    ColdStart(boolean hadLog) {
        this.hadLog = hadLog;
    }

    /** It votes or stands before it has known any leader. */
    void noteFirstElection() {
        if (hadLog) {
            endNs = startNs + LASTS_NS;
        }
    }

    /** No leader has been heard for about as long as an election waits. A handover or a closed connection takes less. */
    void noteSilence() {
        wasSilent = true;
    }

    /** Call it on the thread that notes silence, whenever the group has a leader. */
    void noteLeader(long term) {
        if (ledTerm != 0 && term != ledTerm && wasSilent) {
            long nowNs = System.nanoTime();
            newLeadersNs.removeIf(atNs -> nowNs - atNs > STORM_NS);
            newLeadersNs.add(nowNs);
            if (newLeadersNs.size() >= LEADERS_OF_A_STORM) {
                endNs = nowNs + LASTS_NS;
            }
        }
        wasSilent &= term == ledTerm;
        ledTerm = term;
    }

    boolean lasts() {
        return System.nanoTime() - endNs < 0;
    }

    boolean excuses(long silentMs) {
        return silentMs < SILENCE_MS && lasts();
    }
}
