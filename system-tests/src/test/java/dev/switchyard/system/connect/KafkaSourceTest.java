package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import io.cloudevents.CloudEvent;
import io.cloudevents.core.builder.CloudEventBuilder;
import io.cloudevents.jackson.JsonFormat;
import io.cloudevents.kafka.KafkaMessageFactory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class KafkaSourceTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 600, 5, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private static final String STORED = "switchyard_client_stored_events_total";

    private static Broker broker;
    private static KafkaProducer<byte[], byte[]> producer;
    private static Path config;

    private final Instant time = Instant.now().minusSeconds(2);
    private final AtomicBoolean stop = new AtomicBoolean();

    @BeforeAll
    static void startBroker(@TempDir Path dir) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        broker = Broker.start(CHILDREN, dir);
        // One test makes no topic, and so would not wait for the broker.
        broker.admin().listTopics().names().get();
        producer = broker.producer(Map.of());
        config = Files.writeString(
                dir.resolve("source.properties"),
                "bootstrap.servers=" + broker.address()
                        + "\r\nsession.timeout.ms=3000 \r\nheartbeat.interval.ms=300\r\n");
    }

    /** Or a test that fails leaves the next a busy producer and a dead node. */
    @AfterEach
    void stopProducingAndStartNodes() {
        stop.set(true);
        if (CLUSTER.local().names().stream()
                .anyMatch(node -> CLUSTER.local().pid(node).isEmpty())) {
            CLUSTER.local().up();
        }
    }

    @AfterAll
    static void disconnect() {
        producer.close();
        broker.admin().close();
    }

    @Test
    void totalsAreExactThroughKillsAndRebalances() throws Exception {
        broker.createTopic("busy", 4, Map.of());
        CompletableFuture<Long> produced = CompletableFuture.supplyAsync(() -> produceUntilStopped("busy"));

        Process first = source("busy");
        awaitProgress("busy", first);
        Process second = source("busy");
        TestCluster.await("the two share the partitions", () -> broker.readers("busy") == 2);
        awaitProgress("busy", second);
        Children.kill(first);
        CLUSTER.local().kill("node-2");
        TestCluster.await("the survivor has them all", () -> broker.readers("busy") == 1);
        awaitProgress("busy", second);
        Children.kill(second);
        Process third = source("busy");
        CLUSTER.local().start("node-2");
        stop.set(true);

        long count = produced.join();
        TestCluster.await("every record is settled", () -> broker.settled("busy") == count);
        third.destroy();
        assertThat(third.waitFor()).isZero();
        assertThat(Events.totals(CLUSTER, "busy", time))
                .containsExactly("calls " + count + " " + count * (count - 1) / 2);
        assertThat(broker.read("busy.dead-letters")).isEmpty();
        CLUSTER.local().awaitReady();
    }

    /** The nodes die together with the source, so some committed offsets are of events that only inboxes have. */
    @Test
    void withStoredAcksTotalsAreExactThroughKillsAndRefusedEventsStillBecomeDeadLetters() throws Exception {
        broker.createTopic("quick", 4, Map.of());
        Object[] arguments = Stream.concat(Stream.of(sourceArguments("quick")), Stream.of("--acks=stored", "--json"))
                .toArray();
        CompletableFuture<Long> produced = CompletableFuture.supplyAsync(() -> produceUntilStopped("quick"));

        Process first = CHILDREN.switchyard(arguments);
        awaitStoredProgress(first);
        CLUSTER.local().names().forEach(CLUSTER.local()::kill);
        Children.kill(first);
        CLUSTER.local().up();
        Process second = CHILDREN.switchyard(arguments);
        awaitStoredProgress(second);
        CLUSTER.local().kill("node-2");
        awaitProgress("quick", second);
        produce(record("quick", Events.json("quick", "calls", "late", time.minusSeconds(3600), 1)));
        stop.set(true);

        long count = produced.join();
        TestCluster.await("every record is settled", () -> broker.settled("quick") == count + 1);
        second.destroy();
        assertThat(second.waitFor()).isZero();
        assertThat(CHILDREN.output(second)).containsPattern("\"stored\" ?: ?[1-9]");
        Events.awaitCurrent(CLUSTER, time, Instant.now().plusSeconds(2));
        assertThat(Events.totals(CLUSTER, "quick", time))
                .containsExactly("calls " + count + " " + count * (count - 1) / 2);
        assertThat(broker.read("quick.dead-letters"))
                .map(letter -> headers(letter, "reason", "may_have_counted"))
                .containsExactly("too_late false");
    }

    private static void awaitStoredProgress(Process source) {
        TestCluster.await("the nodes store events", () -> CLUSTER.metric(STORED).sum() > 500);
        awaitProgress("quick", source);
    }

    @Test
    void bothModesCountWhileAbortedEventsDoNotAndRefusedOnesBecomeDeadLetters() throws Exception {
        broker.createTopic("mixed", 1, Map.of());
        broker.createTopic("mixed.dead-letters", 1, Map.of("max.message.bytes", "100000"));
        String late = Events.json("mixed", "calls", "late", time.minusSeconds(3600), 100);
        produce(KafkaMessageFactory.<byte[]>createWriter("mixed", null).writeBinary(sdkEvent("binary")));
        produce(KafkaMessageFactory.<byte[]>createWriter("mixed", null)
                .writeStructured(sdkEvent("structured"), new JsonFormat()));
        produce(record("mixed", late));
        produce(record("mixed", "not JSON"));
        produce(record("mixed", "x".repeat(200_000)));
        produce(new ProducerRecord<>("mixed", null));
        try (var transactional = broker.producer(Map.of("transactional.id", "mixed"))) {
            transactional.initTransactions();
            transactional.beginTransaction();
            transactional
                    .send(record("mixed", Events.json("mixed", "calls", "aborted", time, 1000)))
                    .get();
            transactional.abortTransaction();
        }

        Process source = source("mixed");
        TestCluster.await("the records and the abort marker are settled", () -> broker.settled("mixed") == 8);
        Children.kill(source);

        assertThat(Events.totals(CLUSTER, "mixed", time)).containsExactly("calls 2 3");
        List<ConsumerRecord<byte[], byte[]>> letters = broker.read("mixed.dead-letters");
        assertThat(letters)
                .map(letter -> headers(letter, "offset", "reason", "may_have_counted", "record_omitted"))
                .containsExactlyInAnyOrder(
                        "2 too_late false false",
                        "3 invalid false false",
                        "4 invalid false true",
                        "5 invalid false false");
        assertThat(letters.get(0).value()).asString(UTF_8).isEqualTo(late);
        assertThat(headers(letters.get(1), "detail")).contains("must be a JSON object");
    }

    @Test
    void noOffsetIsCommittedWithoutVerdictsAndTheSuccessorsLettersAreCertain() throws Exception {
        broker.createTopic("doubt", 1, Map.of());
        produce(record("doubt", Events.json("doubt", "calls", 0, time, 1)));
        Process first = source("doubt");
        TestCluster.await("the source runs", () -> broker.settled("doubt") == 1);

        CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "STOP"));
        try {
            produce(record("doubt", Events.json("doubt", "calls", 1, time, 10)));
            produce(record("doubt", Events.json("doubt", "calls", 2, time.minusSeconds(3600), 100)));
            TestCluster.await(
                    "it waits for their verdicts", () -> CHILDREN.output(first).contains("Waiting for verdicts"));
            Children.kill(first);
            assertThat(broker.settled("doubt")).isEqualTo(1);
        } finally {
            CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "CONT"));
        }
        produce(record("doubt", Events.json("doubt", "calls", 3, time.minusSeconds(3600), 1000)));
        CLUSTER.local().awaitReady();
        Process second = source("doubt");
        TestCluster.await("every record is settled", () -> broker.settled("doubt") == 4);
        Children.kill(second);

        assertThat(Events.totals(CLUSTER, "doubt", time)).containsExactly("calls 2 11");
        assertThat(broker.read("doubt.dead-letters"))
                .map(letter -> headers(letter, "offset", "reason", "may_have_counted"))
                .containsExactly("2 too_late false", "3 too_late false");
    }

    @Test
    void partitionsThatDropTheirFetchesWhileTheyWaitLoseNoRecord() throws Exception {
        broker.createTopic("wide", 24, Map.of());
        produce(record("wide", Events.json("wide", "calls", "first", time, 1)));
        // This heap has room for the fetches of 10 partitions.
        Process source = CHILDREN.start(
                Children.javaCommand(List.of("-Xmx128m"), Switchyard.class.getName(), sourceArguments("wide")));
        TestCluster.await("the source runs", () -> broker.settled("wide") == 1);

        CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "STOP"));
        try {
            for (int id = 0; id < 48_000; id++) {
                byte[] event = Events.json("wide", "calls", id, time, 1).getBytes(UTF_8);
                producer.send(new ProducerRecord<>("wide", id % 24, null, event));
            }
            producer.flush();
            TestCluster.await(
                    "it waits for verdicts", () -> CHILDREN.output(source).contains("Waiting for verdicts"));
        } finally {
            CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "CONT"));
        }
        CLUSTER.local().awaitReady();
        TestCluster.await("every record is settled", () -> broker.settled("wide") == 48_001);
        Children.kill(source);

        assertThat(Events.totals(CLUSTER, "wide", time)).containsExactly("calls 48001 48001");
    }

    @Test
    void aSourceThatStartsDuringAnOutageWaitsForTheCluster() throws Exception {
        broker.createTopic("early", 1, Map.of());
        produce(record("early", Events.json("early", "calls", 0, time, 7)));
        Process source;
        CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "STOP"));
        try {
            source = source("early");
            TestCluster.await(
                    "it stops or waits",
                    () -> !source.isAlive() || CHILDREN.output(source).contains("Waiting for the cluster"));
        } finally {
            CLUSTER.local().names().forEach(node -> CLUSTER.local().signal(node, "CONT"));
        }
        CLUSTER.local().awaitReady();
        assertThat(source.isAlive()).as(CHILDREN.output(source)).isTrue();
        TestCluster.await("the record is settled", () -> broker.settled("early") == 1);
        Children.kill(source);

        assertThat(Events.totals(CLUSTER, "early", time)).containsExactly("calls 1 7");
    }

    @Test
    void aSourceThatStartsWhileItsGroupHasNoCoordinatorWaitsForKafka(@TempDir Path dir) throws Exception {
        // One broker cannot make the offsets' topic with two replicas.
        Broker lone = Broker.start(CHILDREN, dir, "offsets.topic.replication.factor=2");
        try {
            lone.createTopic("slow", 1, Map.of());
            try (var own = lone.producer(Map.of())) {
                own.send(record("slow", Events.json("slow", "calls", 0, time, 7)))
                        .get();
            }
            Process source = CHILDREN.switchyard(
                    "source", "kafka", "--dir", CLUSTER.dir(), "--brokers", lone.address(), "--topic", "slow");
            TestCluster.await(
                    "it stops or waits",
                    () -> !source.isAlive() || CHILDREN.output(source).contains("Waiting for Kafka"));
            assertThat(source.isAlive()).as(CHILDREN.output(source)).isTrue();

            lone.createTopic("__consumer_offsets", 1, Map.of("cleanup.policy", "compact"));
            TestCluster.await("the record is settled", () -> lone.settled("switchyard") == 1);
            Children.kill(source);
        } finally {
            lone.admin().close();
            Children.kill(lone.process());
        }

        assertThat(Events.totals(CLUSTER, "slow", time)).containsExactly("calls 1 7");
    }

    @Test
    void aTokenThatMayOnlyIngestIsEnough() throws Exception {
        broker.createTopic("least", 1, Map.of());
        produce(record("least", Events.json("least", "calls", 0, time, 7)));
        String token = CLUSTER.done("token", "create", "kafka", "--role", "ingest")
                .get("token")
                .asText();

        Process source = sourceWithToken("least", token);
        TestCluster.await("it stops or reads", () -> !source.isAlive() || broker.settled("least") == 1);
        Children.kill(source);

        assertThat(broker.committed("least"))
                .as(CHILDREN.output(source))
                .singleElement()
                .asString()
                .contains(CLUSTER.status().clusterId());
    }

    @Test
    void recordsThatAnotherConsumerOfTheGroupTookAreAGap() throws Exception {
        broker.createTopic("taken", 1, Map.of());
        produce(record("taken", Events.json("taken", "calls", 0, time, 1)));
        Process first = source("taken");
        TestCluster.await("the source runs", () -> broker.settled("taken") == 1);
        first.destroy();
        first.waitFor();
        TestCluster.await("the source has left", () -> broker.members("taken").isEmpty());
        produce(record("taken", Events.json("taken", "calls", 1, time, 10)));
        broker.admin()
                .alterConsumerGroupOffsets("taken", Map.of(new TopicPartition("taken", 0), new OffsetAndMetadata(2)))
                .all()
                .get();
        produce(record("taken", Events.json("taken", "calls", 2, time, 100)));

        Process second = source("taken");
        TestCluster.await("it stops or reads", () -> !second.isAlive() || broker.settled("taken") == 3);
        Children.kill(second);
        assertThat(CHILDREN.output(second)).contains("another consumer", "--accept-gap taken-0@1-1");

        Process third = CHILDREN.switchyard(
                Stream.concat(Stream.of(sourceArguments("taken")), Stream.of("--accept-gap=taken-0@1-1"))
                        .toArray());
        TestCluster.await("it goes on", () -> broker.settled("taken") == 3);
        Children.kill(third);
    }

    @Test
    void aWrongTokenIsNoOutage() throws Exception {
        Process source = sourceWithToken("t", "wrong");

        TestCluster.await("it stops", () -> !source.isAlive());
        assertThat(CHILDREN.output(source)).contains("refused the token");
    }

    @Test
    void aMisspeltTopicOrAnUnsafeSettingIsRefusedByName(@TempDir Path dir) throws IOException {
        Path unsafe = Files.writeString(dir.resolve("unsafe.properties"), "enable.auto.commit=true");

        assertThat(CLUSTER.run("source", "kafka", "--config", config, "--topic", "usgae")
                        .exits(1)
                        .stderr())
                .contains("no topic 'usgae'");
        assertThat(CLUSTER.run("source", "kafka", "--brokers", broker.address(), "--config", unsafe, "--topic", "t")
                        .exits(2)
                        .stderr())
                .contains("enable.auto.commit=false");
    }

    private long produceUntilStopped(String topic) {
        long count = 0;
        for (; !stop.get(); count++) {
            byte[] event = Events.json(topic, "calls", count, time, count).getBytes(UTF_8);
            producer.send(new ProducerRecord<>(topic, (int) (count % 4), null, event));
            if (count % 20 == 0) {
                producer.flush();
            }
        }
        producer.flush();
        return count;
    }

    private CloudEvent sdkEvent(String id) {
        return CloudEventBuilder.v1()
                .withId(id)
                .withSource(URI.create("/sdk"))
                .withSubject("mixed")
                .withType("calls")
                .withTime(time.atOffset(ZoneOffset.ofHours(2)))
                .withData("application/json", "{\"value\": 1.5}".getBytes(UTF_8))
                .build();
    }

    private static Process source(String topic) throws IOException {
        return CHILDREN.switchyard(sourceArguments(topic));
    }

    private static Process sourceWithToken(String topic, String token) throws IOException {
        String url = "--url=" + CLUSTER.endpoints().urls().get(0);
        Object[] arguments = {"source", "kafka", url, "--config", config, "--topic", topic, "--group", topic};
        return CHILDREN.start(
                Children.javaCommand(List.of(), Switchyard.class.getName(), arguments),
                Map.of("SWITCHYARD_TOKEN", token));
    }

    private static Object[] sourceArguments(String topic) {
        return new Object[] {
            "source", "kafka", "--dir", CLUSTER.dir(), "--config", config, "--topic", topic, "--group", topic
        };
    }

    private static void awaitProgress(String group, Process source) {
        long before = broker.settled(group);
        try {
            TestCluster.await("more records are settled", () -> broker.settled(group) > before + 500);
        } catch (AssertionError e) {
            throw new AssertionError(
                    "settled went from %s to %s. %s said: %s"
                            .formatted(before, broker.settled(group), source, CHILDREN.output(source)),
                    e);
        }
    }

    private static ProducerRecord<byte[], byte[]> record(String topic, String value) {
        return new ProducerRecord<>(topic, value.getBytes(UTF_8));
    }

    private static void produce(ProducerRecord<byte[], byte[]> record) throws Exception {
        producer.send(record).get();
    }

    private static String headers(ConsumerRecord<byte[], byte[]> letter, String... names) {
        return Stream.of(names)
                .map(name -> new String(
                        letter.headers().lastHeader("switchyard_" + name).value(), UTF_8))
                .collect(Collectors.joining(" "));
    }
}
