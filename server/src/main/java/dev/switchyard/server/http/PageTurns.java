package dev.switchyard.server.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets a node make only a few pages of one list at a time, since each is fetched and spelled whole on the heap. */
public final class PageTurns {
    private static final int USUAL_TURNS = 3;

    private final ReadLimiter turns;

    public PageTurns() {
        this(USUAL_TURNS);
    }

    /** One token may hold two thirds of them. */
    PageTurns(int count) {
        turns = new ReadLimiter(
                new ReadLimiter.Limits(count, count * 2L / 3, 1024, Duration.ofSeconds(15)),
                reader -> new Problem(429, "this node has too many reads of this path waiting; ask again"),
                ForkJoinPool.commonPool());
    }

    /** @param page fetches and spells it, and does not wait for news */
    public CompletableFuture<Response> run(Request request, Supplier<CompletableFuture<Response>> page) {
        return turns.run(request.grant().name(), page);
    }

    /**
     * For a request that may give a {@code wait}, during which it holds no turn.
     *
     * @param news waits up to so long for the list to have an entry, and fetches no more than that one
     */
    public CompletableFuture<Response> afterNews(
            Request request,
            Function<Duration, CompletableFuture<?>> news,
            Supplier<CompletableFuture<Response>> page) {
        Duration wait = request.waitTime();
        return wait.isZero() ? run(request, page) : news.apply(wait).thenCompose(first -> run(request, page));
    }
}
