package dev.switchyard.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;

/** Sends a request to one node after another, starting with the one that last answered. */
final class HttpCalls {
    /** For a node that stays alive, and still never begins a large reply. */
    private static final Duration LARGE_REPLY_WAIT = Duration.ofHours(1);

    private static final long PAUSE_BETWEEN_ROUNDS_MS = 100;
    private static final int MAX_PROBLEM_BYTES = 64 * 1024;

    private final Endpoints endpoints;
    private final HttpClient http;
    private final Duration stallLimit;
    private final AtomicInteger preferred;
    private final Consumer<HttpHeaders> onSuccess;

    @FunctionalInterface
    interface BodyReader<T> {
        T read(InputStream body) throws IOException;
    }

    /**
     * @param repeatable whether it may be sent again after a node may have seen it
     * @param timeout for one node to begin its reply
     * @param large whether it may take longer, for as long as the node shows that it is alive. A node sorts a large
     *     reply before it begins to send it.
     */
    record Call(
            String method,
            String path,
            String contentType,
            byte[] body,
            boolean repeatable,
            Duration timeout,
            boolean large) {}

    /** @param stallLimit for a pause within a reply */
    HttpCalls(Endpoints endpoints, Duration connectTimeout, Duration stallLimit) {
        for (URI url : endpoints.urls()) {
            if (endpoints.caFile() != null && !"https".equalsIgnoreCase(url.getScheme())) {
                throw new IllegalArgumentException(
                        "a CA file is given, but " + url + " would get the token in clear; use https://");
            }
        }
        this.stallLimit = stallLimit;
        this.endpoints = endpoints;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(connectTimeout)
                .sslContext(endpoints.sslContext())
                .build();
        preferred = new AtomicInteger();
        onSuccess = headers -> {};
    }

    /** The same connections, with a listener for the headers of each reply that is no error. */
    HttpCalls(HttpCalls shared, Consumer<HttpHeaders> onSuccess) {
        endpoints = shared.endpoints;
        http = shared.http;
        stallLimit = shared.stallLimit;
        preferred = shared.preferred;
        this.onSuccess = onSuccess;
    }

    /** Tries every node at least once, and goes on until the patience is used up. */
    <T> T send(Call call, Duration patience, BodyReader<T> reader) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        int nodes = endpoints.urls().size();
        int node = preferred.get();
        boolean mayHaveActed = false;
        try {
            for (int attempt = 1; ; attempt++, node = (node + 1) % nodes) {
                try {
                    return sendTo(endpoints.urls().get(node), call, reader);
                } catch (ApiException e) {
                    mayHaveActed |= e.outcomeUnknown() && !call.method().equals("GET");
                    if (!e.isTransient()) {
                        // Any other refusal is a judgement of the request itself, which the earlier attempt met too.
                        throw mayHaveActed && e.status() == HttpURLConnection.HTTP_UNAUTHORIZED
                                ? e.withUnknownOutcome()
                                : e;
                    }
                    preferred.compareAndSet(node, (node + 1) % nodes);
                    boolean outOfTime = attempt >= nodes && System.nanoTime() - deadlineNs >= 0;
                    if (outOfTime || (e.outcomeUnknown() && !call.repeatable())) {
                        throw mayHaveActed ? e.withUnknownOutcome() : e;
                    }
                }
                if (attempt % nodes == 0) {
                    Thread.sleep(PAUSE_BETWEEN_ROUNDS_MS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ApiException(0, true, "interrupted");
        }
    }

    private <T> T sendTo(URI url, Call call, BodyReader<T> reader) throws InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(below(url, call.path()))
                .timeout(call.large() ? call.timeout().plus(LARGE_REPLY_WAIT) : call.timeout())
                .header("User-Agent", "switchyard/" + Release.THIS.number())
                .header("Authorization", "Bearer " + endpoints.token());
        if (!call.method().equals("GET")) {
            request.header("Content-Type", call.contentType())
                    .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()));
        }
        try {
            HttpResponse<InputStream> reply = call.large()
                    ? sendWhileAlive(url, request.build(), call.timeout())
                    : http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream body = new StallGuard(reply.body(), stallLimit)) {
                if (reply.statusCode() / 100 != 2) {
                    throw problem(reply.statusCode(), body.readNBytes(MAX_PROBLEM_BYTES));
                }
                onSuccess.accept(reply.headers());
                return reader.read(body);
            }
        } catch (ConnectException | HttpConnectTimeoutException e) {
            throw new ApiException(0, false, "cannot connect to " + url);
        } catch (SSLHandshakeException e) {
            throw new ApiException(0, false, "no TLS session with " + url + ": " + e.getMessage());
        } catch (IOException e) {
            throw new ApiException(0, true, "no answer from " + url + ": " + e.getMessage());
        }
    }

    /** A proxy may serve several clusters under one host, and tell them apart by the start of the path. */
    private static URI below(URI url, String path) {
        return url.resolve(url.getRawPath().replaceFirst("/+$", "") + path);
    }

    /** A node that is frozen from the start is left after {@code timeout}, as with any other call. */
    private HttpResponse<InputStream> sendWhileAlive(URI url, HttpRequest request, Duration timeout)
            throws IOException, InterruptedException {
        Duration half = timeout.dividedBy(2);
        HttpRequest probe =
                HttpRequest.newBuilder(below(url, "/healthz")).timeout(half).build();
        CompletableFuture<HttpResponse<InputStream>> reply =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream());
        try {
            while (true) {
                try {
                    return reply.get(half.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    if (!isAlive(probe) && !reply.isDone()) {
                        throw new HttpTimeoutException("request timed out");
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } finally {
            if (!reply.isDone()) {
                reply.cancel(true);
            }
        }
    }

    /** Any answer will do, since a proxy may not pass this path on. */
    private boolean isAlive(HttpRequest probe) throws InterruptedException {
        try {
            http.send(probe, HttpResponse.BodyHandlers.discarding());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ApiException problem(int status, byte[] body) {
        String message = "HTTP status " + status;
        try {
            JsonNode problem = Json.MAPPER.readTree(body);
            message = problem.path("detail").asText(problem.path("title").asText(message));
        } catch (IOException e) {
            message += ", with a reply that is not from a Switchyard node";
        }
        return new ApiException(status, status >= 500, message);
    }
}
