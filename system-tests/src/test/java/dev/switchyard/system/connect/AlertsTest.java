package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.system.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class AlertsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @TempDir
    static Path dir;

    private Prometheus prometheus;

    @Test
    void theExampleAlertsFireForABurstOfRefusalsForInvalidKafkaRecordsAndForADeadCluster() throws Exception {
        prometheus = Prometheus.start(CHILDREN, dir, CLUSTER.endpoints());
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        Broker broker = Broker.start(CHILDREN, dir);
        TestCluster.await(
                "every node is scraped", () -> prometheus.query("up == 1").size() == 3);
        assertThat(prometheus.firing()).isEmpty();

        Instant old = Instant.now().minusSeconds(3600);
        List<String> late = IntStream.range(0, 1000)
                .mapToObj(id -> Events.json("acme", "calls", id, old, 1))
                .toList();
        CLUSTER.run("send", Files.write(dir.resolve("late.jsonl"), late)).exits(1);
        awaitAlert("SwitchyardEventsRefused too_late");
        assertThat(prometheus.firing()).hasSize(1);

        broker.createTopic("usage", 1, Map.of());
        broker.admin().close();
        try (var producer = broker.producer(Map.of())) {
            producer.send(new ProducerRecord<>("usage", "not JSON".getBytes(UTF_8)))
                    .get();
        }
        CHILDREN.switchyard("source", "kafka", "--dir", CLUSTER.dir(), "--brokers", broker.address(), "--topic=usage");
        awaitAlert("SwitchyardEventsRefused invalid");
        assertThat(CLUSTER.done("refused").findValuesAsText("text")).containsExactly("not JSON");

        CLUSTER.local().killAll();
        awaitAlert("SwitchyardDown");
    }

    private void awaitAlert(String alert) {
        TestCluster.await(alert + " fires", () -> prometheus.firing().contains(alert));
    }
}
