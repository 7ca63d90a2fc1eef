package dev.switchyard.server.http;

import dev.switchyard.transport.ByteBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One method and path of the API. Each also needs an entry in {@code openapi.json}.
 *
 * @param path with placeholders as in OpenAPI: {@code /v1/tenants/{tenant}/usage}
 * @param query the parameters that it takes; any other is refused, so that a typo cannot widen a read
 * @param maxBodyBytes for one request
 * @param bodies for all its requests together. Each route has its own, so ingest cannot crowd out a rollback.
 */
public record Route(
        String method,
        String path,
        Access access,
        List<String> query,
        int maxBodyBytes,
        BodyRoom bodies,
        Handler handler) {
    /** Nearly every request is for this one, so the port treats it apart. */
    public static final String EVENTS_PATH = "/v1/events";

    /** A body of events up to this size lies in memory that is used again once its handler has returned. */
    public static final int LENT_BODY_BYTES = 1024 * 1024;

    private static final int SMALL_BODY_BYTES = 1024 * 1024;

    /** Runs on a network thread, and must not block. */
    @FunctionalInterface
    public interface Handler {
        /** A {@link Problem}, thrown or in the future, is the reply. Any other failure of the future gives 503. */
        CompletableFuture<Response> handle(Request request);
    }

    /** The memory for requests that are arriving or unanswered. */
    public record BodyRoom(ByteBudget bytes, Runnable whenFull) {
        static BodyRoom of(long bytes) {
            return new BodyRoom(new ByteBudget(bytes), () -> {});
        }

        public void takeOrRefuse(long more) {
            if (!bytes.tryTake(more)) {
                whenFull.run();
                throw new Problem(429, "this node has too many requests in flight, and took nothing of this one");
            }
        }
    }

    public static Route get(String path, Access access, Handler handler) {
        return new Route("GET", path, access, List.of(), 0, BodyRoom.of(0), handler);
    }

    public static Route post(String path, Access access, Handler handler) {
        return new Route(
                "POST", path, access, List.of(), SMALL_BODY_BYTES, BodyRoom.of(16L * SMALL_BODY_BYTES), handler);
    }

    public Route withQuery(String... names) {
        return new Route(method, path, access, List.of(names), maxBodyBytes, bodies, handler);
    }

    public Route withHandler(Handler other) {
        return new Route(method, path, access, query, maxBodyBytes, bodies, other);
    }

    public Route withBody(int maxBytes, long maxInFlightBytes) {
        return withBody(maxBytes, BodyRoom.of(maxInFlightBytes));
    }

    public Route withBody(int maxBytes, BodyRoom room) {
        return new Route(method, path, access, query, maxBytes, room, handler);
    }
}
