package dev.switchyard.connectors.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * For each partition that is being read, the offset before which every record is settled. An offset means something
 * only with its leader epoch, by which a truncation shows, and its topic's id, by which a topic that was made again
 * shows. So each commit carries both. For the poll loop's thread.
 */
final class Offsets {
    /** No record is here. Were a partition ever left here, it would be read again from its start, and lose nothing. */
    private static final long NOWHERE = Long.MAX_VALUE;

    private final Consumer<byte[], byte[]> consumer;
    private final String clusterId;
    private final Map<TopicPartition, Mark> placed = new HashMap<>();

    /**
     * The consumer keeps a paused partition's last fetch, and has no call that drops it. It does drop a fetch that is not for
     * the position of a partition that it reads, and only then asks the broker again.
     */
    enum Fetch {
        KEPT,
        /** The partition must stay unpaused, until the broker has answered that its position is nowhere. */
        DROPPING,
        DROPPED
    }

    /** One for each placing of a partition, so that a receipt from an earlier one moves nothing. */
    private final class Mark {
        final Uuid topicId;
        OffsetAndMetadata settled;

        @Nullable
        OffsetAndMetadata committed;

        /** Where reading goes on. Null while only the consumer knows. */
        @Nullable
        OffsetAndMetadata next;

        Fetch fetch = Fetch.KEPT;

        Mark(Uuid topicId, OffsetAndMetadata start) {
            next = start;
            this.topicId = topicId;
            settled = OffsetNote.on(start, clusterId, topicId);
        }
    }

    Offsets(Consumer<byte[], byte[]> consumer, String clusterId) {
        this.consumer = consumer;
        this.clusterId = clusterId;
    }

    /** Reads the partition from here on, whatever was read of it before. */
    void place(TopicPartition partition, Uuid topicId, OffsetAndMetadata start) {
        consumer.seek(partition, start);
        placed.put(partition, new Mark(topicId, start));
    }

    /** Moves within a partition. Returns what to run once all that was read before is settled. */
    Runnable seek(TopicPartition partition, OffsetAndMetadata offset) {
        consumer.seek(partition, offset);
        goesOnFrom(partition, offset);
        return settling(partition, offset);
    }

    void seekToBeginning(TopicPartition partition) {
        consumer.seekToBeginning(List.of(partition));
        goesOnFrom(partition, null);
    }

    /** The partition gives no records until {@link #fetchAgain}. */
    void dropFetch(TopicPartition partition) {
        Mark mark = placed.get(partition);
        if (mark != null && mark.next != null && mark.fetch == Fetch.KEPT) {
            consumer.seek(partition, NOWHERE);
            mark.fetch = Fetch.DROPPING;
        }
    }

    /** The seek has the last record's epoch, so a truncation in the meantime shows. */
    void fetchAgain(TopicPartition partition) {
        Mark mark = placed.get(partition);
        if (mark != null && mark.next != null && mark.fetch != Fetch.KEPT) {
            consumer.seek(partition, mark.next);
            mark.fetch = Fetch.KEPT;
        }
    }

    /** Returns whether {@link #dropFetch} explains all of these positions, which are out of range. */
    boolean noteDropped(Map<TopicPartition, Long> positions) {
        positions.forEach((partition, position) -> {
            Mark mark = placed.get(partition);
            if (mark != null && mark.fetch == Fetch.DROPPING && position == NOWHERE) {
                mark.fetch = Fetch.DROPPED;
            }
        });
        return positions.values().stream().allMatch(position -> position == NOWHERE);
    }

    Fetch fetchOf(TopicPartition partition) {
        Mark mark = placed.get(partition);
        return mark == null ? Fetch.KEPT : mark.fetch;
    }

    /** Returns what to run once the partition's records among these, and all before them, are settled. */
    Runnable track(TopicPartition partition, ConsumerRecords<byte[], byte[]> records) {
        OffsetAndMetadata next = Objects.requireNonNull(records.nextOffsets().get(partition));
        // A fetch that brought nothing gives the old offset again, but without its epoch.
        if (next.leaderEpoch().isEmpty() && records.records(partition).isEmpty()) {
            return () -> {};
        }
        goesOnFrom(partition, next);
        return settling(partition, next);
    }

    boolean hasUncommitted() {
        return placed.values().stream().anyMatch(mark -> !mark.settled.equals(mark.committed));
    }

    /** @param topicIds as they are now. Nothing is committed for a topic that is missing or has another id. */
    void commit(Map<String, Uuid> topicIds, Duration timeout) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        placed.forEach((partition, mark) -> {
            if (!mark.settled.equals(mark.committed) && mark.topicId.equals(topicIds.get(partition.topic()))) {
                offsets.put(partition, mark.settled);
            }
        });
        if (!offsets.isEmpty()) {
            consumer.commitSync(offsets, timeout);
            placed.forEach((partition, mark) -> mark.committed = offsets.getOrDefault(partition, mark.committed));
        }
    }

    Map<TopicPartition, OffsetAndMetadata> settled() {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        placed.forEach((partition, mark) -> offsets.put(partition, mark.settled));
        return offsets;
    }

    Set<TopicPartition> partitions() {
        return Set.copyOf(placed.keySet());
    }

    void forget(Collection<TopicPartition> partitions) {
        partitions.forEach(placed::remove);
    }

    private void goesOnFrom(TopicPartition partition, @Nullable OffsetAndMetadata offset) {
        Mark mark = placed.get(partition);
        if (mark != null) {
            mark.next = offset;
            mark.fetch = Fetch.KEPT;
        }
    }

    private Runnable settling(TopicPartition partition, OffsetAndMetadata offset) {
        Mark mark = placed.get(partition);
        return mark == null ? () -> {} : () -> mark.settled = OffsetNote.on(offset, clusterId, mark.topicId);
    }
}
