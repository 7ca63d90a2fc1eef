package dev.switchyard.connectors.kafka;

import dev.switchyard.connectors.Outage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Writes bookmarks in the background, one write at a time, so that no record waits for them. For the poll loop's thread. */
final class BookmarkKeeper {
    private static final Duration BETWEEN_WRITES = Duration.ofMinutes(1);

    private final Topics topics;
    private final Outage outage =
            new Outage("Kafka to take bookmarks, which a start needs once the offsets have expired");
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
    private long dueNs = System.nanoTime();

    BookmarkKeeper(Topics topics) {
        this.topics = topics;
    }

    void makeDue() {
        dueNs = System.nanoTime();
    }

    void writeIfDue(Supplier<Map<TopicPartition, OffsetAndMetadata>> settled) {
        if (writing.isDone()) {
            writing.join();
            if (System.nanoTime() - dueNs >= 0) {
                dueNs = System.nanoTime() + BETWEEN_WRITES.toNanos();
                start(settled.get());
            }
        }
    }

    void writeLast(Map<TopicPartition, OffsetAndMetadata> settled, Duration patience) {
        start(settled);
        writing.completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void start(Map<TopicPartition, OffsetAndMetadata> settled) {
        if (!settled.isEmpty()) {
            writing = writing.thenRunAsync(() -> write(settled));
        }
    }

    private void write(Map<TopicPartition, OffsetAndMetadata> settled) {
        try {
            topics.makeBookmarks();
            new Bookmarks(topics.settings()).write(settled);
            outage.end();
        } catch (KafkaException e) {
            outage.note(topics.settings().bookmarkTopic() + ": " + KafkaSource.describe(e));
        }
    }
}
