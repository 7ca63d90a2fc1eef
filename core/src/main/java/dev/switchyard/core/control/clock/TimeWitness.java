package dev.switchyard.core.control.clock;

import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, carried on by one machine's elapsed time since its boot, which nobody can set. So it tells a jump
 * of the wall clocks from an outage, until the machine restarts.
 */
public final class TimeWitness {
    private @Nullable Long bootedAtMs;

    /** Takes what {@link #bootedAtMs} gave earlier in this boot, if anything. */
    public TimeWitness(@Nullable Long bootedAtMs) {
        this.bootedAtMs = bootedAtMs;
    }

    /** News that is held up looks early. So it sets a witness back only when the node's own clock agrees. */
    public void hear(ClockNews news, long wallMs, long elapsedMs) {
        Long ownMs = timeMs(elapsedMs);
        if (news.basis() != ClockNews.Basis.GUESS && Math.abs(wallMs - news.timeMs()) <= ClusterClock.AGREEMENT_MS) {
            bootedAtMs = Math.min(wallMs, news.timeMs()) - elapsedMs;
        } else if (news.basis() == ClockNews.Basis.WITNESSES
                && (ownMs == null || ownMs < news.timeMs() - ClusterClock.AGREEMENT_MS)) {
            bootedAtMs = news.timeMs() - elapsedMs;
        }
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
