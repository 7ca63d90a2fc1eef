package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a process reaches one address. Any thread may make calls, and one thread ticks. */
final class Way {
    private static final Logger LOG = LoggerFactory.getLogger(Way.class);
    private static final long NEVER = Long.MAX_VALUE / 2;

    /** An inquiry begins with one ping, so a wrong suspicion is cheap. */
    private static final long SUSPECT_AFTER_MS = 200;

    /** A long poll's link is looked at again after this, and then ever more seldom. */
    private static final long LOOK_AGAIN_MS = 1_000;

    private static final long FIRST_PAUSE_MS = 250;
    private static final long MOST_PAUSE_MS = 2_000;

    /** Each cut costs callers a moment and a detour very little, so a link that keeps failing must hold for ever longer. */
    private static final long FIRST_HEALED_MS = 3_000;

    private static final long MOST_HEALED_MS = 120_000;
    private static final long RELAPSE_MS = 300_000;
    private static final long UNUSED_MS = 120_000;

    final String address;
    private final Detours all;
    private final AtomicInteger open = new AtomicInteger();
    private volatile @Nullable Detour detour;
    private volatile Rpc lastUsed;
    private volatile long calledMs;
    private volatile long heardMs = -NEVER;

    /** When the first call was made that nothing has been heard since. */
    private volatile long waitingSinceMs = NEVER;

    private @Nullable Inquiry inquiry;
    private int fruitless;
    private long pausedUntilMs;
    private long healedAfterMs = FIRST_HEALED_MS;
    private long returnedMs = -NEVER;

    Way(String address, Detours all, Rpc first) {
        this.address = address;
        this.all = all;
        lastUsed = first;
    }

    CompletableFuture<Bytes> call(Rpc rpc, boolean onThisLoop, int method, Duration timeout, Bytes[] body) {
        long nowMs = all.nowMs();
        lastUsed = rpc;
        calledMs = nowMs;
        if (waitingSinceMs == NEVER) {
            waitingSinceMs = nowMs;
        }
        Detour taken = detour;
        CompletableFuture<Bytes> sent = taken != null
                ? taken.call(rpc, method, timeout, body)
                : onThisLoop
                        ? rpc.callOnThisLoop(address, method, timeout, body)
                        : rpc.call(address, method, timeout, body);
        open.incrementAndGet();
        // A future of its own, so that the answer is noted before the caller makes its next call.
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        sent.whenComplete((bytes, failure) -> {
            open.decrementAndGet();
            if (Ping.showsReach(failure)) {
                heard(all.nowMs());
            }
            if (failure == null) {
                reply.complete(bytes);
            } else {
                reply.completeExceptionally(failure);
            }
        });
        return reply;
    }

    /** Null while calls go straight there. */
    @Nullable
    String via() {
        Detour taken = detour;
        return taken == null ? null : taken.via;
    }

    /** Whether it has answered directly since then, and has no call that is overdue. */
    boolean couldForward(long sinceMs, long nowMs) {
        return detour == null && heardMs >= sinceMs && nowMs - waitingSinceMs < LOOK_AGAIN_MS;
    }

    void tick(long nowMs) {
        Detour taken = detour;
        if (taken != null) {
            long healedMs = taken.probe(nowMs);
            boolean unused = open.get() == 0 && nowMs - calledMs >= UNUSED_MS;
            if (healedMs >= healedAfterMs || (healedMs > 0 && fruitless > 0) || unused) {
                goDirect(taken, fruitless > 0, nowMs);
            }
        }
        if (inquiry != null) {
            conclude(inquiry, nowMs);
        } else if (isSuspect(nowMs)) {
            String via = via();
            Ping usual = via == null ? Ping.direct(lastUsed, address) : Ping.through(lastUsed, via, address);
            int turn = fruitless;
            inquiry = new Inquiry(address, usual, lastUsed, all.probes, () -> all.vias(this, turn), nowMs);
        } else if (heardMs > pausedUntilMs) {
            fruitless = 0;
        }
    }

    private void heard(long nowMs) {
        heardMs = nowMs;
        waitingSinceMs = NEVER;
    }

    private boolean isSuspect(long nowMs) {
        boolean pollIsOld = open.get() > 0 && nowMs - heardMs >= Math.max(LOOK_AGAIN_MS, 4 * (heardMs - calledMs));
        boolean overdue = waitingSinceMs == NEVER ? pollIsOld : nowMs - waitingSinceMs >= SUSPECT_AFTER_MS;
        // A dead node that nobody calls any more is left alone.
        return overdue && nowMs >= pausedUntilMs && (open.get() > 0 || nowMs - calledMs <= MOST_PAUSE_MS);
    }

    private void conclude(Inquiry current, long nowMs) {
        Inquiry.Finding finding = current.look(nowMs);
        if (finding == Inquiry.Finding.OPEN) {
            return;
        }
        inquiry = null;
        Detour taken = detour;
        if (finding == Inquiry.Finding.ANSWERS) {
            heard(nowMs);
        } else if (finding == Inquiry.Finding.CUT) {
            goThrough(current.via(), nowMs);
        } else if (finding == Inquiry.Finding.DIRECT && taken != null) {
            goDirect(taken, true, nowMs);
        } else {
            pausedUntilMs = nowMs + Math.min(MOST_PAUSE_MS, FIRST_PAUSE_MS << Math.min(fruitless++, 8));
        }
    }

    private void goThrough(String via, long nowMs) {
        LOG.warn("{} does not answer directly, so calls to it go through {}", address, via);
        Detour before = detour;
        detour = new Detour(address, via, all.probes, nowMs);
        beginAfresh(nowMs);
        if (before != null) {
            before.abandon();
        } else {
            healedAfterMs =
                    nowMs - returnedMs < RELAPSE_MS ? Math.min(MOST_HEALED_MS, 4 * healedAfterMs) : FIRST_HEALED_MS;
            all.disconnect(address);
        }
    }

    /** @param broken whether the detour's calls would wait in vain */
    private void goDirect(Detour taken, boolean broken, long nowMs) {
        LOG.info("Calls to {} no longer go through {}", address, taken.via);
        detour = null;
        returnedMs = nowMs;
        beginAfresh(nowMs);
        if (broken) {
            taken.abandon();
        }
    }

    private void beginAfresh(long nowMs) {
        inquiry = null;
        fruitless = 0;
        heard(nowMs);
    }
}
