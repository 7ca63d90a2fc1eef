package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A source that may read its topic's records, but not its settings. */
@Tag("long")
class KafkaRightsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 600, 5, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private static Broker broker;

    @BeforeAll
    static void startBroker(@TempDir Path data) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        broker = Broker.start(
                CHILDREN,
                data,
                "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "allow.everyone.if.no.acl.found=true");
    }

    @AfterAll
    static void disconnect() {
        broker.admin().close();
    }

    @Test
    void itStopsSinceTheTopicMayBeCompactedUntilThatIsAccepted() throws Exception {
        hideSettings("keyed", "compact");

        assertThat(read("keyed"))
                .contains("DescribeConfigs", "--accept-gap keyed@compaction")
                .doesNotContain(": 1 accepted");
        assertThat(read("keyed", "--accept-gap=keyed@compaction")).contains(": 1 accepted");
    }

    private static void hideSettings(String topic, String cleanupPolicy) throws Exception {
        broker.createTopic(topic, 1, Map.of("cleanup.policy", cleanupPolicy));
        try (var producer = broker.producer(Map.of())) {
            producer.send(new ProducerRecord<>(
                    topic,
                    new byte[1],
                    Events.json(topic, "calls", 0, Instant.now(), 1).getBytes(UTF_8)));
        }
        AclBinding onlyRead = new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
                new AccessControlEntry("User:ANONYMOUS", "*", AclOperation.READ, AclPermissionType.ALLOW));
        broker.admin().createAcls(List.of(onlyRead)).all().get();
        TestCluster.await(
                "the broker has the rule",
                () -> !broker.admin()
                        .describeAcls(onlyRead.toFilter())
                        .values()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .isEmpty());
    }

    private static String read(String topic, String... more) throws Exception {
        List<String> command = Children.javaCommand(
                List.of("-Xmx128m"),
                Switchyard.class.getName(),
                "source",
                "kafka",
                "--dir=" + CLUSTER.dir(),
                "--brokers=" + broker.address(),
                "--topic=" + topic,
                "--group=" + topic);
        command.addAll(List.of(more));
        Process source = CHILDREN.start(command);
        TestCluster.await("it stops or reads", () -> !source.isAlive() || broker.settled(topic) == 1);
        source.destroy();
        source.waitFor();
        return CHILDREN.output(source);
    }
}
