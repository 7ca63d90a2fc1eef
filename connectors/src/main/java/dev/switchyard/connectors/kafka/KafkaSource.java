package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import dev.switchyard.connectors.Outage;
import dev.switchyard.connectors.Sender;
import dev.switchyard.connectors.Tally;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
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

    private static final Duration START_PATIENCE = Duration.ofMinutes(1);
    private static final Duration KEEP_FETCH = Duration.ofSeconds(2);
    private static final Duration BETWEEN_COMMITS = Duration.ofMillis(100);
    private static final Duration BETWEEN_IDLE_CHECKS = Duration.ofSeconds(1);
    private static final Duration BETWEEN_GROUP_CHECKS = Duration.ofSeconds(5);

    private final KafkaSettings settings;
    private final Topics topics;
    private final GroupOwner owner;
    /** It runs only until the group is this cluster's. One with the operator's client id then follows. */
    private final boolean takesOver;

    private final CompactionCheck compaction;
    private final Consumer<byte[], byte[]> consumer;
    private final PollLimit limit = new PollLimit();
    private final Offsets offsets;
    private final Places places;
    private final BookmarkKeeper bookmarks;
    private final Deliveries deliveries;
    private final Throttle throttle;
    private final Outage outage = new Outage("Kafka to commit offsets");
    private long checkedNs = System.nanoTime();
    private long groupCheckedNs = System.nanoTime();
    private boolean hasTakenOver;
    /** While there are any, nothing more is read. What is in flight may be gone from Kafka too, so it settles first. */
    private final Set<Gap> gaps = new TreeSet<>(Comparator.comparing(Gap::name));

    private KafkaSource(
            KafkaSettings settings,
            Topics topics,
            GroupOwner owner,
            CompactionCheck compaction,
            Deliveries deliveries,
            boolean takesOver) {
        this.owner = owner;
        this.takesOver = takesOver;
        this.settings = settings;
        this.topics = topics;
        this.compaction = compaction;
        consumer = new KafkaConsumer<>(settings.forConsumer(takesOver), limit.forKeys(), limit);
        this.deliveries = deliveries;
        offsets = new Offsets(consumer, settings.clusterId());
        throttle = new Throttle(deliveries, offsets, KafkaSettings.MOST_KEPT_FETCHES, KEEP_FETCH);
        places = new Places(consumer, offsets, topics, owner, gaps);
        bookmarks = new BookmarkKeeper(topics);
    }

    /** Runs until told to stop, or until a failure that waiting cannot mend. */
    static Tally run(
            KafkaSettings settings,
            Sender sender,
            Supplier<Optional<Ancestors>> ancestors,
            Launch launch,
            BooleanSupplier stop) {
        KafkaSource source = null;
        try (Admin admin = Admin.create(settings.forAdmin())) {
            Topics topics = new Topics(admin, settings);
            topics.prepare();
            CompactionCheck compaction = new CompactionCheck(admin, settings);
            GroupOwner owner = new GroupOwner(admin, settings, ancestors);
            Runnable start = () -> {
                compaction.run();
                // Before it joins, so that the other source is not disturbed.
                owner.refuseOtherMembers(PATIENCE);
                new StartingOffsets(topics, launch).bookmarkNewTopics();
                topics.makeDeadLetters();
            };
            if (!runThroughOutages(start, launch, stop)) {
                return Tally.NONE;
            }
            new TopicRetention(admin, settings.bookmarkTopic()).liftDefaults();
            new TopicRetention(admin, settings.deadLetterTopic()).liftDefaults();
            try (DeadLetters deadLetters = new DeadLetters(settings)) {
                Deliveries deliveries = new Deliveries(sender::send, deadLetters);
                do {
                    boolean takesOver = settings.hasClientId() && owner.isPassingOn(START_PATIENCE);
                    source = new KafkaSource(settings, topics, owner, compaction, deliveries, takesOver);
                    source.consume(stop);
                } while (!stop.getAsBoolean());
                return deliveries.tally();
            }
        } catch (KafkaException | CompletionException e) {
            throw source == null
                    ? Failure.refused("Kafka: " + describe(e))
                    : Failure.unknown("stopped with nothing lost: " + describe(e));
        }
    }

    /** Returns false if told to stop first. */
    private static boolean runThroughOutages(Runnable calls, Launch launch, BooleanSupplier stop) {
        Outage outage = new Outage("Kafka to serve the group's offsets and the source's topics");
        while (!stop.getAsBoolean()) {
            try {
                calls.run();
                outage.end();
                return true;
            } catch (RetriableException e) {
                launch.noteOutage();
                outage.note(describe(e));
                LockSupport.parkNanos(BETWEEN_IDLE_CHECKS.toNanos());
            }
        }
        return false;
    }

    /** Kafka's outer exceptions say little more than "failed". */
    static String describe(Throwable error) {
        return error.getCause() == null ? String.valueOf(error.getMessage()) : describe(error.getCause());
    }

    private void consume(BooleanSupplier stop) {
        try {
            consumer.subscribe(settings.topics(), new Handover());
            while (!stop.getAsBoolean() && !hasTakenOver && (gaps.isEmpty() || !deliveries.isEmpty())) {
                deliveries.settle(Duration.ZERO);
                keepUp();
                ConsumerRecords<byte[], byte[]> records = poll();
                for (TopicPartition partition : records.nextOffsets().keySet()) {
                    deliveries.send(partition, records.records(partition), offsets.track(partition, records));
                }
            }
            finishInFlight();
            bookmarks.writeLast(offsets.settled(), PATIENCE);
            if (!gaps.isEmpty()) {
                throw Gap.failure(gaps);
            }
        } finally {
            offsets.forget(consumer.assignment());
            consumer.close(CloseOptions.timeout(PATIENCE));
        }
    }

    /** A consumer keeps its position in a topic that was made again, so the topics' ids are checked even when idle. */
    private void keepUp() {
        boolean busy = offsets.hasUncommitted() || !places.unplaced().isEmpty();
        if (System.nanoTime() - checkedNs < (busy ? BETWEEN_COMMITS : BETWEEN_IDLE_CHECKS).toNanos()) {
            return;
        }
        long beganNs = System.nanoTime();
        boolean done = attempt(() -> {
            Map<String, Uuid> ids = topics.ids(PATIENCE);
            offsets.commit(ids, PATIENCE);
            checkPlaces(ids);
            compaction.runIfDue(PATIENCE);
            if (deliveries.hasWaited(PATIENCE)) {
                topics.makeDeadLetters(); // If it was deleted, the producer waits for it for ever.
            }
            checkGroupIfDue(ids);
        });
        bookmarks.writeIfDue(offsets.settled());
        // While the coordinator is away, records may still come. They get as long as the wait for it took.
        checkedNs = System.nanoTime() + (done ? 0 : System.nanoTime() - beganNs);
    }

    /** Or a source without partitions would never learn that another cluster gets the records. */
    private void checkGroupIfDue(Map<String, Uuid> ids) {
        if (System.nanoTime() - groupCheckedNs >= BETWEEN_GROUP_CHECKS.toNanos()) {
            owner.refuseOtherMembers(PATIENCE);
            new UnnotedOffsets(topics, owner).check(offsets.partitions(), ids, PATIENCE);
            hasTakenOver = takesOver && gaps.isEmpty() && !owner.isPassingOn(PATIENCE);
            groupCheckedNs = System.nanoTime();
        }
    }

    private void checkPlaces(Map<String, Uuid> ids) {
        if (places.update(ids, PATIENCE)) {
            bookmarks.makeDue();
            deliveries.expectRepeats();
            offsets.commit(ids, PATIENCE); // Or other sources might find the old offsets past the new bookmarks.
        }
    }

    /** Polls even when it has no room, to stay in the group while the cluster is away. */
    private ConsumerRecords<byte[], byte[]> poll() {
        Set<TopicPartition> paused = consumer.paused();
        Set<TopicPartition> readable = throttle.preparePoll();
        for (TopicPartition partition : consumer.assignment()) {
            boolean wanted = gaps.isEmpty() && readable.contains(partition);
            if (wanted && paused.contains(partition)) {
                consumer.resume(List.of(partition));
            } else if (!wanted && !paused.contains(partition)) {
                consumer.pause(List.of(partition));
            }
        }
        limit.startPoll(deliveries.pollBytes(offsets.partitions().size()));
        try {
            return consumer.poll(deliveries.isEmpty() && !offsets.hasUncommitted() ? IDLE_POLL : BUSY_POLL);
        } catch (OffsetOutOfRangeException e) {
            if (!offsets.noteDropped(e.offsetOutOfRangePartitions())) {
                attempt(() -> reposition(e)); // If this fails, the next fetch finds the same again.
            }
            return ConsumerRecords.empty();
        }
    }

    private void reposition(OffsetOutOfRangeException cause) {
        if (cause instanceof LogTruncationException truncation) {
            // The consumer finds a truncation only once, so this must need no call that can fail.
            cause.offsetOutOfRangePartitions()
                    .forEach((partition, offset) -> goBack(
                            partition, offset, truncation.divergentOffsets().get(partition)));
            return;
        }
        checkPlaces(topics.ids(PATIENCE));
        if (!gaps.isEmpty()) {
            return;
        }
        Map<TopicPartition, Long> oldest = consumer.beginningOffsets(offsets.partitions(), PATIENCE);
        Map<TopicPartition, Gap> found = new HashMap<>();
        oldest.forEach((partition, first) -> {
            long position = consumer.position(partition, PATIENCE);
            if (position < first) {
                found.put(partition, Gap.between(partition, position, first));
            } else if (cause.offsetOutOfRangePartitions().getOrDefault(partition, -1L) == position) {
                goBack(partition, position, new OffsetAndMetadata(first));
            }
        });
        if (!found.values().stream().map(Gap::name).allMatch(settings.acceptedGaps()::contains)) {
            gaps.addAll(found.values());
            return;
        }
        found.forEach((partition, gap) -> {
            LOG.warn("Going on without {}, which Kafka deleted unread, as --accept-gap allows", gap.description());
            seek(partition, new OffsetAndMetadata(oldest.getOrDefault(partition, 0L)));
        });
    }

    /** Where Kafka cannot say how much is the same, all is read again: the cluster drops what it has seen. */
    private void goBack(TopicPartition partition, long offset, @Nullable OffsetAndMetadata divergence) {
        LOG.warn(
                "Kafka truncated {} before offset {}. Going on from {}",
                partition,
                offset,
                divergence == null ? "its oldest record" : divergence.offset());
        if (divergence == null) {
            offsets.seekToBeginning(partition);
        } else {
            seek(partition, divergence);
        }
    }

    private void seek(TopicPartition partition, OffsetAndMetadata offset) {
        deliveries.send(partition, List.of(), offsets.seek(partition, offset));
    }

    private void finishInFlight() {
        deliveries.settle(PATIENCE);
        if (offsets.hasUncommitted()) {
            attempt(() -> offsets.commit(topics.ids(PATIENCE), PATIENCE));
        }
    }

    /** While the group is rebalancing or a broker is away, the work waits for the next try. */
    private boolean attempt(Runnable calls) {
        try {
            calls.run();
            outage.end();
            return true;
        } catch (RebalanceInProgressException | CommitFailedException e) {
            LOG.debug("Not committed during a rebalance", e);
        } catch (RetriableException e) {
            outage.note(e.getMessage());
        }
        return false;
    }

    private final class Handover implements ConsumerRebalanceListener {
        /** Any position keeps the consumer from looking for one itself. The true one is set before the pause ends. */
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            consumer.pause(partitions);
            partitions.forEach(partition -> consumer.seek(partition, Places.FIRST));
            LOG.info("Reading {} partitions", consumer.assignment().size());
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            if (!offsets.partitions().isEmpty()) {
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
