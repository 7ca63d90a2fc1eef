package dev.switchyard.server.overload;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * How much work any one tenant has under way at most. The {@link WorkLimit} keeps the cores full, and so lets a flood slow every
 * answer. This shrinks until the tenants that send little are answered promptly again, and so cuts the largest first.
 */
final class TenantShare {
    /** About twice what a busy node takes for an answer. */
    static final long PROMPT_MS = 70;

    private static final long LEAST = 64 << 10;
    private static final long UNLIMITED = 1L << 40;

    /** With no small tenant to protect for this long, a flood may have the node. */
    private static final long ALONE_MS = 1_000;

    private final Supplier<Pressure> gauge;
    private final Map<Long, Long> underWay = new HashMap<>();
    private long share = UNLIMITED;
    private long mostOfOne;
    private long lookedMs;
    private long cutMs;
    private long answeredMs;
    private int answered;
    private int slow;

    TenantShare(Supplier<Pressure> gauge) {
        this.gauge = gauge;
    }

    boolean admits(long tenant) {
        return underWay.getOrDefault(tenant, 0L) < share;
    }

    boolean isIdle(long tenant) {
        return !underWay.containsKey(tenant);
    }

    void entered(Turnstile.Pass pass) {
        long ofTenant = underWay.merge(pass.tenant(), pass.work(), Long::sum);
        mostOfOne = Math.max(mostOfOne, pass.sender() == Turnstile.Sender.LARGE ? ofTenant : 0);
    }

    void answered(Turnstile.Pass pass, long nowMs) {
        underWay.computeIfPresent(pass.tenant(), (tenant, work) -> work == pass.work() ? null : work - pass.work());
        if (pass.sender() == Turnstile.Sender.SMALL) {
            answeredMs = nowMs;
            // What began before the last cut says nothing of its effect.
            if (pass.begunMs() >= cutMs) {
                answered++;
                slow += nowMs - pass.begunMs() > PROMPT_MS ? 1 : 0;
            }
        }
    }

    void lookIfDue(long nowMs) {
        if (nowMs - lookedMs < WorkLimit.LOOK_MS) {
            return;
        }
        lookedMs = nowMs;
        boolean harms = 2 * slow > answered && gauge.get() != Pressure.NONE;
        if (harms && mostOfOne > 0) {
            share = Math.max(LEAST, Math.min(share, mostOfOne) * 2 / 3);
            cutMs = nowMs;
        } else if (nowMs - answeredMs > ALONE_MS) {
            share = Math.min(UNLIMITED, share + share / 2);
        } else if (answered > 0 && !harms) {
            share = Math.min(UNLIMITED, share + share / 16);
        }
        answered = 0;
        slow = 0;
        mostOfOne = 0;
    }
}
