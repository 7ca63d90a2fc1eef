package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@code auto.offset.reset} once, when a group first meets a topic, by committing an offset for every partition.
 * A consumer would apply it whenever a partition has no offset, and so skip what came while no source ran.
 */
final class StartingOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(StartingOffsets.class);
    private static final String BY_DURATION = "by_duration:";

    private final Admin admin;
    private final KafkaSettings settings;

    StartingOffsets(Admin admin, KafkaSettings settings) {
        this.admin = admin;
        this.settings = settings;
    }

    /** Null for the oldest record, where a partition without an offset starts anyway. */
    static @Nullable OffsetSpec parse(String reset) {
        String policy = reset.toLowerCase(Locale.ROOT);
        try {
            return switch (policy.startsWith(BY_DURATION) ? BY_DURATION : policy) {
                case "earliest", "none" -> null;
                case "latest" -> OffsetSpec.latest();
                case BY_DURATION -> {
                    Duration back = Duration.parse(policy.substring(BY_DURATION.length()));
                    yield OffsetSpec.forTimestamp(
                            Math.max(0, Instant.now().minus(back).toEpochMilli()));
                }
                default -> throw wrong(reset);
            };
        } catch (DateTimeParseException e) {
            throw wrong(reset);
        }
    }

    void commitForNewTopics() throws InterruptedException {
        OffsetSpec start = settings.start();
        try {
            Set<String> topics = start == null ? Set.of() : newTopics();
            if (start != null && !topics.isEmpty()) {
                commit(topics, start);
            }
        } catch (ExecutionException e) {
            throw Failure.refused(
                    "cannot set where group '%s' starts. To add a topic, stop the group's other sources first (%s)"
                            .formatted(settings.group(), KafkaSource.describe(e)));
        }
    }

    private void commit(Set<String> topics, OffsetSpec start) throws InterruptedException, ExecutionException {
        Set<TopicPartition> partitions = new HashSet<>();
        admin.describeTopics(topics)
                .allTopicNames()
                .get()
                .forEach((topic, about) -> about.partitions()
                        .forEach(part -> partitions.add(new TopicPartition(topic, part.partition()))));
        // The ends stand where no record is new enough for a duration. Read later, they could pass one that is.
        Map<TopicPartition, OffsetAndMetadata> offsets = find(partitions, OffsetSpec.latest());
        if (!(start instanceof OffsetSpec.LatestSpec)) {
            offsets.putAll(find(partitions, start));
        }
        try {
            admin.alterConsumerGroupOffsets(settings.group(), offsets).all().get();
            LOG.info("Group {} is new to {}, and skips history as auto.offset.reset says", settings.group(), topics);
        } catch (ExecutionException e) {
            // Kafka refuses once the group has a member: perhaps a copy that started with this one, and did the same.
            if (!newTopics().isEmpty()) {
                throw e;
            }
        }
    }

    private Set<String> newTopics() throws InterruptedException, ExecutionException {
        Set<String> topics = new HashSet<>(settings.topics());
        admin.listConsumerGroupOffsets(settings.group())
                .partitionsToOffsetAndMetadata()
                .get()
                .keySet()
                .forEach(partition -> topics.remove(partition.topic()));
        return topics;
    }

    private Map<TopicPartition, OffsetAndMetadata> find(Set<TopicPartition> partitions, OffsetSpec spec)
            throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        partitions.forEach(partition -> asked.put(partition, spec));
        Map<TopicPartition, OffsetAndMetadata> found = new HashMap<>();
        admin.listOffsets(asked, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all()
                .get()
                .forEach((partition, at) -> {
                    if (at.offset() >= 0) {
                        found.put(partition, new OffsetAndMetadata(at.offset(), at.leaderEpoch(), ""));
                    }
                });
        return found;
    }

    private static Failure wrong(String reset) {
        return Failure.wrongCall(
                "auto.offset.reset is '" + reset + "': use earliest, latest, or a form such as by_duration:PT10M");
    }
}
