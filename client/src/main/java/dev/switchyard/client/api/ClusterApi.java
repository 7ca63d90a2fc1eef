package dev.switchyard.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's HTTP API, for reads and commands. Any thread may call it. Calls block, move on to another node when one
 * fails, and throw {@link ApiException} if none answers in time or the answer is an error.
 */
public final class ClusterApi {
    private static final String JSON = "application/json";
    private static final byte[] NO_BODY = {};
    private static final ObjectReader ROWS = Json.MAPPER.readerFor(Row.class);

    private static final Duration STALL_LIMIT = Duration.ofMinutes(1);

    private final HttpCalls calls;
    private final Duration patience;
    private final Duration timeout;

    public ClusterApi(Endpoints endpoints) {
        this(endpoints, Duration.ofSeconds(2));
    }

    /** @param connectTimeout for a new connection to one node, its TLS handshake included */
    public ClusterApi(Endpoints endpoints, Duration connectTimeout) {
        this(new HttpCalls(endpoints, connectTimeout, STALL_LIMIT), Duration.ofSeconds(10), Duration.ofSeconds(10));
    }

    private ClusterApi(HttpCalls calls, Duration patience, Duration timeout) {
        this.calls = calls;
        this.patience = patience;
        this.timeout = timeout;
    }

    /** How long a call keeps trying. With zero, it tries each node once. */
    public ClusterApi withPatience(Duration newPatience) {
        return new ClusterApi(calls, newPatience, timeout);
    }

    /** How long one node may take to answer, beyond any wait that the call asks for. */
    public ClusterApi withTimeout(Duration newTimeout) {
        return new ClusterApi(calls, patience, newTimeout);
    }

    /**
     * The listener hears a sentence for each key of a level that a read finds with several events at one time, on the thread of
     * that read. It may hear one more than once.
     */
    public ClusterApi onAmbiguousKey(Consumer<String> listener) {
        HttpCalls listening = new HttpCalls(
                calls,
                headers -> headers.allValues(AmbiguousKeysHeader.NAME).stream()
                        .flatMap(AmbiguousKeysHeader::read)
                        .forEach(listener));
        return new ClusterApi(listening, patience, timeout);
    }

    /** Makes any text safe as one path segment or query value. */
    public static String escape(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
    }

    public static String path(Window window) {
        return "/v1/windows/" + window;
    }

    /** The path starts with a slash, and may have a query. */
    public <T> T get(String path, Class<T> type) {
        return read(path, Duration.ZERO, body -> Json.MAPPER.readValue(body, type));
    }

    /** Posts a value as JSON. It is never repeated once a node may have acted on it. */
    public <T> T post(String path, Object value, Class<T> type) {
        return send("POST", path, JSON, Json.encode(value).copy(), type);
    }

    /** Runs a command that gives way to any about the same thing that is done after this call has begun. */
    public <T> T command(Object command, Class<T> type) {
        return command(command, false, type);
    }

    /** @param allowUnseen whether a ramp may name tenants that have no usage */
    public <T> T command(Object command, boolean allowUnseen, Class<T> type) {
        long revision =
                get("/v1/status?partial=true", JsonNode.class).path("revision").asLong();
        return post("/v1/commands?revision=" + revision + (allowUnseen ? "&allow_unseen=true" : ""), command, type);
    }

    /** Like {@link #post}, with any method and body. */
    public <T> T send(String method, String path, String contentType, byte[] body, Class<T> type) {
        HttpCalls.Call call = new HttpCalls.Call(method, path, contentType, body, false, timeout, false);
        return calls.send(call, patience, reply -> Json.MAPPER.readValue(reply, type));
    }

    public byte[] getBytes(String path) {
        return readLarge(path, Duration.ZERO, InputStream::readAllBytes);
    }

    /** Saves a reply of any size, in place of what the file holds. */
    public void download(String path, Path file) {
        readLarge(path, Duration.ZERO, body -> {
            try (OutputStream out = Files.newOutputStream(file)) {
                return body.transferTo(out);
            }
        });
    }

    /** Posts bytes that do no harm if they arrive twice, so it goes on to the next node whatever the failure. */
    public <T> T postRepeatable(String path, byte[] body, Class<T> type) {
        HttpCalls.Call call = new HttpCalls.Call("POST", path, "application/octet-stream", body, true, timeout, false);
        return calls.send(call, patience, reply -> Json.MAPPER.readValue(reply, type));
    }

    public Status status() {
        return get("/v1/status", Status.class);
    }

    public Owners owners(Window window) {
        return get(path(window) + "/owners", Owners.class);
    }

    /** The windows of one size that start in {@code [from, to)}. */
    public Usage usage(String tenant, long sizeS, Instant from, Instant to) {
        return usage(tenant, sizeS, from, to, false);
    }

    /** @param incomplete whether to take windows that may have lost events before a restore */
    public Usage usage(String tenant, long sizeS, Instant from, Instant to, boolean incomplete) {
        return readLarge(
                usageQuery(tenant, sizeS, from, to, incomplete),
                Duration.ZERO,
                body -> Json.MAPPER.readValue(body, Usage.class));
    }

    /** The windows of {@link #usage} without their totals, which it never holds. */
    public List<Usage.Part> usageStates(String tenant, long sizeS, Instant from, Instant to, boolean incomplete) {
        return readLarge(usageQuery(tenant, sizeS, from, to, incomplete), Duration.ZERO, UsageParts::states);
    }

    /** The first windows of {@link #usage}. It stops early after the one that brings them to {@code enoughRows}. */
    public List<Usage.Part> firstUsageWindows(
            String tenant, long sizeS, Instant from, Instant to, boolean incomplete, long enoughRows) {
        return readLarge(
                usageQuery(tenant, sizeS, from, to, incomplete),
                Duration.ZERO,
                body -> UsageParts.first(body, enoughRows));
    }

    /** For a reader that makes sure by itself that the position is this cluster's. */
    public Changes changes(long afterPosition, int limit, Duration wait) {
        return changes(String.valueOf(afterPosition), limit, wait);
    }

    /**
     * Waits up to {@code wait} if there are no more changes. Another cluster's cursor is refused with status 409.
     *
     * @param afterCursor {@code "0"} for the first page
     */
    public Changes changes(String afterCursor, int limit, Duration wait) {
        String query = "?after=" + escape(afterCursor) + "&limit=" + limit + "&wait=" + wait.toMillis() + "ms";
        return read("/v1/changes" + query, wait, body -> Json.MAPPER.readValue(body, Changes.class));
    }

    /** How many logs hold backfilled events that are not adjustments yet, after waiting a moment for them. */
    public int logsBehindWithBackfills() {
        return logsBehindWithBackfills(null);
    }

    /** Likewise for those that may be one tenant's. A null tenant means all. */
    public int logsBehindWithBackfills(@Nullable String tenant) {
        return get("/v1/adjustments/backlog" + (tenant == null ? "" : "?tenant=" + escape(tenant)), JsonNode.class)
                .required("logs_behind")
                .asInt();
    }

    /** For a reader that makes sure by itself that the position is this cluster's. */
    public Adjustments adjustments(long afterPosition, @Nullable String tenant, int limit, Duration wait) {
        return adjustments(String.valueOf(afterPosition), tenant, limit, wait);
    }

    /** As {@link #changes(String, int, Duration)}. A null tenant means all. */
    public Adjustments adjustments(String afterCursor, @Nullable String tenant, int limit, Duration wait) {
        String query = "?after=" + escape(afterCursor) + "&limit=" + limit + "&wait=" + wait.toMillis() + "ms"
                + (tenant == null ? "" : "&tenant=" + escape(tenant));
        return read("/v1/adjustments" + query, wait, body -> Json.MAPPER.readValue(body, Adjustments.class));
    }

    /** Waits up to {@code wait} for a pending window to turn final. A null tenant means all. */
    public WindowTotals window(Window window, @Nullable String tenant, Duration wait) {
        Map<String, String> filter = tenant == null ? Map.of() : Map.of("tenant", tenant);
        return read(windowQuery(window, filter, wait), wait, body -> {
            List<Row> rows = new ArrayList<>();
            return new WindowTotals(parseWindow(body, rows::add), rows);
        });
    }

    /**
     * Reads a window of any size without holding its rows.
     *
     * @param filter query parameters that narrow the rows
     * @param sinks asked for a fresh sink at each attempt: if a node fails part way, discard what the last one got
     */
    public WindowState streamWindow(
            Window window, Map<String, String> filter, Duration wait, Supplier<Consumer<Row>> sinks) {
        return readLarge(windowQuery(window, filter, wait), wait, body -> parseWindow(body, sinks.get()));
    }

    private static String usageQuery(String tenant, long sizeS, Instant from, Instant to, boolean incomplete) {
        return "/v1/tenants/" + escape(tenant) + "/usage?window=" + Durations.format(sizeS) + "&from=" + from + "&to="
                + to + (incomplete ? "&incomplete=true" : "");
    }

    private static String windowQuery(Window window, Map<String, String> filter, Duration wait) {
        StringBuilder query = new StringBuilder(path(window) + "?wait=" + wait.toMillis() + "ms");
        filter.forEach(
                (name, value) -> query.append('&').append(name).append('=').append(escape(value)));
        return query.toString();
    }

    private <T> T read(String path, Duration wait, HttpCalls.BodyReader<T> reader) {
        return calls.send(
                new HttpCalls.Call("GET", path, JSON, NO_BODY, true, timeout.plus(wait), false), patience, reader);
    }

    private <T> T readLarge(String path, Duration wait, HttpCalls.BodyReader<T> reader) {
        return calls.send(
                new HttpCalls.Call("GET", path, JSON, NO_BODY, true, timeout.plus(wait), true), patience, reader);
    }

    private static WindowState parseWindow(InputStream body, Consumer<Row> rows) throws IOException {
        ObjectNode state = Json.MAPPER.createObjectNode();
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("totals")) {
                    while (parser.nextToken() == JsonToken.START_OBJECT) {
                        rows.accept(ROWS.readValue(parser));
                    }
                } else {
                    state.set(field, parser.readValueAsTree());
                }
            }
        }
        if (!state.has("status")) {
            throw new IOException("the reply is not a window");
        }
        return Json.MAPPER.treeToValue(state, WindowState.class);
    }
}
