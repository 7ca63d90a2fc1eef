package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** To a consumer, the holes that compaction leaves look like those of transactions, so only a topic's setting can tell. */
final class CompactionCheck {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionCheck.class);
    private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(10);

    private final Admin admin;
    private final KafkaSettings settings;
    private long checkedNs = System.nanoTime();

    CompactionCheck(Admin admin, KafkaSettings settings) {
        this.admin = admin;
        this.settings = settings;
    }

    /** Throws if a topic that is read, or that of the dead letters, may be compacted. */
    void run() {
        run(new DescribeConfigsOptions());
    }

    /** A check that gets no answer waits for its next turn, so that it does not hold up the records. */
    void runIfDue(Duration timeout) {
        if (System.nanoTime() - checkedNs < BETWEEN_CHECKS.toNanos()) {
            return;
        }
        try {
            run(new DescribeConfigsOptions().timeoutMs((int) timeout.toMillis()));
        } catch (RetriableException e) {
            LOG.debug("The topics' settings were not read", e);
        }
        checkedNs = System.nanoTime();
    }

    private void run(DescribeConfigsOptions options) {
        settings.topics().forEach(topic -> check(topic, options));
        check(settings.deadLetterTopic(), options);
    }

    private void check(String topic, DescribeConfigsOptions options) {
        if (!settings.acceptedGaps().contains(gapOf(topic)) && isCompacted(topic, options)) {
            throw Failure.refused(("topic '%s' is compacted, so Kafka deletes unread records whose key comes again, and"
                            + " may have done so. Set its cleanup.policy to delete, and check its events against their"
                            + " origin. If no two events share a key, add --accept-gap %s")
                    .formatted(topic, gapOf(topic)));
        }
    }

    private static String gapOf(String topic) {
        return topic + "@compaction";
    }

    /** Throws if Kafka will not say: the right to read a topic does not include its settings. */
    private boolean isCompacted(String topic, DescribeConfigsOptions options) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            return Replies.await(
                            admin.describeConfigs(List.of(resource), options).all())
                    .values()
                    .stream()
                    .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                    .anyMatch(policy -> policy != null
                            && String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_COMPACT));
        } catch (UnknownTopicOrPartitionException e) {
            return false;
        } catch (RetriableException e) {
            throw e;
        } catch (KafkaException e) {
            throw Failure.refused(
                    ("cannot check that topic '%s' is not compacted, which would lose events (%s). Give the source the"
                                    + " right DescribeConfigs on it. If you know that its cleanup.policy is delete, add --accept-gap %s")
                            .formatted(topic, KafkaSource.describe(e), gapOf(topic)));
        }
    }
}
