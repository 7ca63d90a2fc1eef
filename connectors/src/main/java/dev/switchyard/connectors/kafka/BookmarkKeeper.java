package dev.switchyard.connectors.kafka;

import dev.switchyard.connectors.Outage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes bookmarks in the background, one write at a time, so that no record waits for them. Those that have changed go
 * as soon as a budget allows, since records that were deleted after an old bookmark look unread. For the poll loop's thread.
 */
final class BookmarkKeeper {
    /** In case the topic was lost, or a write failed. */
    private static final Duration BETWEEN_WRITES_OF_ALL = Duration.ofMinutes(1);
    /** A start may have to read a whole day's. */
    private static final Duration FOR_A_BOOKMARK = Duration.ofMillis(250);

    private static final Duration LEAST_PAUSE = Duration.ofSeconds(2);

    private final Topics topics;
    private final Outage outage =
            new Outage("Kafka to take bookmarks, which a start needs once the offsets have expired");
    /** True once it has succeeded. */
    private CompletableFuture<Boolean> writing = CompletableFuture.completedFuture(true);

    private Map<TopicPartition, OffsetAndMetadata> written = Map.of();
    private long allDueNs = System.nanoTime();
    private long changesDueNs = System.nanoTime();

    BookmarkKeeper(Topics topics) {
        this.topics = topics;
    }

    void makeDue() {
        allDueNs = System.nanoTime();
    }

    void writeIfDue(Map<TopicPartition, OffsetAndMetadata> settled) {
        if (!writing.isDone()) {
            return;
        }
        boolean works = writing.join();
        long nowNs = System.nanoTime();
        Map<TopicPartition, OffsetAndMetadata> due = new HashMap<>(settled);
        if (nowNs - allDueNs >= 0) {
            allDueNs = nowNs + BETWEEN_WRITES_OF_ALL.toNanos();
        } else if (works && nowNs - changesDueNs >= 0) {
            due.entrySet().removeAll(written.entrySet());
        } else {
            return;
        }
        if (!due.isEmpty()) {
            written = settled;
            changesDueNs = nowNs + Math.max(LEAST_PAUSE.toNanos(), due.size() * FOR_A_BOOKMARK.toNanos());
            start(due);
        }
    }

    void writeLast(Map<TopicPartition, OffsetAndMetadata> settled, Duration patience) {
        if (!settled.isEmpty()) {
            start(settled);
        }
        writing.completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void start(Map<TopicPartition, OffsetAndMetadata> offsets) {
        writing = writing.thenApplyAsync(earlier -> write(offsets));
    }

    private boolean write(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            topics.makeBookmarks();
            new Bookmarks(topics.settings()).write(offsets);
            outage.end();
            return true;
        } catch (KafkaException e) {
            outage.note(topics.settings().bookmarkTopic() + ": " + KafkaSource.describe(e));
            return false;
        }
    }
}
