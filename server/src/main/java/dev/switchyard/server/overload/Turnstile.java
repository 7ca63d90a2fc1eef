package dev.switchyard.server.overload;

import dev.switchyard.transport.Loops;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets requests with new events in as fast as the node gets through them. The others wait undecoded, and tenants take turns,
 * so one that sends too much waits alone. Work is counted in bytes of plain JSON. Any thread may call it.
 */
public final class Turnstile {
    /** A request counts as one tenant's if this many of its first events are. */
    public static final int SAMPLED_EVENTS = 6;

    /** With the time for its verdicts, this stays below what senders commonly wait. */
    static final long MOST_WAIT_MS = 2_000;
    /** What a request costs beside its events. */
    static final long REQUEST_WORK = 4 << 10;

    private static final long LEAST_WORK_PER_CORE = 1 << 20;
    /** A body is read even if it is refused. Those that are sent away are asked back at this pace, about a twentieth of a core. */
    private static final long RETURNING_BYTES_PER_MS = 16 << 10;

    private static final long MOST_AWAY_MS = 30_000;

    /** No hash of tenants is this. */
    private static final long NO_TENANT = Long.MIN_VALUE;

    /** One request's leave to go on. */
    public record Pass(long work, long begunMs, long tenant, Sender sender) {}

    public enum Sender {
        /** Nothing waited, so its body was not looked at. */
        UNKNOWN,
        /** Its tenant had no other request here. */
        SMALL,
        LARGE
    }

    /** Nothing of the request was taken. */
    public static final class Refused extends RuntimeException {
        private final long retryAfterS;

        Refused(long retryAfterS) {
            super("its turn did not come", null, false, false);
            this.retryAfterS = retryAfterS;
        }

        public long retryAfterS() {
            return retryAfterS;
        }
    }

    private record Waiter(long tenant, long work, long bytes, long sinceMs, CompletableFuture<Pass> turn) {}

    private final WorkLimit limit;
    private final TenantShare share;
    private final long mostWaitingBytes;
    private final LongSupplier clockMs;
    private final Executor afterALook;
    private final FairQueue<Waiter> waiting = new FairQueue<>();
    private long waitingBytes;
    private long underWay;
    private long lastReturnMs;
    private boolean lookIsSet;

    /** @param mostWaitingBytes the memory for requests that wait */
    public Turnstile(long mostWaitingBytes, Supplier<Pressure> gauge) {
        this(
                LEAST_WORK_PER_CORE * Runtime.getRuntime().availableProcessors(),
                gauge,
                mostWaitingBytes,
                Loops::nowMs,
                CompletableFuture.delayedExecutor(WorkLimit.LOOK_MS, TimeUnit.MILLISECONDS, Runnable::run));
    }

    Turnstile(
            long leastWork,
            Supplier<Pressure> gauge,
            long mostWaitingBytes,
            LongSupplier clockMs,
            Executor afterALook) {
        limit = new WorkLimit(leastWork, gauge);
        share = new TenantShare(gauge);
        this.mostWaitingBytes = mostWaitingBytes;
        this.clockMs = clockMs;
        this.afterALook = afterALook;
    }

    /** Null if the request must {@link #await} its turn. */
    public synchronized @Nullable Pass tryEnter(long work) {
        return limit.admitsMoreThan(underWay) && waiting.isEmpty()
                ? admit(work + REQUEST_WORK, NO_TENANT, Sender.UNKNOWN)
                : null;
    }

    /**
     * Fails with {@link Refused} if its turn does not come soon. It completes on a thread that must not be kept.
     *
     * @param tenants those of its first events. Requests that mix many tenants seldom share a line, and so go first.
     * @param bytes the memory that it holds meanwhile
     */
    public CompletableFuture<Pass> await(List<String> tenants, long work, long bytes) {
        CompletableFuture<Pass> turn = new CompletableFuture<>();
        synchronized (this) {
            Waiter waiter =
                    new Waiter(Set.copyOf(tenants).hashCode(), work + REQUEST_WORK, bytes, clockMs.getAsLong(), turn);
            waiting.add(waiter, waiter.tenant, waiter.work);
            waitingBytes += bytes;
        }
        advance();
        return turn;
    }

    /** Call it exactly once for each pass, which is given back when the work has ended in any way. */
    public <T> CompletableFuture<T> use(Pass pass, Supplier<CompletableFuture<T>> work) {
        try {
            return work.get().whenComplete((result, failure) -> leave(pass));
        } catch (RuntimeException | Error e) {
            leave(pass);
            throw e;
        }
    }

    private void leave(Pass pass) {
        synchronized (this) {
            underWay -= pass.work;
            limit.answered(pass.work, pass.begunMs, clockMs.getAsLong());
            share.answered(pass, clockMs.getAsLong());
        }
        advance();
    }

    public synchronized long waitingBytes() {
        return waitingBytes;
    }

    private Pass admit(long work, long tenant, Sender sender) {
        underWay += work;
        Pass pass = new Pass(work, clockMs.getAsLong(), tenant, sender);
        share.entered(pass);
        return pass;
    }

    /** Waiters are told outside the lock. */
    private void advance() {
        decide().forEach(Runnable::run);
    }

    private synchronized List<Runnable> decide() {
        long nowMs = clockMs.getAsLong();
        limit.lookIfDue(nowMs);
        share.lookIfDue(nowMs);
        List<Runnable> news = new ArrayList<>();
        while (!waiting.isEmpty() && limit.admitsMoreThan(underWay)) {
            Waiter next = waiting.removeNext(share::admits);
            if (next == null) {
                break;
            }
            waitingBytes -= next.bytes;
            boolean small = share.isIdle(next.tenant) && !waiting.holds(next.tenant);
            Pass pass = admit(next.work, next.tenant, small ? Sender.SMALL : Sender.LARGE);
            news.add(() -> next.turn.complete(pass));
        }
        while (waitingBytes > mostWaitingBytes) {
            news.add(refuse(waiting.removeLast(), nowMs));
        }
        while (!waiting.isEmpty() && nowMs - waiting.oldest().sinceMs >= MOST_WAIT_MS) {
            news.add(refuse(waiting.removeOldest(), nowMs));
        }
        if (!waiting.isEmpty() && !lookIsSet) {
            lookIsSet = true;
            afterALook.execute(this::look);
        }
        return news;
    }

    private void look() {
        synchronized (this) {
            lookIsSet = false;
        }
        advance();
    }

    private Runnable refuse(Waiter waiter, long nowMs) {
        waitingBytes -= waiter.bytes;
        lastReturnMs = Math.min(
                nowMs + MOST_AWAY_MS, Math.max(nowMs, lastReturnMs) + 1 + waiter.bytes / RETURNING_BYTES_PER_MS);
        Refused refused = new Refused(Math.max(1, (lastReturnMs - nowMs) / 1000));
        return () -> waiter.turn.completeExceptionally(refused);
    }
}
