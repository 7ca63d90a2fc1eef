package dev.switchyard.simulator.node;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.restore.Cutter;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.check.During;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.simulator.world.World;
import dev.switchyard.transport.Futures;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a {@link Cutter} and the expiry on each node that believes that it leads control. Its calls dawdle, so groups move on between them. */
public final class ArchiveHost {
    private static final int TRIES = 3;
    /** Nodes keep them for longer. It is short here, so that cuts also meet logs that lack their entries. */
    private static final long TRIMMED_ENTRIES_STAY_MS = 20_000;

    private static final long SLOW_MS = 300;
    private static final long PATIENCE_MS = 2000;
    private static final long UPLOAD_PATIENCE_MS = 8000;

    private final Cluster cluster;
    private final World world;
    private final StateArchive archive;
    private final SnapshotShelf shelf;
    private final int keptCuts;

    /** By index, the first reading that found the ledger there. */
    private final Map<Long, During> ledgerReadings = new HashMap<>();

    private final Consumer<StateCut> slowCuts;
    /** By replica, how far it had trimmed at some recent moments since it started. */
    private final Map<Replica<?>, NavigableMap<Long, Long>> trimmed = new HashMap<>();

    /** Those whose leaders have lacked a cut's entries. Only a leader's own snapshot is sure to reach to its log. */
    private final Set<GroupId> outrun = new HashSet<>();

    private boolean hurried;

    /** @param slowCuts hears of those during which the groups had time to move on */
    public ArchiveHost(Cluster cluster, StateArchive archive, SnapshotShelf shelf, Consumer<StateCut> slowCuts) {
        this.slowCuts = slowCuts;
        this.cluster = cluster;
        this.archive = archive;
        this.shelf = shelf;
        world = cluster.world;
        keptCuts = world.between(2, 5);

        for (ControlReplica control : cluster.control) {
            Runnable start = () -> world.scripts.start(control.machine, () -> work(control));
            control.machine.onStart(emptyDisk -> start.run());
            start.run();
        }
    }

    public void hurry() {
        hurried = true;
    }

    /** When the cut read the ledger. It read all other groups afterwards. */
    public During taken(StateCut cut) {
        return Objects.requireNonNull(ledgerReadings.get(cut.getGroupsList().stream()
                .filter(group -> group.getGroup() == GroupId.LEDGER.value())
                .findAny()
                .orElseThrow()
                .getIndex()));
    }

    private void work(ControlReplica control) {

        while (true) {
            world.scripts.sleep(world.between(100, 700));
            if (control.isLeading()) {
                attempt(() -> {
                    Caller caller = new Caller(control.machine, hurried ? 0 : world.oneOf(List.of(0.0, 0.2, 0.6)));
                    Cutter.Result result = new Cutter(cluster.charter, archive, caller, List.of()).cut();
                    world.note(result instanceof Cutter.Made made ? describe(made.cut()) : result.toString());
                    if (result instanceof Cutter.Made made
                            && world.nowMs() - taken(made.cut()).beganMs() > SLOW_MS) {
                        slowCuts.accept(made.cut());
                    }
                    if (world.chance(0.4)) {
                        archive.expire(keptCuts);
                    }
                });
            }
        }
    }

    public static String describe(StateCut cut) {
        return "cut %d, through %s: %s"
                .formatted(
                        cut.getNumber(),
                        Instant.ofEpochSecond(cut.getArchivedThroughS()),
                        cut.getGroupsList().stream()
                                .map(group -> new GroupId(group.getGroup()) + " "
                                        + group.getSnapshot().getIndex() + ".." + group.getIndex())
                                .toList());
    }

    /** Any other failure is a bug, and ends the run. */
    private void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            if (!(Futures.cause(e) instanceof ArchiveException failure)) {
                throw e;
            }
            world.note("archiving failed: " + failure.getMessage());
        }
    }

    private final class Caller implements Cutter.Groups {
        private final Machine from;

        private final double dawdling;

        Caller(Machine from, double dawdling) {
            this.from = from;
            this.dawdling = dawdling;
        }

        @Override
        public Supplier<Reading> read(GroupId group) {
            long askedMs = world.nowMs();
            boolean late = !group.equals(GroupId.CONTROL) && world.chance(dawdling);
            CompletableFuture<Reading> reading = from.pause(
                            late ? world.between(0, world.chance(0.1) ? 12_000 : 1800) : 0)
                    .thenCompose(paused -> call(
                            group,
                            PATIENCE_MS,
                            (leader, reply) -> leader.confirmLeading(() -> reply.accept(readingOf(leader)), () -> {})));
            return awaited(reading.thenApply(read -> {
                if (group.equals(GroupId.LEDGER)) {
                    ledgerReadings.putIfAbsent(read.index(), new During(askedMs, world.nowMs()));
                }
                return read;
            }));
        }

        @Override
        public Supplier<StoredSnapshot> snapshot(GroupId group, long line, StoredSnapshot base) {
            // Any replica may have made the base, and that one is asked for the next.
            Replica<?> any = world.oneOf(cluster.replicasOf(group));
            return upload(group, leader -> {
                var unused = droppedIndex(leader);
                Replica<?> asked = !outrun.contains(group) && any.machine.isUp() && world.chance(0.5) ? any : leader;
                Replica.Snapshot<?> newest = asked.snapshot();
                // A real upload goes on beside the cuts, which keep the older snapshot meanwhile.
                return newest == null || (!base.equals(GroupArchive.NO_SNAPSHOT) && world.chance(dawdling / 4))
                        ? base
                        : archive.of(group, line).putSnapshot(base, shelf.filesOf(asked, newest));
            });
        }

        @Override
        public Supplier<?> putEntries(GroupId group, long line, long afterIndex, long throughIndex) {
            return upload(group, leader -> {
                archive.of(group, line)
                        .putEntries(
                                afterIndex,
                                throughIndex,
                                (first, last, maxBytes) -> entriesOf(leader, first, last, maxBytes));
                outrun.remove(group);
                return true;
            });
        }

        /** As on a node, the caller hears at once of one that fails. */
        private <T> Supplier<T> upload(GroupId group, Function<Replica<?>, T> work) {
            CompletableFuture<CompletableFuture<T>> answer = call(
                    group,
                    UPLOAD_PATIENCE_MS,
                    (leader, reply) -> world.scripts.start(leader.machine, () -> {
                        try {
                            reply.accept(CompletableFuture.completedFuture(work.apply(leader)));
                        } catch (ArchiveException failure) {
                            reply.accept(CompletableFuture.failedFuture(failure));
                        }
                    }));
            return awaited(answer.thenCompose(outcome -> outcome));
        }

        private <T> CompletableFuture<T> call(
                GroupId group, long patienceMs, BiConsumer<Replica<?>, Consumer<T>> handler) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            call(group, patienceMs, handler, answer, TRIES);
            return answer;
        }

        private <T> void call(
                GroupId group,
                long patienceMs,
                BiConsumer<Replica<?>, Consumer<T>> handler,
                CompletableFuture<T> answer,
                int triesLeft) {
            Runnable failed = () -> {
                if (triesLeft > 1) {
                    call(group, patienceMs, handler, answer, triesLeft - 1);
                } else {
                    answer.completeExceptionally(ArchiveException.unreachable(group + " did not answer"));
                }
            };
            Replica.anyLeader(cluster.replicasOf(group), world)
                    .ifPresentOrElse(
                            leader -> from.<T>call(
                                    leader.machine,
                                    patienceMs,
                                    reply -> handler.accept(leader, reply),
                                    answer::complete,
                                    failed),
                            () -> from.after(300, failed));
        }

        private <T> Supplier<T> awaited(CompletableFuture<T> answer) {
            return () -> world.scripts.await(answer);
        }
    }

    private Reading readingOf(Replica<?> replica) {
        if (replica instanceof ControlReplica control) {
            return Reading.of(control.appliedIndex(), control.state());
        }
        return replica instanceof LedgerReplica ledger
                ? Reading.of(
                        ledger.appliedIndex(), ledger.log.group, ledger.state().reads(), cluster.charter.settings())
                : Reading.of(((PartitionReplica) replica).state(), 0);
    }

    /** The entries after it can be read. */
    private long droppedIndex(Replica<?> replica) {
        NavigableMap<Long, Long> byMs = trimmed.computeIfAbsent(replica, first -> {
            NavigableMap<Long, Long> fresh = new TreeMap<>();
            replica.machine.onStart(emptyDisk -> fresh.clear());
            return fresh;
        });
        byMs.headMap(world.nowMs() - TRIMMED_ENTRIES_STAY_MS).clear();
        byMs.putIfAbsent(world.nowMs(), replica.trimmedIndex());
        return byMs.firstEntry().getValue();
    }

    private List<Bytes> entriesOf(Replica<?> replica, long first, long last, int maxBytes) {
        if (first <= droppedIndex(replica) || last > replica.appliedIndex()) {
            outrun.add(replica.log.group);
            throw ArchiveException.unreachable(replica.machine.name + " lacks those entries of " + replica.log.group);
        }
        List<Bytes> entries = new ArrayList<>();
        for (long index = first, bytes = 0; index <= last && bytes < maxBytes; index++) {
            entries.add(replica.log.get(index));
            bytes += replica.log.get(index).length();
        }
        return entries;
    }
}
