package dev.switchyard.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.connectors.Shipment;
import dev.switchyard.connectors.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeliveriesTest {
    private static final TopicPartition WAITING = new TopicPartition("usage", 0);
    private static final TopicPartition OTHER = new TopicPartition("usage", 1);
    private static final Shipment.Receipt COUNTED = new Shipment.Receipt(Tally.NONE, List.of());

    /** It gets no letter, so it needs no broker. */
    @AutoClose
    private final DeadLetters letters = new DeadLetters(
            new KafkaSettings(List.of("usage"), "letters", Map.of("bootstrap.servers", "127.0.0.1:20000"), Set.of()));

    private final List<CompletableFuture<Shipment.Receipt>> receipts = new ArrayList<>();
    private final List<String> settled = new ArrayList<>();
    private final Deliveries deliveries = new Deliveries(
            shipment -> {
                receipts.add(new CompletableFuture<>());
                return receipts.get(receipts.size() - 1);
            },
            letters);

    @Test
    void aPartitionThatWaitsKeepsItsOrderAndHoldsUpNoOther() {
        while (deliveries.hasRoomFor(WAITING)) {
            send(WAITING, "waiting " + receipts.size());
        }
        assertThat(deliveries.hasRoomFor(OTHER)).isTrue();
        send(OTHER, "other");

        receipts.subList(1, receipts.size()).forEach(receipt -> receipt.complete(COUNTED));
        deliveries.settle(Duration.ZERO);
        assertThat(settled).containsExactly("other");

        receipts.get(0).complete(COUNTED);
        deliveries.settle(Duration.ZERO);
        assertThat(settled).startsWith("other", "waiting 0", "waiting 1").hasSameSizeAs(receipts);
        assertThat(deliveries.isEmpty()).isTrue();
    }

    private void send(TopicPartition partition, String name) {
        byte[] value = new byte[1];
        ConsumerRecord<byte[], byte[]> large = new ConsumerRecord<>(
                "usage",
                partition.partition(),
                0,
                0,
                TimestampType.CREATE_TIME,
                1,
                1 << 20,
                value,
                value,
                new RecordHeaders(),
                Optional.empty());
        deliveries.send(partition, List.of(large), () -> settled.add(name));
    }
}
