package dev.switchyard.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.load.send.TimedGets;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The machines behind a load's URLs: their names, their zones, and what they spend their time on. */
public final class Fleet {
    private static final Pattern CPU =
            Pattern.compile("^switchyard_machine_cpu_seconds_total\\{use=\"(\\w+)\"} (\\S+)$", Pattern.MULTILINE);
    /** Each scrape asks control for the status, so they must not come all at once. */
    private static final int SCRAPES_AT_ONCE = 4;

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Endpoints endpoints;
    private final Map<String, JsonNode> byAuthority = new HashMap<>();

    /** Seconds of the cores since each machine began, by node and by use. */
    public record Reading(Map<String, Map<String, Double>> seconds) {
        /** By node and by use, in percent. It leaves out a node that missed either reading, or restarted between them. */
        public Map<String, Map<String, Double>> sharesSince(Reading earlier) {
            Map<String, Map<String, Double>> shares = new TreeMap<>();
            seconds.forEach((node, now) -> {
                Map<String, Double> spent = new TreeMap<>();
                earlier.seconds
                        .getOrDefault(node, Map.of())
                        .forEach((use, before) -> spent.put(use, now.getOrDefault(use, 0.0) - before));
                double all = spent.values().stream().reduce(0.0, Double::sum);
                if (all > 0 && Collections.min(spent.values()) >= 0) {
                    spent.replaceAll((use, part) -> PhaseTally.tenths(100 * part / all));
                    shares.put(node, spent);
                }
            });
            return shares;
        }
    }

    public Fleet(Endpoints endpoints) {
        this.endpoints = endpoints;
        for (JsonNode node :
                new ClusterApi(endpoints).get("/v1/status", JsonNode.class).path("nodes")) {
            byAuthority.put(node.path("host").asText() + ":" + node.path("port").asInt(), node);
        }
    }

    /** Of the URLs, by their places. */
    public IntPredicate inZone(String zone) {
        IntPredicate within = url -> field(url, "zone", "").equals(zone);
        List<URI> urls = endpoints.urls();
        if (urls.stream().noneMatch(url -> within.test(urls.indexOf(url)))) {
            throw new IllegalArgumentException(
                    "no URL is that of a node in the zone '" + zone + "'; give the hosts as `status` names them");
        }
        return within;
    }

    /** Scrapes every URL's metrics. */
    public Reading read() throws InterruptedException {
        Map<String, Map<String, Double>> seconds = new ConcurrentHashMap<>();
        Semaphore turns = new Semaphore(SCRAPES_AT_ONCE);
        try (TimedGets gets = new TimedGets(endpoints, PATIENCE)) {
            for (int url = 0; url < endpoints.urls().size(); url++) {
                String name = field(url, "name", endpoints.urls().get(url).getAuthority());
                turns.acquire();
                gets.get(url, "/metrics")
                        .thenAccept(reply ->
                                seconds.put(name, uses(new String(reply.body().copy(), UTF_8))))
                        .whenComplete((read, missing) -> turns.release());
            }
            turns.acquire(SCRAPES_AT_ONCE);
        }
        return new Reading(seconds);
    }

    private static Map<String, Double> uses(String metrics) {
        Map<String, Double> uses = new HashMap<>();
        for (Matcher line = CPU.matcher(metrics); line.find(); ) {
            uses.put(line.group(1), Double.parseDouble(line.group(2)));
        }
        return uses;
    }

    private String field(int url, String name, String otherwise) {
        JsonNode node = byAuthority.get(endpoints.urls().get(url).getAuthority());
        return node == null ? otherwise : node.path(name).asText(otherwise);
    }
}
