package dev.switchyard.server.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares turns or bytes among readers, who are told apart by their tokens. None can take all, so none can shut out the rest. */
public final class ReadLimiter {
    /**
     * @param each what one reader may hold. A larger claim counts as this much.
     * @param queue how many of one reader's claims may wait
     */
    public record Limits(long total, long each, int queue, Duration patience) {}

    private record Waiter(long amount, CompletableFuture<Runnable> granted) {}

    private final Limits limits;
    private final Function<String, Problem> refusal;
    private final Executor starter;
    private final Map<String, Long> held = new HashMap<>();
    private final Map<String, Queue<Waiter>> waiting = new LinkedHashMap<>();
    private long taken;

    /** @param starter wakes those who waited, since a chain of them would overflow one stack */
    public ReadLimiter(Limits limits, Function<String, Problem> refusal, Executor starter) {
        this.limits = limits;
        this.refusal = refusal;
        this.starter = starter;
    }

    public synchronized long taken() {
        return taken;
    }

    /** Runs a task in a turn. */
    public <T> CompletableFuture<T> run(String reader, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Runnable> turn = take(reader, 1);
        return turn.thenCompose(release -> task.get())
                .whenComplete((result, failure) -> turn.thenAccept(Runnable::run));
    }

    /** Returns what gives it back, or null if it is not free now. */
    public synchronized @Nullable Runnable tryTake(String reader, long wanted) {
        long amount = Math.min(wanted, limits.each);
        return fits(reader, amount) ? grant(reader, amount) : null;
    }

    public Problem refusal(String reader) {
        return refusal.apply(reader);
    }

    /** The future gives what gives it back, or fails with the refusal. */
    public synchronized CompletableFuture<Runnable> take(String reader, long wanted) {
        Runnable release = waiting.containsKey(reader) ? null : tryTake(reader, wanted);
        if (release != null) {
            return CompletableFuture.completedFuture(release);
        }
        Queue<Waiter> queue = waiting.computeIfAbsent(reader, first -> new ArrayDeque<>());
        if (queue.size() == limits.queue) {
            return CompletableFuture.failedFuture(refusal(reader));
        }
        Waiter waiter = new Waiter(Math.min(wanted, limits.each), new CompletableFuture<>());
        queue.add(waiter);
        CompletableFuture.delayedExecutor(limits.patience.toMillis(), TimeUnit.MILLISECONDS, starter)
                .execute(() -> giveUp(reader, waiter));
        return waiter.granted;
    }

    private void giveUp(String reader, Waiter waiter) {
        boolean waited;
        synchronized (this) {
            Queue<Waiter> queue = waiter.granted.isDone() ? null : waiting.get(reader);
            waited = queue != null && queue.remove(waiter);
            wake();
        }
        if (waited) {
            waiter.granted.completeExceptionally(refusal(reader));
        }
    }

    private boolean fits(String reader, long amount) {
        return taken + amount <= limits.total && held.getOrDefault(reader, 0L) + amount <= limits.each;
    }

    private Runnable grant(String reader, long amount) {
        taken += amount;
        held.merge(reader, amount, Long::sum);
        return () -> give(reader, amount);
    }

    private synchronized void give(String reader, long amount) {
        taken -= amount;
        held.computeIfPresent(reader, (name, bytes) -> bytes == amount ? null : bytes - amount);
        wake();
    }

    /** A reader that is served goes to the back. */
    private void wake() {
        List<String> readers = new ArrayList<>(waiting.keySet());
        for (int i = 0; i < readers.size(); i++) {
            String reader = readers.get(i);
            Queue<Waiter> queue = waiting.getOrDefault(reader, new ArrayDeque<>());
            Waiter first = queue.peek();
            if (first == null) {
                waiting.remove(reader);
            } else if (fits(reader, first.amount)) {
                queue.remove();
                Runnable release = grant(reader, first.amount);
                starter.execute(() -> first.granted.complete(release));
                waiting.remove(reader);
                waiting.put(reader, queue);
                readers.add(reader);
            }
        }
    }
}
