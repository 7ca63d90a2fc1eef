package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Text;
import dev.switchyard.connectors.Outage;
import dev.switchyard.connectors.Setback;
import dev.switchyard.connectors.Shipment;
import dev.switchyard.connectors.Tally;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records on their way to the cluster. A record is settled once it counts, or has an acknowledged dead letter. Each
 * partition settles in its own order, since the cluster may make one tenant wait for long. For the poll loop's thread.
 */
final class Deliveries {
    private static final Logger LOG = LoggerFactory.getLogger(Deliveries.class);
    /** A record in flight is on the heap up to four times: as read, decoded, batched, and in the client's queue. */
    static final long MAX_BYTES = Math.min(48L << 20, Runtime.getRuntime().maxMemory() / 12);

    private static final Duration STALL = Duration.ofSeconds(15);
    private static final Duration BETWEEN_WARNINGS = Duration.ofMinutes(1);

    private final Function<Shipment, CompletableFuture<Shipment.Receipt>> sender;
    private final DeadLetters deadLetters;
    private final Map<TopicPartition, Line> inFlight = new HashMap<>();
    private final Outage stall = new Outage("verdicts, or for Kafka to take dead letters");
    private long bytes;
    private Tally tally = Tally.NONE;
    private long nextWarningNs = System.nanoTime();

    private record Delivery(Runnable onSettled, long bytes, long sentNs, CompletableFuture<Shipment.Receipt> done) {}

    /** One partition's, oldest first. It is never empty. */
    private static final class Line {
        final Deque<Delivery> deliveries = new ArrayDeque<>();
        long bytes;
    }

    Deliveries(Function<Shipment, CompletableFuture<Shipment.Receipt>> sender, DeadLetters deadLetters) {
        this.sender = sender;
        this.deadLetters = deadLetters;
    }

    void send(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, Runnable onSettled) {
        Shipment shipment = new Shipment();
        records.parallelStream().map(KafkaBinding::decode).toList().forEach(shipment::add);
        long size = records.stream()
                .mapToLong(record -> PollLimit.sizeOf(
                        record.headers(), (long) record.serializedKeySize() + record.serializedValueSize()))
                .sum();
        CompletableFuture<Shipment.Receipt> done = sender.apply(shipment)
                .thenApply(Deliveries::refusingUnlisted)
                .thenCompose(
                        receipt -> deadLetters.send(letters(receipt, records)).thenApply(sent -> receipt));
        Line line = inFlight.computeIfAbsent(partition, first -> new Line());
        line.deliveries.add(new Delivery(onSettled, size, System.nanoTime(), done));
        line.bytes += size;
        bytes += size;
    }

    /** Settles, in order, the deliveries that finish within this time. Throws if one has failed. */
    void settle(Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        inFlight.values().forEach(line -> settle(line, deadlineNs));
        inFlight.values().removeIf(line -> line.deliveries.isEmpty());
        if (hasWaited(STALL)) {
            stall.note("no answer for " + STALL.toSeconds() + " s. The events stay in Kafka, and are growing late");
        } else {
            stall.end();
        }
    }

    private void settle(Line line, long deadlineNs) {
        while (!line.deliveries.isEmpty() && finishes(line.deliveries.element(), deadlineNs)) {
            Shipment.Receipt receipt = line.deliveries.element().done().join();
            Delivery oldest = line.deliveries.remove();
            oldest.onSettled().run();
            line.bytes -= oldest.bytes();
            bytes -= oldest.bytes();
            tally = tally.plus(receipt.tally());
            warnOfRefusals(receipt);
        }
    }

    boolean hasWaited(Duration time) {
        return inFlight.keySet().stream().anyMatch(partition -> hasWaited(partition, time));
    }

    boolean hasWaited(TopicPartition partition, Duration time) {
        Line line = inFlight.get(partition);
        return line != null && System.nanoTime() - line.deliveries.element().sentNs() >= time.toNanos();
    }

    boolean isEmpty() {
        return inFlight.isEmpty();
    }

    /**
     * Half of the room is for any partition, up to as much as is still free there. The other half is divided among all, so
     * that any number that wait leave room for the rest.
     */
    boolean hasRoomFor(TopicPartition partition, int partitions) {
        Line line = inFlight.get(partition);
        return bytes < MAX_BYTES
                && (line == null ? 0 : line.bytes) < Math.max(share(partitions), MAX_BYTES / 2 - bytes);
    }

    /** A poll may bring all of this for one partition that has room. */
    long pollBytes(int partitions) {
        return Math.max(share(partitions), (MAX_BYTES / 2 - bytes) / 2);
    }

    /** Half of what is kept for each, since a poll can add as much again. */
    private static long share(int partitions) {
        return MAX_BYTES / 4 / Math.max(1, partitions);
    }

    void expectRepeats() {
        deadLetters.expectRepeats();
    }

    Tally tally() {
        return tally;
    }

    private static boolean finishes(Delivery delivery, long deadlineNs) {
        if (!delivery.done().isDone() && deadlineNs - System.nanoTime() > 0) {
            delivery.done()
                    .handle((receipt, error) -> true)
                    .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join();
        }
        return delivery.done().isDone();
    }

    /** A late event that the cluster has no room to list is kept as a dead letter, so that its partition goes on. */
    static Shipment.Receipt refusingUnlisted(Shipment.Receipt receipt) {
        List<Setback> setbacks = receipt.setbacks().stream()
                .map(each -> each.detail().equals(Verdicts.LATE_LIST_FULL)
                        ? new Setback(each.index(), Verdict.TOO_LATE, each.detail(), false)
                        : each)
                .toList();
        long unknown = setbacks.stream()
                .filter(each -> each.verdict() == Verdict.UNKNOWN)
                .count();
        long moved = receipt.tally().unknown() - unknown;
        return new Shipment.Receipt(receipt.tally().plus(new Tally(0, 0, 0, 0, 0, moved, -moved)), setbacks);
    }

    private static List<DeadLetters.Letter> letters(
            Shipment.Receipt receipt, List<ConsumerRecord<byte[], byte[]>> records) {
        List<DeadLetters.Letter> letters = new ArrayList<>();
        for (Setback setback : receipt.setbacks()) {
            if (setback.verdict() == Verdict.UNKNOWN) {
                throw Failure.unknown("the cluster gives no verdicts: " + setback.detail());
            }
            letters.add(new DeadLetters.Letter(records.get(setback.index()), setback));
        }
        return letters;
    }

    private void warnOfRefusals(Shipment.Receipt receipt) {
        if (!receipt.setbacks().isEmpty() && System.nanoTime() - nextWarningNs >= 0) {
            Setback example = receipt.setbacks().get(0);
            LOG.warn(
                    "{} events have gone to the dead-letter topic so far. A recent one is {}: {}",
                    tally.refused(),
                    example.reason(),
                    Text.line(example.detail()));
            nextWarningNs = System.nanoTime() + BETWEEN_WARNINGS.toNanos();
        }
    }
}
