package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.Outage;
import dev.switchyard.connectors.SendOptions;
import dev.switchyard.connectors.Sender;
import dev.switchyard.connectors.Tally;
import java.io.IOException;
import java.io.StringReader;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "kafka",
        description = "Read CloudEvents from Kafka, until stopped. Run more copies to share the work.",
        footer = {
            "%nOffsets: enable.auto.commit, isolation.level and acks cannot be changed, since exact counts"
                    + " rest on them. auto.offset.reset can skip history, but only when the group first meets a"
                    + " topic, and never in one named *.dead-letters.",
            "%nGaps: after a kill, the first records of a gap may have counted. A topic that was deleted"
                    + " and made again is a gap too, and is then read from its start. The check for compaction runs"
                    + " every 10 s.",
            "%nBookmarks: offsets are copied within a minute to a compacted topic of one partition. Without"
                    + " the rights to it the source warns, and a group that has no offsets starts only if that"
                    + " passes over no record. Such a group looks in every topic named *.bookmarks, so it may not"
                    + " start while one of those is out of reach. If you change the first topic or --dead-letters,"
                    + " let the source still read its old bookmarks.",
            "%nDead letters: their topic is made whenever it is missing, with cleanup.policy=delete, no limit of retention, and as"
                    + " many replicas as the first topic. If the source may read it, a record that is read again gets no"
                    + " second letter while its first is among the newest 50,000.",
            "%nMemory: with the default heap, other partitions pause for about 2 s for every 85 that begin"
                    + " to wait for a tenant. If a record without a value can have over 64 KiB of headers, lower"
                    + " max.poll.records."
        })
public final class KafkaCommand implements Callable<Integer> {
    private static final long STOP_PATIENCE_S = 30;
    private static final Duration FIRST_CALL_TIMEOUT = Duration.ofSeconds(2);

    @Option(names = "--brokers", paramLabel = "HOST:PORT", description = "One or more, with commas between.")
    private @Nullable String brokers;

    @Option(names = "--topic", paramLabel = "TOPIC", required = true, split = ",", description = "One or more.")
    private List<String> topics = new ArrayList<>();

    @Option(names = "--group", paramLabel = "NAME", description = "The consumer group. Default: switchyard.")
    private @Nullable String group;

    @Option(
            names = "--dead-letters",
            paramLabel = "TOPIC",
            description = "For refused events; made if it is missing. Default: the first topic and .dead-letters.")
    private @Nullable String deadLetterTopic;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Properties for Kafka's clients, such as TLS and SASL.")
    private @Nullable Path config;

    @Mixin
    private SendOptions sending = new SendOptions();

    @Option(
            names = "--accept-gap",
            paramLabel = "GAP",
            split = ",",
            description = "Go on past records that Kafka deleted unread, as the source named them: usage-0@50-249.")
    private List<String> acceptedGaps = new ArrayList<>();

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException {
        Launch launch = new Launch(Instant.now());
        String deadLetters = Objects.requireNonNullElse(deadLetterTopic, topics.get(0) + KafkaSettings.DEAD_LETTERS);
        Map<String, String> properties = properties();
        KafkaSettings.check(topics, deadLetters, properties);
        // Kafka's clients warn at every attempt to reconnect. The source says once what it waits for.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        // It logs an error each time that PollLimit ends a poll. Its real failures are also thrown.
        System.getProperties()
                .putIfAbsent(
                        "org.slf4j.simpleLogger.log.org.apache.kafka.clients.consumer.internals.CompletedFetch", "off");
        ClusterApi api = cluster.api();
        if (isAway(api)) {
            launch.noteOutage();
        }
        // Giving up would gain nothing: the events could only be read and sent again.
        Sender sender = new Sender(cluster, Sender.NEVER, sending);
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        try {
            KafkaSettings settings =
                    new KafkaSettings(topics, deadLetters, properties, Set.copyOf(acceptedGaps), clusterId(api));
            Tally tally = KafkaSource.run(settings, sender, () -> ancestors(api), launch, stopOnSignal(exitCode));
            exitCode.complete(out.result(tally, "Stopped after " + tally + "."));
            return 0;
        } finally {
            exitCode.complete(Failure.UNKNOWN);
            sender.close();
        }
    }

    /** The sender waits for the cluster, and names any other trouble. */
    private static boolean isAway(ClusterApi api) {
        try {
            api.withPatience(Duration.ZERO).withTimeout(FIRST_CALL_TIMEOUT).get("/v1/status", Named.class);
            return false;
        } catch (ApiException e) {
            return e.isTransient();
        }
    }

    private static String clusterId(ClusterApi api) {
        return onceAnswered(() -> api.get("/v1/status", Named.class)).clusterId();
    }

    private record Named(String clusterId) {}

    private static Optional<Ancestors> ancestors(ClusterApi api) {
        try {
            return Optional.of(onceAnswered(() -> api.get("/v1/ancestors", Ancestors.class)));
        } catch (ApiException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** @param call takes some seconds to fail, as those of {@link ClusterApi} do */
    private static <T> T onceAnswered(Supplier<T> call) {
        Outage outage = new Outage("the cluster");
        while (true) {
            try {
                T answer = call.get();
                outage.end();
                return answer;
            } catch (ApiException e) {
                if (!e.isTransient() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                outage.note(e.getMessage());
            }
        }
    }

    private Map<String, String> properties() throws IOException {
        Map<String, String> all = new HashMap<>();
        if (config != null) {
            Properties file = new Properties();
            file.load(new StringReader(Files.readString(config).replaceFirst("^\uFEFF", "")));
            file.stringPropertyNames()
                    .forEach(key -> all.put(key, file.getProperty(key).strip()));
        }
        if (brokers != null) {
            all.put("bootstrap.servers", brokers);
        }
        if (group != null) {
            all.put("group.id", group);
        }
        return all;
    }

    /** Holds the JVM's exit until the source has committed and left its group. */
    private static BooleanSupplier stopOnSignal(CompletableFuture<Integer> exitCode) {
        AtomicBoolean stop = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!exitCode.isDone()) {
                stop.set(true);
                Runtime.getRuntime()
                        .halt(exitCode.completeOnTimeout(Failure.UNKNOWN, STOP_PATIENCE_S, TimeUnit.SECONDS)
                                .join());
            }
        }));
        return stop::get;
    }
}
