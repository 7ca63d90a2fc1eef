package dev.switchyard.client;

import dev.switchyard.routing.Router;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Router} with a memory budget in front of it, and a thread of its own for the user's callbacks. */
final class RoutingClient implements SwitchyardClient {
    /** What a result and its bookkeeping take, beside the events themselves. */
    private static final int BYTES_PER_EVENT = 13;

    private static final int BYTES_PER_SEND = 512;

    private final Router router;
    private final MemoryBudget budget;
    private final Runnable disconnect;
    private final Set<CompletableFuture<?>> pending = ConcurrentHashMap.newKeySet();
    private final ExecutorService callbacks;
    private final long giveUpAfterNanos;
    private volatile @Nullable Thread callbackThread;
    /** Only callbacks may still send. */
    private volatile boolean closing;
    /** What they send is unknown at once. */
    private volatile boolean givenUp;
    /** Whether the running callback is of such a send. It may not send, or one that resends would never end. */
    private volatile boolean inLastCallback;

    private boolean disconnected;

    RoutingClient(Router router, MemoryBudget budget, Duration giveUpAfter, Runnable disconnect) {
        giveUpAfterNanos = TimeUnit.NANOSECONDS.convert(giveUpAfter);
        this.router = router;
        this.disconnect = disconnect;
        this.budget = budget;
        ThreadFactory threads = new DefaultThreadFactory("switchyard-results", true);
        // The thread ends by itself when idle, so that a result that comes during close still finds one.
        callbacks = new ThreadPoolExecutor(0, 1, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
            Thread thread = threads.newThread(task);
            callbackThread = thread;
            return thread;
        });
    }

    @Override
    public CompletableFuture<SendResult> send(UsageEvent event) throws InterruptedException {
        return send(new EventBatch().add(event), result -> result.get(0));
    }

    @Override
    public CompletableFuture<BatchResult> send(EventBatch batch) throws InterruptedException {
        return send(batch, result -> result);
    }

    @SuppressWarnings("CollectionUndefinedEquality") // A future equals only itself, which is what is wanted.
    private <T> CompletableFuture<T> send(EventBatch batch, Function<BatchResult, T> view) throws InterruptedException {
        boolean last = givenUp;
        if (inCallback() ? inLastCallback : closing) {
            throw new IllegalStateException("the client is closed");
        }
        long bytes = BYTES_PER_SEND + batch.sizeInBytes() + (long) BYTES_PER_EVENT * batch.size();
        // A callback that waited for memory would hold up the very results that free it.
        int taken = inCallback() ? 0 : budget.acquire(bytes);
        CompletableFuture<T> result = new CompletableFuture<>();
        CompletableFuture<Void> reported = router.submit(batch.encoded(), batch.size(), batch.problems())
                .thenAcceptAsync(
                        verdicts -> {
                            budget.release(taken);
                            inLastCallback = last;
                            result.complete(view.apply(verdicts));
                        },
                        callbacks);
        pending.add(reported);
        reported.thenRun(() -> pending.remove(reported));
        return result;
    }

    @Override
    public void flush() throws InterruptedException {
        requireOutsideCallback();
        await(Long.MAX_VALUE);
    }

    @Override
    public void close() {
        closeWithin(Long.MAX_VALUE);
    }

    @Override
    public void close(Duration patience) {
        closeWithin(Math.max(0, TimeUnit.NANOSECONDS.convert(patience)));
    }

    /** Any number of threads may close at once. Each waits for the results, and the least patient ends the wait. */
    private void closeWithin(long patienceNanos) {
        requireOutsideCallback();
        closing = true;
        try {
            long beganNs = System.nanoTime();
            await(patienceNanos);
            awaitCallbacksSends(Math.min(giveUpAfterNanos, patienceNanos - (System.nanoTime() - beganNs)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        givenUp = true;
        router.close();
        while (!pending.isEmpty()) {
            allPending().join();
        }
        disconnectOnce();
    }

    /** They share one limit, since a callback may send again whenever its event is unknown. */
    private void awaitCallbacksSends(long patienceNanos) throws InterruptedException {
        long beganNs = System.nanoTime();
        for (long left = patienceNanos; left > 0 && !pending.isEmpty(); ) {
            await(left);
            left = patienceNanos - (System.nanoTime() - beganNs);
        }
    }

    private synchronized void disconnectOnce() {
        if (!disconnected) {
            disconnected = true;
            disconnect.run();
        }
    }

    private void await(long patienceNanos) throws InterruptedException {
        CountDownLatch done = new CountDownLatch(1);
        allPending().thenRun(done::countDown);
        boolean unused = done.await(patienceNanos, TimeUnit.NANOSECONDS);
    }

    private CompletableFuture<Void> allPending() {
        return CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new));
    }

    private boolean inCallback() {
        return Thread.currentThread().equals(callbackThread);
    }

    private void requireOutsideCallback() {
        if (inCallback()) {
            throw new IllegalStateException("a callback cannot flush or close the client: it would wait for itself");
        }
    }
}
