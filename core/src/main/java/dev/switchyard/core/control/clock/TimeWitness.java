package dev.switchyard.core.control.clock;

import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, carried on by one machine's elapsed time since its boot, which nobody can set. So it tells a jump
 * of the wall clocks from an outage, until the machine restarts.
 */
public final class TimeWitness {
    /** Elapsed time and a right clock differ by at most one part in this many, which is as much as NTP corrects. */
    private static final double DRIFT = 2000;
    /** Witnesses that follow the same news are never this far from it. */
    private static final long ASTRAY_MS = 3 * ClusterClock.JUMP_MS;

    private @Nullable Long bootedAtMs;
    /** How far it may still move forward. Without a limit, clocks could take it anywhere by small steps. */
    private double slackForwardMs = ClusterClock.AGREEMENT_MS;

    private double slackBackMs = ClusterClock.AGREEMENT_MS;
    private @Nullable Long heardAtMs;

    /** Takes what {@link #bootedAtMs} gave earlier in this boot, if anything. */
    public TimeWitness(@Nullable Long bootedAtMs) {
        this.bootedAtMs = bootedAtMs;
    }

    /** News that is held up looks early. So it sets a witness back only when the node's own clock agrees. */
    public void hear(ClockNews news, long wallMs, long elapsedMs) {
        double driftMs = heardAtMs == null ? 0 : (elapsedMs - heardAtMs) / DRIFT;
        slackForwardMs += driftMs;
        slackBackMs += driftMs;
        heardAtMs = elapsedMs;
        Long ownMs = timeMs(elapsedMs);
        if (news.basis() != ClockNews.Basis.GUESS && Math.abs(wallMs - news.timeMs()) <= ClusterClock.AGREEMENT_MS) {
            moveTo(Math.min(wallMs, news.timeMs()) - elapsedMs, news.basis());
        } else if (news.basis() == ClockNews.Basis.WITNESSES
                && (ownMs == null || ownMs < news.timeMs() - ClusterClock.AGREEMENT_MS)) {
            moveTo(news.timeMs() - elapsedMs, news.basis());
        }
    }

    /** Time that rests on clocks alone is the first that anybody has, or an operator has confirmed it. */
    private void moveTo(long wantedMs, ClockNews.Basis basis) {
        if (bootedAtMs == null || basis == ClockNews.Basis.CLOCKS || Math.abs(wantedMs - bootedAtMs) > ASTRAY_MS) {
            bootedAtMs = wantedMs;
            return;
        }
        long stepMs = Math.max(-(long) slackBackMs, Math.min(wantedMs - bootedAtMs, (long) slackForwardMs));
        slackForwardMs = Math.min(ClusterClock.AGREEMENT_MS, slackForwardMs - stepMs);
        slackBackMs = Math.min(ClusterClock.AGREEMENT_MS, slackBackMs + stepMs);
        bootedAtMs += stepMs;
    }

    /** Null until it has heard a time that it can rely on. */
    public @Nullable Long timeMs(long elapsedMs) {
        return bootedAtMs == null ? null : bootedAtMs + elapsedMs;
    }

    /** The cluster's time when the elapsed time was 0. */
    public @Nullable Long bootedAtMs() {
        return bootedAtMs;
    }
}
