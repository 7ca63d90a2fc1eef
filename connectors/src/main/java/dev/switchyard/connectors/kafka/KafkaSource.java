package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import dev.switchyard.connectors.Outage;
import dev.switchyard.connectors.Sender;
import dev.switchyard.connectors.Tally;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves CloudEvents from Kafka into the cluster. An offset is committed only once everything before it is settled, and
 * the cluster drops what is then delivered twice, so each event counts once.
 */
public final class KafkaSource {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final Duration IDLE_POLL = Duration.ofMillis(250);
    private static final Duration BUSY_POLL = Duration.ofMillis(10);
    /** For each step of letting partitions go. Running out only means that the next owner sends some events again. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final PollLimit limit = new PollLimit(Deliveries.MAX_BYTES / 4);
    private final Offsets offsets;
    private final Deliveries deliveries;
    private final Outage outage = new Outage("Kafka to commit offsets");

    private KafkaSource(KafkaSettings settings, Deliveries deliveries) {
        consumer = new KafkaConsumer<>(settings.forConsumer(), limit.forKeys(), limit);
        this.deliveries = deliveries;
        offsets = new Offsets(consumer);
    }

    /** Runs until told to stop, or until a failure that waiting cannot mend. */
    public static Tally run(KafkaSettings settings, Sender sender, BooleanSupplier stop) throws InterruptedException {
        KafkaSource source = null;
        try {
            Topics.prepare(settings);
            try (DeadLetters deadLetters = new DeadLetters(settings)) {
                source = new KafkaSource(settings, new Deliveries(sender, deadLetters));
                return source.consume(settings.topics(), stop);
            }
        } catch (KafkaException | CompletionException e) {
            throw source == null
                    ? Failure.refused("Kafka: " + describe(e))
                    : Failure.unknown("stopped with nothing lost: " + describe(e));
        }
    }

    /** Kafka's outer exceptions say little more than "failed". */
    static String describe(Throwable error) {
        return error.getCause() == null ? String.valueOf(error.getMessage()) : describe(error.getCause());
    }

    private Tally consume(List<String> topics, BooleanSupplier stop) {
        try {
            consumer.subscribe(topics, new Handover());
            while (!stop.getAsBoolean()) {
                deliveries.settle(Duration.ZERO);
                commit();
                ConsumerRecords<byte[], byte[]> records = poll();
                if (!records.nextOffsets().isEmpty()) {
                    deliveries.send(records, offsets.track(records));
                }
            }
            finishInFlight();
            return deliveries.tally();
        } finally {
            offsets.forget(consumer.assignment());
            consumer.close(CloseOptions.timeout(PATIENCE));
        }
    }

    /** Polls even when it has no room, to stay in the group while the cluster is away. */
    private ConsumerRecords<byte[], byte[]> poll() {
        if (deliveries.isFull()) {
            consumer.pause(consumer.assignment());
        } else {
            consumer.resume(consumer.paused());
        }
        limit.startPoll();
        try {
            return consumer.poll(deliveries.isEmpty() ? IDLE_POLL : BUSY_POLL);
        } catch (NoOffsetForPartitionException e) {
            consumer.seekToBeginning(e.partitions());
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions().forEach((partition, offset) -> reposition(partition, offset, e));
        }
        return ConsumerRecords.empty();
    }

    /** Where Kafka cannot say how much is the same, all is read again: the cluster drops what it has seen. */
    private void reposition(TopicPartition partition, long offset, OffsetOutOfRangeException cause) {
        OffsetAndMetadata divergence = cause instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(partition)
                : null;
        if (divergence != null) {
            LOG.warn(
                    "Kafka truncated {} from offset {} to {}. Going on from there",
                    partition,
                    offset,
                    divergence.offset());
            consumer.seek(partition, divergence);
        } else {
            LOG.error(
                    "Kafka no longer has offset {} of {}. Records that it deleted unread were never counted."
                            + " Going on from the oldest that it has",
                    offset,
                    partition);
            consumer.seekToBeginning(List.of(partition));
        }
    }

    private void finishInFlight() {
        deliveries.settle(PATIENCE);
        commit();
    }

    /** While the group is rebalancing or its coordinator is away, the offsets wait for the next try. */
    private void commit() {
        try {
            offsets.commit(PATIENCE);
            outage.end();
        } catch (RebalanceInProgressException | CommitFailedException e) {
            LOG.debug("Not committed during a rebalance", e);
        } catch (RetriableException e) {
            outage.note(e.getMessage());
        }
    }

    private final class Handover implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            LOG.info("Reading {} partitions", consumer.assignment().size());
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            if (offsets.holdsAny()) {
                finishInFlight();
            }
            offsets.forget(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            offsets.forget(partitions);
        }
    }
}
