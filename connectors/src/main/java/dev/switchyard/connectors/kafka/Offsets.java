package dev.switchyard.connectors.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** For each assigned partition, the offset before which every record is settled. For the poll loop's thread. */
final class Offsets {
    private final Consumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Mark> assigned = new HashMap<>();

    /** One for each assignment of a partition, so that a receipt from an earlier one moves nothing. */
    private static final class Mark {
        @Nullable
        OffsetAndMetadata uncommitted;
    }

    Offsets(Consumer<byte[], byte[]> consumer) {
        this.consumer = consumer;
    }

    /** Returns what to run once these records, and all before them, are settled. */
    Runnable track(ConsumerRecords<byte[], byte[]> records) {
        Map<Mark, OffsetAndMetadata> next = new HashMap<>();
        records.nextOffsets()
                .forEach((partition, offset) ->
                        next.put(assigned.computeIfAbsent(partition, key -> new Mark()), offset));
        return () -> next.forEach((mark, offset) -> mark.uncommitted = offset);
    }

    void commit(Duration timeout) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        assigned.forEach((partition, mark) -> {
            if (mark.uncommitted != null) {
                offsets.put(partition, mark.uncommitted);
            }
        });
        if (!offsets.isEmpty()) {
            consumer.commitSync(offsets, timeout);
            assigned.values().forEach(mark -> mark.uncommitted = null);
        }
    }

    boolean holdsAny() {
        return !assigned.isEmpty();
    }

    void forget(Collection<TopicPartition> partitions) {
        partitions.forEach(assigned::remove);
    }
}
