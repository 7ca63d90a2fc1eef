package dev.switchyard.system.http;

import static dev.switchyard.system.http.Caller.event;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator sees and does. */
abstract class OperationsCases {
    private final Caller operator = Caller.operator();

    @Test
    void aCommandsStatusSaysWhetherItWasRefusedOrWrong() {
        assertThat(operator.command(new Command.Retire("v1")).status()).isEqualTo(409);
        assertThat(operator.command(Command.RampSet.of("v1", 101, Command.By.BUCKETS))
                        .status())
                .isEqualTo(400);
        assertThat(operator.post("/v1/commands?revision=0", "application/json", "{\"command\":\"deploy\"}")
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aCommandThatDoesNotSayWhatItsSenderHasSeenIsRefusedUnlessItStopsARamp() {
        Caller.Reply step = operator.post(
                "/v1/commands", "application/json", "{\"command\":\"ramp_set\",\"version\":\"v9\",\"percent\":100}");

        assertThat(step.status()).isEqualTo(428);
        assertThat(step.body()).contains("?revision=");
        assertThat(operator.post("/v1/commands", "application/json", "{\"command\":\"rollback\",\"candidate\":\"v9\"}")
                        .status())
                .isEqualTo(409);
    }

    @Test
    void adjustedRowsNeedTheInvoicesPositionSinceTheirPartsCouldDisagree() {
        Caller.Reply reply = operator.get(
                "/v1/windows/2s/" + Caller.now().minusSeconds(600) + "/adjusted-rows?windows=1&tenant=acme");

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).contains("/v1/invoice-standing");
    }

    @Test
    void anAmendmentShowsInTheFeedAndInTheWindowsProvenance() {
        Instant time = Caller.now().minusSeconds(2);
        operator.send(event("feed", time, "1"));
        operator.totals("feed", time);
        long position =
                operator.get("/v1/changes?limit=10000").json().get("next").asLong();

        operator.send(event("feed", time, "2"));

        assertThat(operator.totals("feed", time)).containsExactly("calls 2 3");
        JsonNode window = operator.get("/v1/windows/2s/" + time).json();
        assertThat(window.get("amended_at"))
                .hasSize(window.get("version").asInt() - 1)
                .isNotEmpty();
        assertThat(window.at("/builds/v1")).hasSize(1);
        assertThat(operator.through(2)
                        .get("/v1/changes?after=" + position)
                        .json()
                        .findValuesAsText("start"))
                .contains(time.toString());
    }

    @Test
    void aTenantsDestinationIsAmongTheNodesAndItsBucketIsInTheTable() {
        List<String> nodes = new ArrayList<>();
        operator.get("/v1/status")
                .json()
                .get("nodes")
                .forEach(node -> nodes.add(node.get("host").asText() + ":" + node.get("port")));
        JsonNode one = operator.get("/v1/tenants/m%C3%BCller/destination").json();
        JsonNode all = operator.get("/v1/destinations").json();

        assertThat(one.get("bucket").asInt()).isEqualTo(Partitioner.bucket("müller"));
        assertThat(one.get("nodes")).isNotEmpty().allMatch(node -> nodes.contains(node.asText()));
        assertThat(all.get("group_of_bucket"))
                .hasSize(Partitioner.BUCKETS)
                .allMatch(group ->
                        nodes.contains(all.at("/groups/" + group + "/0").asText()));
    }

    @Test
    void aPositionThatThisClusterNeverGaveOutIsRefused() {
        for (String feed : List.of("/v1/changes", "/v1/adjustments")) {
            long next = operator.get(feed).json().get("next").asLong();

            assertThat(operator.get(feed + "?after=" + next).status()).isEqualTo(200);
            assertThat(operator.get(feed + "?after=" + (next + 1_000_000))
                            .json()
                            .path("detail")
                            .asText())
                    .as(feed)
                    .contains("another cluster");
            assertThat(operator.get(feed + "?after=1").status())
                    .as("where another cluster's %s had begun", feed)
                    .isEqualTo(409);
        }
    }

    @Test
    void refusalsShowInMetricsAndEveryExampleAlertHasItsMetrics() throws IOException {
        double late = sum("switchyard_events_total{verdict=\"too_late\"}");
        double invalid = sum("switchyard_events_total{verdict=\"invalid\"}");

        operator.send(event("metrics", Instant.EPOCH, "1"), event("metrics", Instant.EPOCH, "1"), "{}");

        assertThat(sum("switchyard_events_total{verdict=\"too_late\"}")).isEqualTo(late + 2);
        assertThat(sum("switchyard_events_total{verdict=\"invalid\"}")).isEqualTo(invalid + 1);
        TestCluster.await("a time to final is measured", () -> sum("switchyard_time_to_final_seconds_count") > 0);
        String metrics = operator.get("/metrics").body();
        Pattern.compile("switchyard_\\w+")
                .matcher(Files.readString(Path.of("../examples/prometheus/alerts.yml")))
                .results()
                .forEach(name -> assertThat(metrics).contains("\n" + name.group()));
    }

    @Test
    void theConsoleShowsARampAndRollsItBack() throws Exception {
        Path chromium = Script.program("chromium");
        Script.node();
        String tenant = "<img src=x onerror=alert(1)>";
        ScheduledExecutorService traffic = Executors.newSingleThreadScheduledExecutor();
        try {
            traffic.scheduleWithFixedDelay(
                    () -> operator.send(event(tenant, Instant.now(), "2.5")), 0, 300, TimeUnit.MILLISECONDS);
            operator.post(
                    "/v1/events?backfill=true", "application/json", event(tenant, "2020-01-01T00:00:00Z", "4321"));
            operator.command(new Command.Deploy("v2", null, Map.of("scale", "1000")));
            Command plan = new Command.RampStart(
                    "v2",
                    List.of(50.0, 100.0),
                    3600L,
                    Command.By.BUCKETS,
                    true,
                    0,
                    List.of(),
                    List.of(),
                    List.of(tenant));
            assertThat(operator.command(plan).status()).isEqualTo(200);

            Script.run(
                    Caller.CLUSTER, "console.js", chromium, operator.through(1).url(), tenant);
        } finally {
            traffic.shutdownNow();
            operator.command(new Command.Rollback());
            // The other checks expect v1's totals.
            TestCluster.await(
                    "v1 owns the window before last",
                    () -> !operator.get("/v1/windows/2s/" + Caller.now().minusSeconds(4) + "/owners")
                            .body()
                            .matches("(?s).*\"v[23]\".*"));
        }
        assertThat(operator.get("/v1/comparisons?version=v2").json().findValuesAsText("tenant"))
                .contains(tenant);
    }

    private double sum(String series) {
        return IntStream.range(0, 3)
                .mapToObj(node -> operator.through(node).get("/metrics").body())
                .flatMap(String::lines)
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }
}
