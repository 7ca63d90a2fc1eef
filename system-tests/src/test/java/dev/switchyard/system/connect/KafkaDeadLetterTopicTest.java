package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class KafkaDeadLetterTopicTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 600, 5, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @TempDir
    static Path data;

    @Test
    void itIsNotCompactedWhateverTheBrokersDefault() throws Exception {
        Broker broker = Broker.start(CHILDREN, data, "log.cleanup.policy=compact,delete");
        try (Admin admin = broker.admin()) {
            broker.createTopic("usage", 1, Map.of("cleanup.policy", "delete"));
            CHILDREN.java(
                    Switchyard.class.getName(),
                    "source",
                    "kafka",
                    "--dir=" + CLUSTER.dir(),
                    "--brokers=" + broker.address(),
                    "--topic=usage",
                    "--group=usage");
            TestCluster.await("it reads", () -> !broker.committed("usage").isEmpty());

            var letters = new ConfigResource(ConfigResource.Type.TOPIC, "usage.dead-letters");
            assertThat(admin.describeConfigs(List.of(letters)).all().get().values())
                    .extracting(config -> config.get("cleanup.policy").value())
                    .containsExactly("delete");
        }
    }
}
