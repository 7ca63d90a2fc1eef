package dev.switchyard.chaos.disaster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sender that keeps every event, and so knows what each invoice must be. One thread uses it at a time. */
public final class Outbox {
    private static final int TENANTS = 40;
    private static final int BATCH = 2000;
    private static final String PATH = "/v1/events?backfill=true";
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Settings settings;
    private final Random random;
    private final List<Kept> events = new ArrayList<>();
    private int stored;

    private static final class Kept {
        final int id;
        final String tenant;
        final long timeS;
        final int value;
        /** Unless a verdict has said, it may not have been accepted at all. */
        long loggedS = Long.MAX_VALUE;

        Kept(int id, String tenant, long timeS, int value) {
            this.id = id;
            this.tenant = tenant;
            this.timeS = timeS;
            this.value = value;
        }

        Map<String, Object> json(long atS) {
            return Map.of(
                    "specversion",
                    "1.0",
                    "id",
                    "e" + id,
                    "source",
                    "outbox",
                    "subject",
                    tenant,
                    "type",
                    "calls",
                    "time",
                    Instant.ofEpochSecond(atS).toString(),
                    "data",
                    Map.of("value", value));
        }
    }

    /** By what a tenant's values are multiplied in a window. */
    public interface Prices {
        long of(String tenant, Window window);
    }

    public Outbox(Settings settings, long seed) {
        this.settings = settings;
        random = new Random(seed);
    }

    public static String tenant(int number) {
        return "tenant-" + number;
    }

    public int size() {
        return events.size();
    }

    /** How many got a stored ack. */
    public int stored() {
        return stored;
    }

    public void sendOne(ClusterApi api, String tenant, long timeS) {
        events.add(new Kept(events.size(), tenant, timeS, 1));
        backfill(api, events.subList(events.size() - 1, events.size()));
    }

    /**
     * Most are on time, and some early, late or too late. It throws if the cluster stays silent.
     *
     * @param storing where to ask for stored acks first; null for none
     */
    public void sendNew(ClusterApi api, @Nullable Endpoints storing, int count) {
        long nowS = Instant.now().getEpochSecond();
        for (int i = 0; i < count; i++) {
            long offS =
                    random.nextInt(4) > 0 ? 0 : random.nextLong(-3 * settings.latenessS(), settings.maxFutureS() - 1);
            events.add(new Kept(events.size(), tenant(random.nextInt(TENANTS)), nowS + offS, 1 + random.nextInt(1000)));
        }
        List<Kept> batch = events.subList(events.size() - count, events.size());
        backfill(api, storing == null ? batch : store(storing, batch));
    }

    /** Returns those that are not stored. A sender knows no log time of the others, only when it was answered. */
    private List<Kept> store(Endpoints endpoints, List<Kept> batch) {
        URI url = endpoints.urls().get(random.nextInt(endpoints.urls().size()));
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/v1/events"))
                .timeout(PATIENCE)
                .header("Authorization", "Bearer " + endpoints.token())
                .header("Content-Type", "application/json")
                .header("Prefer", "respond-async")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(batch.stream()
                                .map(event -> event.json(event.timeS))
                                .toList())
                        .copy()))
                .build();
        JsonNode results = HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(reply ->
                        Json.decode(Bytes.of(reply.body()), JsonNode.class).path("results"))
                .exceptionally(unanswered -> MissingNode.getInstance())
                .join();
        long answeredS = Instant.now().getEpochSecond();
        List<Kept> others = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            if (results.path(i).has("logged_by")) {
                batch.get(i).loggedS = answeredS;
                stored++;
            } else {
                others.add(batch.get(i));
            }
        }
        return others;
    }

    private static void backfill(ClusterApi api, List<Kept> batch) {
        if (batch.isEmpty()) {
            return;
        }
        JsonNode results = post(api, batch.stream().map(event -> event.json(event.timeS)));
        for (int i = 0; i < batch.size(); i++) {
            if (results.get(i).has("logged_at")) {
                batch.get(i).loggedS =
                        Instant.parse(results.get(i).get("logged_at").asText()).getEpochSecond();
            }
        }
    }

    /** Sends all that was not accepted before that time. */
    public int sendAgainFrom(Instant time, ClusterApi api) {
        List<Kept> again = events.stream()
                .filter(event -> event.loggedS >= time.getEpochSecond())
                .toList();
        sendAll(api, again, event -> event.timeS);
        return again.size();
    }

    /** Sends everything with a new time, and returns how many are not duplicates. */
    public long countForgotten(ClusterApi api) {
        return sendAll(api, events, event -> Instant.now().getEpochSecond()).stream()
                .filter(status -> !status.equals("duplicate"))
                .count();
    }

    private static List<String> sendAll(ClusterApi api, List<Kept> some, ToLongFunction<Kept> timeS) {
        List<String> statuses = new ArrayList<>();
        for (int from = 0; from < some.size(); from += BATCH) {
            Stream<Kept> batch = some.subList(from, Math.min(some.size(), from + BATCH)).stream();
            statuses.addAll(post(api.withPatience(PATIENCE), batch.map(event -> event.json(timeS.applyAsLong(event))))
                    .findValuesAsText("status"));
        }
        return statuses;
    }

    /** Until each has a verdict, for as long as a node answers. */
    private static JsonNode post(ClusterApi api, Stream<Map<String, Object>> batch) {
        List<Map<String, Object>> body = batch.toList();
        for (long untilNs = System.nanoTime() + PATIENCE.toNanos(); ; LockSupport.parkNanos(100_000_000)) {
            try {
                return api.post(PATH, body, JsonNode.class).get("results");
            } catch (ApiException e) {
                if (e.status() == 0 || !e.isTransient() || System.nanoTime() - untilNs > 0) {
                    throw e;
                }
            }
        }
    }

    /** The large windows from the first event to the last. */
    public Window span() {
        LongSummaryStatistics timesS =
                events.stream().mapToLong(event -> event.timeS).summaryStatistics();
        long fromS = Window.containing(settings.largestS(), timesS.getMin()).startS();
        return new Window(
                Window.containing(settings.largestS(), timesS.getMax()).endS() - fromS, fromS);
    }

    /** Of each tenant over the whole {@link #span}, which must be sealed, and in each size of window. */
    public List<String> wrongInvoices(ClusterApi api, Prices prices) {
        List<String> wrong = new ArrayList<>();
        Window span = span();
        events.stream().collect(Collectors.groupingBy(event -> event.tenant)).forEach((tenant, own) -> {
            for (long sizeS : settings.windowsS()) {
                String right = own.size() + " events for "
                        + own.stream()
                                .mapToLong(
                                        event -> event.value * prices.of(tenant, Window.containing(sizeS, event.timeS)))
                                .sum();
                String billed = Stream.ofNullable(api.withPatience(PATIENCE)
                                .usage(
                                        tenant,
                                        sizeS,
                                        Instant.ofEpochSecond(span.startS()),
                                        Instant.ofEpochSecond(span.endS()))
                                .adjustedTotals())
                        .flatMap(List::stream)
                        .map(total ->
                                total.count() + " events for " + total.sum().toPlainString())
                        .collect(Collectors.joining(", "));
                if (!billed.equals(right)) {
                    wrong.add("%s, in %s windows, is billed %s, not %s"
                            .formatted(tenant, Durations.format(sizeS), billed, right));
                }
            }
        });
        return wrong;
    }
}
