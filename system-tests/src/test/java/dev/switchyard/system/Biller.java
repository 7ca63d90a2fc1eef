package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.Usage;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Backfills and reads adjustments, as someone who writes invoices does. */
record Biller(TestCluster cluster) {
    /** Windows of 2s and 10s, lateness 3s, and a ledger of two shards. */
    static final Settings SHARDED = new Settings(List.of(2L, 10L), 3, 1, 1, 4, 2, 1, 2);

    HttpUser user() {
        return new HttpUser(cluster.api());
    }

    static Map<String, Object> event(String tenant, Instant time, int value) {
        return HttpUser.event(tenant, "calls", time, Map.of("value", value));
    }

    List<String> backfill(List<?> events) {
        return user().send("/v1/events?backfill=true", events);
    }

    /** Reads them a few at a time. A null tenant means all. */
    List<Adjustments.Adjustment> adjustments(String tenant) {
        List<Adjustments.Adjustment> all = new ArrayList<>();
        for (long after = 0; ; ) {
            Adjustments page = cluster.api().adjustments(after, tenant, tenant == null ? 5000 : 3, Duration.ZERO);
            if (page.adjustments().isEmpty()) {
                return all;
            }
            all.addAll(page.adjustments());
            after = page.next();
        }
    }

    /** Each as "window count sum reason version", once there are so many. */
    List<String> awaitAdjustments(String tenant, int count) {
        TestCluster.await(
                tenant + " has " + count + " adjustments",
                () -> adjustments(tenant).size() >= count);
        return adjustments(tenant).stream()
                .map(each -> "%s %d %s %s %s"
                        .formatted(each.window(), each.count(), each.sum(), each.reason(), each.version()))
                .toList();
    }

    /** A large window's "totals / adjusted totals", which must be the same over its small windows. */
    String invoice(String tenant, Window large) {
        List<String> bySize = Stream.of(10L, 2L)
                .map(sizeS -> cluster.api().usage(tenant, sizeS, start(large), end(large)))
                .map(usage -> shown(usage.totals()) + " / " + shown(usage.adjustedTotals()))
                .toList();
        assertThat(bySize.get(1)).as("over the small windows").isEqualTo(bySize.get(0));
        return bySize.get(0);
    }

    private static String shown(List<Usage.MeterTotal> totals) {
        return totals.stream()
                .map(total -> total.meter() + " " + total.count() + " " + total.value())
                .collect(Collectors.joining(", "));
    }

    /** Waits for the first large window that starts at this time or later to open. */
    Window awaitLarge(Instant from) {
        Window large = Window.containing(10, from.getEpochSecond() + 9);
        user().awaitLogTime(start(large));
        return large;
    }

    Window rampAndAwaitLarge(String version) {
        return awaitLarge(Instant.parse(
                cluster.done("ramp", "set", version, 100).get("effective_from").asText()));
    }

    static Instant start(Window window) {
        return Instant.ofEpochSecond(window.startS());
    }

    static Instant end(Window window) {
        return Instant.ofEpochSecond(window.endS());
    }
}
