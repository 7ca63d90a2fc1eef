package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.Phases;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.load.send.Choosing;
import dev.switchyard.protocol.Json;
import dev.switchyard.system.TestCluster;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What a sender and an operator see of a node that stutters. */
@Tag("long")
class SickMachineTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void requestsThatAreSentToTwoNodesCountOnce() throws Exception {
        try (Load load = start("hedged")) {
            Stopwatch watch = load.startStopwatch();
            stutterUntil("requests are hedged", () -> {
                Phases phases = watch.phases();
                return phases != null && phases.hedged() >= 20;
            });
            load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
        }
    }

    @Test
    void everyPanelOfTheDashboardHasData(@TempDir Path dir) throws Exception {
        Prometheus prometheus = Prometheus.start(CHILDREN, dir, CLUSTER.endpoints());
        JsonNode dashboard = Json.MAPPER.readTree(new File("../examples/grafana/acks.json"));
        try (Load load = start("shown")) {
            for (String written : dashboard.findValuesAsText("expr")) {
                String query = written.replace("$job", "metering").replace("$__rate_interval", "1m");
                stutterUntil(
                        query + " has a number",
                        () -> prometheus.query(query).findValues("value").stream()
                                .anyMatch(sample -> !sample.get(1).asText().equals("NaN")));
            }
            assertThat(load.report().violations()).isZero();
        }
    }

    @Test
    void loadSaysWhereTheTimeWent() {
        JsonNode spent = CLUSTER.done("load", "--via=http", "--rate=2000", "--tenants=50", "--for=4s", "--every=1s")
                .get("time_spent");

        assertThat(spent.at("/phases/typical_ms/commit").asDouble()
                        + spent.at("/phases/typical_ms/cut").asDouble())
                .isPositive();
        assertThat(spent.at("/spans/count").asInt()).isPositive();
        assertThat(spent.at("/machines/node-2/node").asDouble()).isBetween(0.1, 100.0);
    }

    private static Load start(String prefix) {
        return Load.start(
                CLUSTER.endpoints(),
                new LoadPlan(new Shape().prefix(prefix).tenants(200))
                        .via(LoadPlan.Via.HTTP)
                        .choose(Choosing.ON, node -> true)
                        .batch(20, 20)
                        .rate(2_000));
    }

    private static void stutterUntil(String what, BooleanSupplier condition) {
        TestCluster.await(what, () -> condition.getAsBoolean() || stutter());
    }

    /** Each node in turn, so that it hits a leader wherever those are. */
    private static boolean stutter() {
        try {
            for (String node : CLUSTER.local().names()) {
                CLUSTER.local().signal(node, "STOP");
                try {
                    Thread.sleep(200);
                } finally {
                    CLUSTER.local().signal(node, "CONT");
                }
                Thread.sleep(500);
            }
            return false;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
