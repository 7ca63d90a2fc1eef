package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the group's offsets in a compacted topic. Brokers forget the offsets of a group that has been away for a
 * week, which would then pass for a new one: it would skip its backlog, and not know what was deleted unread.
 */
record Bookmarks(KafkaSettings settings) {
    private static final int FORMAT = 1;
    private static final Duration READ_PATIENCE = Duration.ofSeconds(30);

    record Key(String group, String topic, int partition) {}

    record Value(int format, long offset, @Nullable Integer leaderEpoch, String metadata) {}

    Map<TopicPartition, OffsetAndMetadata> read() {
        Map<TopicPartition, OffsetAndMetadata> found = new HashMap<>();
        TopicPartition only = new TopicPartition(settings.bookmarkTopic(), 0);
        try (Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                settings.forBookmarkReader(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(only));
            long deadlineNs = System.nanoTime() + READ_PATIENCE.toNanos();
            long end = consumer.endOffsets(List.of(only), READ_PATIENCE).getOrDefault(only, 0L);
            while (consumer.position(only, READ_PATIENCE) < end) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new TimeoutException("cannot read " + only.topic() + " to its end");
                }
                consumer.poll(Duration.ofMillis(100)).forEach(record -> take(record, found));
            }
        }
        return found;
    }

    void write(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try (Producer<byte[], byte[]> producer = new KafkaProducer<>(
                settings.forBookmarkWriter(), new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(settings.bookmarkTopic()); // Or each send would wait for it in turn.
            offsets.entrySet().stream()
                    .map(each -> producer.send(recordOf(each.getKey(), each.getValue())))
                    .toList()
                    .forEach(Replies::await);
        }
    }

    private ProducerRecord<byte[], byte[]> recordOf(TopicPartition partition, OffsetAndMetadata at) {
        Key key = new Key(settings.group(), partition.topic(), partition.partition());
        Value value = new Value(FORMAT, at.offset(), at.leaderEpoch().orElse(null), at.metadata());
        return new ProducerRecord<>(
                settings.bookmarkTopic(),
                0,
                Json.encode(key).copy(),
                Json.encode(value).copy());
    }

    private void take(ConsumerRecord<byte[], byte[]> record, Map<TopicPartition, OffsetAndMetadata> found) {
        try {
            Key key = Json.MAPPER.readValue(record.key(), Key.class);
            if (record.value() == null) {
                if (settings.group().equals(key.group())) {
                    found.remove(new TopicPartition(key.topic(), key.partition()));
                }
                return;
            }
            Value value = Json.MAPPER.readValue(record.value(), Value.class);
            if (value.format() != FORMAT) {
                throw new IOException("its format is " + value.format());
            }
            if (settings.group().equals(key.group())) {
                found.put(
                        new TopicPartition(key.topic(), key.partition()),
                        new OffsetAndMetadata(
                                value.offset(), Optional.ofNullable(value.leaderEpoch()), value.metadata()));
            }
        } catch (IOException | IllegalArgumentException e) {
            throw Failure.refused("offset %s of %s is no bookmark that this release can read: %s"
                    .formatted(record.offset(), record.topic(), e.getMessage()));
        }
    }
}
