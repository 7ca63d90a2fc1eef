package dev.switchyard.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.connectors.Setback;
import dev.switchyard.connectors.Shipment;
import dev.switchyard.connectors.Tally;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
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
    private final DeadLetters letters = new DeadLetters(new KafkaSettings(
            List.of("usage"), "letters", Map.of("bootstrap.servers", "127.0.0.1:20000"), Set.of(), "cluster"));

    private final List<CompletableFuture<Shipment.Receipt>> receipts = new ArrayList<>();
    private final List<String> settled = new ArrayList<>();
    private final Deliveries deliveries = new Deliveries(
            shipment -> {
                receipts.add(new CompletableFuture<>());
                return receipts.get(receipts.size() - 1);
            },
            letters);

    private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    private final Offsets offsets = new Offsets(
            new MockConsumer<>("none") {
                @Override
                public synchronized void seek(TopicPartition partition, OffsetAndMetadata offset) {
                    positions.put(partition, offset);
                }

                @Override
                public synchronized void seek(TopicPartition partition, long offset) {
                    seek(partition, new OffsetAndMetadata(offset));
                }
            },
            "cluster");

    @Test
    void aPartitionThatWaitsKeepsItsOrderAndHoldsUpNoOther() {
        while (deliveries.hasRoomFor(WAITING, 2)) {
            send(WAITING, "waiting " + receipts.size(), 1 << 20);
        }
        assertThat(deliveries.hasRoomFor(OTHER, 2)).isTrue();
        send(OTHER, "other", 1 << 20);

        receipts.subList(1, receipts.size()).forEach(receipt -> receipt.complete(COUNTED));
        deliveries.settle(Duration.ZERO);
        assertThat(settled).containsExactly("other");

        receipts.get(0).complete(COUNTED);
        deliveries.settle(Duration.ZERO);
        assertThat(settled).startsWith("other", "waiting 0", "waiting 1").hasSameSizeAs(receipts);
        assertThat(deliveries.isEmpty()).isTrue();
    }

    @Test
    void aLateEventThatTheClusterCannotListIsRefusedAndAnyOtherUnknownOneIsNot() {
        Shipment.Receipt receipt = Deliveries.refusingUnlisted(new Shipment.Receipt(
                new Tally(0, 0, 0, 0, 0, 0, 2),
                List.of(
                        new Setback(0, Verdict.UNKNOWN, Verdicts.LATE_LIST_FULL, false),
                        new Setback(1, Verdict.UNKNOWN, "no leader", false))));

        assertThat(receipt.setbacks()).map(Setback::reason).containsExactly("too_late", "unknown");
        assertThat(receipt.tally()).isEqualTo(new Tally(0, 0, 0, 0, 0, 1, 1));
    }

    @Test
    void manyPartitionsThatWaitLeaveRoomForTheLast() {
        int partitions = 64;
        for (int number = 0; number < partitions - 1; number++) {
            TopicPartition waiting = new TopicPartition("usage", number);
            while (deliveries.hasRoomFor(waiting, partitions)) {
                send(waiting, "waiting", (int) deliveries.pollBytes(partitions));
            }
        }

        assertThat(deliveries.hasRoomFor(new TopicPartition("usage", partitions - 1), partitions))
                .isTrue();
    }

    @Test
    void nothingIsReadWhileTooManyPartitionsMayEachHoldAFetch() {
        Set<TopicPartition> all = Set.of(WAITING, OTHER, new TopicPartition("usage", 2));
        all.forEach(partition -> offsets.place(partition, Uuid.ONE_UUID, Places.FIRST));
        while (deliveries.hasRoomFor(WAITING, all.size())) {
            send(WAITING, "waiting", 1 << 20);
        }

        assertThat(readable(2, Duration.ofDays(1))).hasSize(2).doesNotContain(WAITING);
        assertThat(readable(1, Duration.ofDays(1))).isEmpty();

        receipts.forEach(receipt -> receipt.complete(COUNTED));
        deliveries.settle(Duration.ZERO);
        assertThat(readable(1, Duration.ofDays(1))).isEqualTo(all);
    }

    @Test
    void aPartitionIsReadHoweverManyOthersWait() {
        int partitions = (int) KafkaSettings.MOST_KEPT_FETCHES + 1;
        Set<TopicPartition> all = IntStream.range(0, partitions)
                .mapToObj(number -> new TopicPartition("usage", number))
                .collect(Collectors.toSet());
        OffsetAndMetadata next = new OffsetAndMetadata(7, Optional.of(3), "");
        for (TopicPartition waiting : all) {
            offsets.place(waiting, Uuid.ONE_UUID, Places.FIRST);
            offsets.track(waiting, new ConsumerRecords<>(Map.of(), Map.of(waiting, next)));
            while (!waiting.equals(OTHER) && deliveries.hasRoomFor(waiting, partitions)) {
                send(waiting, "waiting", (int) deliveries.pollBytes(partitions));
            }
        }
        assertThat(deliveries.hasRoomFor(OTHER, partitions)).isTrue();

        Map<TopicPartition, Long> outOfRange = readable(KafkaSettings.MOST_KEPT_FETCHES, Duration.ZERO).stream()
                .collect(Collectors.toMap(
                        each -> each, each -> positions.getOrDefault(each, next).offset()));
        assertThat(outOfRange).as("until their fetches are gone").doesNotContainKey(OTHER);
        assertThat(offsets.noteDropped(outOfRange)).isTrue();
        assertThat(offsets.noteDropped(Map.of(OTHER, next.offset()))).isFalse();

        assertThat(readable(KafkaSettings.MOST_KEPT_FETCHES, Duration.ZERO)).containsExactly(OTHER);

        receipts.forEach(receipt -> receipt.complete(COUNTED));
        deliveries.settle(Duration.ZERO);
        assertThat(readable(KafkaSettings.MOST_KEPT_FETCHES, Duration.ZERO)).isEqualTo(all);
        assertThat(outOfRange.keySet()).allMatch(partition -> next.equals(positions.get(partition)));
    }

    private Set<TopicPartition> readable(long mostKept, Duration keepFor) {
        return new Throttle(deliveries, offsets, mostKept, keepFor).preparePoll();
    }

    private void send(TopicPartition partition, String name, int bytes) {
        byte[] value = new byte[1];
        ConsumerRecord<byte[], byte[]> large = new ConsumerRecord<>(
                "usage",
                partition.partition(),
                0,
                0,
                TimestampType.CREATE_TIME,
                1,
                bytes,
                value,
                value,
                new RecordHeaders(),
                Optional.empty());
        deliveries.send(partition, List.of(large), () -> settled.add(name));
    }
}
