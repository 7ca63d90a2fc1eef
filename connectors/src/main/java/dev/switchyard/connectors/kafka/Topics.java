package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Looks at the topics that are read, and makes those that the source writes. */
record Topics(Admin admin, KafkaSettings settings) {
    /** A segment is compacted only once it is closed. */
    private static final Map<String, String> COMPACTED = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_MS_CONFIG,
            "" + Duration.ofDays(1).toMillis());

    /** The checks before a source starts. Kafka's clients would wait for ever on a wrong address or a misspelt topic. */
    void prepare() {
        Set<String> existing;
        try {
            existing = list();
        } catch (KafkaException e) {
            throw Failure.refused("cannot reach Kafka at %s; check the address and the security settings (%s)"
                    .formatted(settings.properties().get("bootstrap.servers"), KafkaSource.describe(e)));
        }
        for (String topic : settings.topics()) {
            if (!existing.contains(topic)) {
                throw Failure.refused("Kafka has no topic '" + topic + "' that this user may see");
            }
        }
    }

    /** A source makes the dead letters' topic only after it has tried to make that of the bookmarks. */
    boolean mayHaveRunWithoutBookmarks() {
        Set<String> existing = list();
        return existing.contains(settings.deadLetterTopic()) && !existing.contains(settings.bookmarkTopic());
    }

    /** If it is missing. */
    void makeDeadLetters() {
        try {
            make(settings.deadLetterTopic(), Optional.empty(), TopicRetention.KEEP_ALL);
        } catch (RetriableException e) {
            throw e;
        } catch (KafkaException e) {
            throw Failure.refused("cannot create the dead-letter topic '" + settings.deadLetterTopic() + "': "
                    + KafkaSource.describe(e));
        }
    }

    boolean bookmarksExpire() {
        return list().contains(settings.bookmarkTopic())
                && new TopicRetention(admin, settings.bookmarkTopic()).expires();
    }

    void makeBookmarks() {
        make(settings.bookmarkTopic(), Optional.of(1), COMPACTED);
    }

    /** Where the group may have kept bookmarks while it had another first topic or another dead-letter topic. */
    record OtherBookmarks(List<String> online, List<String> offline) {}

    OtherBookmarks otherBookmarks() {
        List<String> names = list().stream()
                .filter(name -> name.endsWith(KafkaSettings.BOOKMARKS) && !name.equals(settings.bookmarkTopic()))
                .toList();
        List<String> online = new ArrayList<>();
        List<String> offline = new ArrayList<>();
        describe(names, new DescribeTopicsOptions()).forEach(topic -> {
            Node leader = topic.partitions().get(0).leader();
            (leader == null || leader.isEmpty() ? offline : online).add(topic.name());
        });
        return new OtherBookmarks(online, offline);
    }

    /** The ids of the topics that are read, but for those that are missing now. */
    Map<String, Uuid> ids(Duration timeout) {
        return describe(settings.topics(), new DescribeTopicsOptions().timeoutMs((int) timeout.toMillis())).stream()
                .collect(Collectors.toMap(TopicDescription::name, TopicDescription::topicId));
    }

    private List<TopicDescription> describe(Collection<String> names, DescribeTopicsOptions options) {
        List<TopicDescription> found = new ArrayList<>();
        admin.describeTopics(names, options).topicNameValues().values().forEach(about -> {
            try {
                found.add(Replies.await(about));
            } catch (UnknownTopicOrPartitionException e) {
                // A deleted topic must not hold up the others.
            }
        });
        return found;
    }

    /** As many as the topics that are read, or one broker's outage would stop the source. Brokers default to one. */
    private Optional<Short> copies() {
        return Replies.await(admin.describeTopics(settings.topics()).allTopicNames()).values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> (short) partition.replicas().size())
                .max(Comparator.naturalOrder())
                .filter(copies -> copies > 1);
    }

    private Set<String> list() {
        return Replies.await(admin.listTopics().names());
    }

    private void make(String name, Optional<Integer> partitions, Map<String, String> config) {
        try {
            if (!list().contains(name)) {
                NewTopic topic = new NewTopic(name, partitions, copies()).configs(config);
                Replies.await(admin.createTopics(List.of(topic)).all());
            }
        } catch (TopicExistsException e) {
            // Another copy was first.
        }
    }
}
