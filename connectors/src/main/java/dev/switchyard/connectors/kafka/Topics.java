package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;

/** The checks before a source starts. Kafka's clients would wait for ever on a wrong address or a misspelt topic. */
final class Topics {
    private Topics() {}

    /** Makes the dead-letter topic, with the brokers' defaults, if it is missing, and places a new group. */
    static void prepare(KafkaSettings settings) throws InterruptedException {
        try (Admin admin = Admin.create(settings.forAdmin())) {
            Set<String> existing = list(admin, settings);
            for (String topic : settings.topics()) {
                if (!existing.contains(topic)) {
                    throw Failure.refused("Kafka has no topic '" + topic + "' that this user may see");
                }
            }
            if (!existing.contains(settings.deadLetterTopic())) {
                create(admin, settings.deadLetterTopic());
            }
            new StartingOffsets(admin, settings).commitForNewTopics();
        }
    }

    private static Set<String> list(Admin admin, KafkaSettings settings) throws InterruptedException {
        try {
            return admin.listTopics().names().get();
        } catch (ExecutionException e) {
            throw Failure.refused("cannot reach Kafka at %s; check the address and the security settings (%s)"
                    .formatted(settings.properties().get("bootstrap.servers"), KafkaSource.describe(e)));
        }
    }

    private static void create(Admin admin, String topic) throws InterruptedException {
        try {
            admin.createTopics(List.of(new NewTopic(topic, Optional.empty(), Optional.empty())))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw Failure.refused(
                        "cannot create the dead-letter topic '" + topic + "': " + KafkaSource.describe(e));
            }
        }
    }
}
