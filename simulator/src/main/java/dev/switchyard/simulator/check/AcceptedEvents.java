package dev.switchyard.simulator.check;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Which of the events that clients sent are accepted, and when. A client that was told "unknown" cannot know, so this
 * reads the committed logs. It borrows their decoders, and has its own rules for what they mean.
 */
public final class AcceptedEvents {
    /** {@code served} counts the partition's batches with ticks so far, which leaves out jumps, backlogs and closed time. */
    record Acceptance(Usage event, int partition, long loggedAtS, long served, boolean backfilled, Widths widths) {}

    record Backfilled(Usage event, int partition, long serial, int place) {}

    private static final class Partition {
        Dictionary names = Dictionary.empty();
        final TreeSet<Long> flushedAtS = new TreeSet<>();
        long index = -1;
        long barrier = -1;
        long nextBatch;
        long timeS;
        long served;
        boolean resting;
        int backfills;
        int logs;
        Widths widths = Widths.NONE;
    }

    private final Settings settings;
    private final List<Partition> partitions;
    private final Map<Usage.Identity, List<Usage>> sent = new HashMap<>();
    private final Map<Usage.Identity, List<Acceptance>> byIdentity = new HashMap<>();
    private final Map<Window, List<Acceptance>> byWindow = new TreeMap<>();
    private final List<Backfilled> backfilled = new ArrayList<>();

    AcceptedEvents(Settings settings) {
        this.settings = settings;
        partitions = new ArrayList<>(
                Stream.generate(Partition::new).limit(settings.logs()).toList());
    }

    /** Call it as control commits a split. */
    void split(LogCount split, Widths widths) {
        while (partitions.size() < split.logs()) {
            Partition born = new Partition();
            born.index = split.firstIndex();
            born.timeS = split.sinceS();
            born.widths = widths;
            born.logs = split.logs();
            partitions.add(born);
        }
    }

    /** A new log goes on from its parent's count of served seconds. */
    private void bequeath(int number, Advance advance) {
        Partition parent = partitions.get(number);
        for (Epoch epoch : advance.epochs()) {
            parent.widths = epoch.partitioner(settings).widths();
            parent.resting = epoch.closed() && epoch.clusterVersion() >= ClusterVersion.SECOND;
            LogCount split = epoch.logs();
            if (split != null && split.logs() > parent.logs) {
                parent.logs = split.logs();
                partitions.get(number + split.logs() / 2).served = parent.served;
            }
        }
    }

    public void sent(Usage event) {
        sent.computeIfAbsent(event.identity(), identity -> new ArrayList<>()).add(event);
    }

    Stream<Usage> sent() {
        return sent.values().stream().flatMap(List::stream);
    }

    /** In the order of their logging, for each identity. */
    Stream<Acceptance> all() {
        return byIdentity.values().stream().flatMap(List::stream);
    }

    /** Takes a partition's next committed entry. The listener hears of each acceptance before it is recorded. */
    void read(int number, Bytes bytes, Consumer<Acceptance> listener) {
        Partition partition = partitions.get(number);
        partition.index++;
        if (!(PartitionEntry.decode(bytes) instanceof PartitionEntry.Batch batch)) {
            partition.barrier = partition.index;
            partition.nextBatch = 0;
        } else if (batch.barrier() == partition.barrier && batch.number() == partition.nextBatch) {
            partition.nextBatch++;
            partition.names = partition.names.with(batch.events());
            accept(number, new BlockReader(batch.events(), partition.names), false, listener);
            batch.parked().forEach(run -> accept(number, BlockReader.alone(run.events()), false, listener));
            partition.backfills += batch.backfill().events().events().isEmpty() ? 0 : 1;
            accept(number, BlockReader.alone(batch.backfill().events()), true, listener);
            Advance advance = batch.advance();
            if (advance != null) {
                bequeath(number, advance);
            }
            if (advance != null && advance.lastS() > partition.timeS) {
                if (settings.flushesBetween(partition.timeS, advance.lastS())) {
                    partition.flushedAtS.add(advance.lastS());
                }
                partition.timeS = advance.lastS();
                partition.served += partition.resting ? 0 : 1;
                partition.backfills = 0;
            }
        }
    }

    private void accept(int partition, BlockReader logged, boolean late, Consumer<Acceptance> listener) {
        while (logged.next()) {
            var identity = new Usage.Identity(logged.tenant(), logged.meter(), logged.source(), logged.id());
            Usage event = sent.getOrDefault(identity, List.of()).stream()
                    .filter(each ->
                            each.matches(logged.timeNanos(), logged.value().toBigDecimal()))
                    .findAny()
                    .orElseThrow(() -> new Violation("the log holds " + identity + " as nobody sent it"));
            Acceptance acceptance = new Acceptance(
                    event, partition, timeS(partition), served(partition), late, partitions.get(partition).widths);
            listener.accept(acceptance);
            byIdentity.computeIfAbsent(identity, key -> new ArrayList<>()).add(acceptance);
            if (late) {
                backfilled.add(new Backfilled(
                        event,
                        partition,
                        Backfill.serial(timeS(partition), partitions.get(partition).backfills),
                        logged.position()));
                continue;
            }
            for (long sizeS : settings.windowsS()) {
                Window window = new Window(sizeS, event.timeS() / sizeS * sizeS);
                byWindow.computeIfAbsent(window, key -> new ArrayList<>()).add(acceptance);
            }
        }
    }

    /** Those that came too late for their windows, in the order of each partition's log. */
    List<Backfilled> backfilled() {
        return backfilled;
    }

    List<Acceptance> of(Usage.Identity identity) {
        return byIdentity.getOrDefault(identity, List.of());
    }

    /** The window's events that were logged before that time. */
    List<Acceptance> in(Window window, long asOfS) {
        return byWindow.getOrDefault(window, List.of()).stream()
                .filter(each -> each.loggedAtS < asOfS)
                .toList();
    }

    /** Whether its rows are in a commit through that tick: by then its smallest window has closed, or been flushed. */
    boolean isCommittedBy(Acceptance accepted, long tickS) {
        Window smallest = Window.containing(settings.smallestS(), accepted.event.timeS());
        Long flushedS = partitions.get(accepted.partition).flushedAtS.floor(tickS);
        long throughS = tickS >= smallest.endS() + settings.graceS() ? tickS : flushedS == null ? 0 : flushedS;
        return accepted.loggedAtS < throughS && smallest.startS() <= throughS;
    }

    /** Every window that has an event. */
    public Set<Window> windows() {
        return byWindow.keySet();
    }

    public int count() {
        return byIdentity.values().stream().mapToInt(List::size).sum();
    }

    long timeS(int partition) {
        return partitions.get(partition).timeS;
    }

    /** In the log that now answers for its identity. */
    long served(Acceptance accepted) {
        Partitioner partitioner = settings.partitioner().with(accepted.widths);
        EventReader reader = new EventReader(Usage.encode(List.of(accepted.event)));
        reader.next();
        int log = partitioner.log(reader);
        for (int logs = 2 * settings.logs(); logs <= partitions.get(log).logs; logs *= 2) {
            log = partitioner.withLogs(logs).log(reader);
        }
        return served(log);
    }

    private long served(int partition) {
        return partitions.get(partition).served;
    }

    /** No event will be logged before this time any more. */
    long slowestS() {
        return partitions.stream().mapToLong(each -> each.timeS).min().orElseThrow();
    }
}
