package dev.switchyard.connectors.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the brokers' defaults from deleting dead letters, which are unbilled usage, or bookmarks, which show what is unread. */
record TopicRetention(Admin admin, String topic) {
    private static final Logger LOG = LoggerFactory.getLogger(TopicRetention.class);
    private static final String NO_LIMIT = "-1";
    private static final Set<String> LIMITS = Set.of(RETENTION_MS_CONFIG, RETENTION_BYTES_CONFIG);

    /** Dead letters share keys, and the brokers' default may be to compact. */
    static final Map<String, String> KEEP_ALL = Map.of(
            CLEANUP_POLICY_CONFIG,
            CLEANUP_POLICY_DELETE,
            RETENTION_MS_CONFIG,
            NO_LIMIT,
            RETENTION_BYTES_CONFIG,
            NO_LIMIT);

    boolean expires() {
        return !limits().isEmpty();
    }

    /** A limit that an operator has set on the topic itself stays. */
    void liftDefaults() {
        try {
            List<AlterConfigOp> changes = limits().stream()
                    .filter(limit -> limit.source() != ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                    .map(limit -> new AlterConfigOp(new ConfigEntry(limit.name(), NO_LIMIT), AlterConfigOp.OpType.SET))
                    .toList();
            if (!changes.isEmpty()) {
                Replies.await(admin.incrementalAlterConfigs(Map.of(resource(), changes))
                        .all());
                LOG.info("{} had the brokers' default retention, and now keeps its records", topic);
            }
        } catch (UnknownTopicOrPartitionException e) {
            // The source makes it with no limit.
        } catch (KafkaException e) {
            // To stop here would make every later event late too.
            LOG.warn(
                    "Records of {} may expire. Set its retention.ms to -1, which this source cannot: {}",
                    topic,
                    KafkaSource.describe(e));
        }
    }

    private List<ConfigEntry> limits() {
        return Replies.await(admin.describeConfigs(List.of(resource())).all()).values().stream()
                .filter(TopicRetention::deletes)
                .flatMap(config -> config.entries().stream())
                .filter(entry -> LIMITS.contains(entry.name()) && !NO_LIMIT.equals(entry.value()))
                .toList();
    }

    private static boolean deletes(Config config) {
        ConfigEntry policy = config.get(CLEANUP_POLICY_CONFIG);
        return policy == null || String.valueOf(policy.value()).contains(CLEANUP_POLICY_DELETE);
    }

    private ConfigResource resource() {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }
}
