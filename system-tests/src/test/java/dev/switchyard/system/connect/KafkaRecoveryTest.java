package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Where the Kafka source goes on after a stop, a truncation or a long absence. */
@Tag("long")
class KafkaRecoveryTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 600, 5, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private static Broker broker;

    private final Instant time = Instant.now().minusSeconds(2);
    private int nextId;

    @TempDir
    Path dir;

    @BeforeAll
    static void startBroker(@TempDir Path data) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        broker = Broker.start(CHILDREN, data);
    }

    @AfterAll
    static void disconnect() {
        broker.admin().close();
    }

    @Test
    void startingAtTheLatestSkipsHistoryOnceAndNothingAfterARestart() throws Exception {
        broker.createTopic("latest", 2, Map.of());
        produce("latest", 0, 7);
        produce("latest", 1, 7);
        Process first = source("latest", "auto.offset.reset=latest");
        TestCluster.await("the source reads", () -> CHILDREN.output(first).contains("Reading 2 partitions"));
        produce("latest", 0, 60);
        TestCluster.await(
                "the first partition is settled",
                () -> broker.committed("latest").stream().anyMatch(offset -> offset.offset() == 67));
        stop(first);

        produce("latest", 1, 30);
        broker.admin()
                .createPartitions(Map.of("latest", NewPartitions.increaseTo(3)))
                .all()
                .get();
        produce("latest", 2, 20);
        Process second = source("latest", "auto.offset.reset=latest");
        TestCluster.await("every record is settled", () -> broker.settled("latest") == 124);
        stop(second);

        assertThat(Events.totals(CLUSTER, "latest", time)).containsExactly("calls 110 110");
    }

    @Test
    void afterATruncationTheSourceGoesOnFromTheDivergence() throws Exception {
        broker.createTopic("cut", 1, Map.of());
        produce("cut", 0, 1000);
        long kept = Files.size(broker.segment("cut"));
        produce("cut", 0, 5);
        Process source = source("cut", "");
        TestCluster.await("every record is settled", () -> broker.settled("cut") == 1005);

        CHILDREN.signal(source, "STOP");
        broker = broker.restartWithout(CHILDREN, "cut", kept);
        produce("cut", 0, 8);
        CHILDREN.signal(source, "CONT");
        TestCluster.await("the new records are settled", () -> broker.settled("cut") == 1008);

        assertThat(stop(source)).contains("1,013 accepted, 0 duplicate, 0 refused");
        assertThat(Events.totals(CLUSTER, "cut", time)).containsExactly("calls 1013 1013");
        assertThat(broker.read("cut.dead-letters")).isEmpty();
    }

    @Test
    void aCompressedBacklogOfThreeTimesTheHeapIsCounted() throws Exception {
        broker.createTopic("packed", 2, Map.of());
        String padded = "1,\"note\":\"" + "x".repeat(20_000) + "\"";
        try (var producer = broker.producer(Map.of("compression.type", "zstd", "batch.size", 500_000))) {
            for (int id = 0; id < 20_000; id++) {
                byte[] event = Events.json("packed", "calls", id, time, padded).getBytes(UTF_8);
                producer.send(new ProducerRecord<>("packed", id % 2, null, event));
            }
        }

        Process source = source("packed", "");
        TestCluster.await("every record is settled", () -> !source.isAlive() || broker.settled("packed") == 20_000);

        assertThat(stop(source)).contains("20,000 accepted, 0 duplicate").doesNotContain("ERROR");
        assertThat(Events.totals(CLUSTER, "packed", time)).containsExactly("calls 20000 20000");
    }

    private void produce(String topic, int partition, int count) {
        try (var producer = broker.producer(Map.of())) {
            for (int i = 0; i < count; i++) {
                byte[] event = Events.json(topic, "calls", nextId++, time, 1).getBytes(UTF_8);
                producer.send(new ProducerRecord<>(topic, partition, null, event));
            }
        }
    }

    private Process source(String topic, String properties) throws IOException {
        Path config = Files.writeString(dir.resolve("source.properties"), properties);
        return CHILDREN.start(Children.javaCommand(
                List.of("-Xmx128m"),
                Switchyard.class.getName(),
                "source",
                "kafka",
                "--dir=" + CLUSTER.dir(),
                "--brokers=" + broker.address(),
                "--config=" + config,
                "--topic=" + topic,
                "--group=" + topic));
    }

    private static String stop(Process source) throws InterruptedException {
        source.destroy();
        assertThat(source.waitFor()).as(CHILDREN.output(source)).isZero();
        return CHILDREN.output(source);
    }
}
