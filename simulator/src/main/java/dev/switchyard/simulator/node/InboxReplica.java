package dev.switchyard.simulator.node;

import dev.switchyard.core.Log;
import dev.switchyard.core.inbox.Delivery;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.core.inbox.InboxLeader;
import dev.switchyard.core.inbox.InboxState;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.inbox.Sieve;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts {@link InboxState} and, while it leads, {@link InboxLeader}. */
public final class InboxReplica extends Replica<InboxReplica.Snapshot> {
    /** @param leftovers by index */
    public record Snapshot(InboxState.TrimPoint point, NavigableMap<Long, Bytes> leftovers) {}

    final int inbox;

    private final Node node;
    private final InboxGroups groups;
    private InboxState state = new InboxState();
    private @Nullable InboxLeader leader;
    private final Alarm alarm = new Alarm(machine, this::poll);
    private NavigableMap<Long, Bytes> leftovers = new TreeMap<>();
    private boolean deleted;

    InboxReplica(Node node, ModelLog<Snapshot> log) {
        super(node.machine, log);
        this.node = node;
        inbox = log.group.inbox();
        groups = node.cluster.inboxes;
    }

    @Override
    protected void restore(@Nullable Snapshot snapshot, boolean ownDisk) {
        leader = null;
        alarm.clear();
        state = snapshot == null ? new InboxState() : new InboxState(snapshot.point);
        leftovers = snapshot == null ? new TreeMap<>() : new TreeMap<>(snapshot.leftovers);
        leftovers.forEach(state::recall);
    }

    @Override
    protected void apply(long index, Bytes entry) {
        state.apply(index, entry);
        poll();
        sift();
        InboxState.TrimPoint point =
                world.chance(0.3) ? state.takeTrimPoint(node.hold().knownFloors()) : null;
        if (point != null) {
            leftovers.headMap(state.firstKeptIndex()).clear();
            trim(point.index(), new Snapshot(point, new TreeMap<>(leftovers)));
        }
    }

    /** At once, where a real node waits for a while. */
    private void sift() {
        Sieve sieve = new Sieve(node.timeline(), node.hold().knownFloors(), node.cluster.charter.settings());
        Map<Long, Bytes> left = new TreeMap<>();
        state.toSift(sieve, 0, Long.MAX_VALUE).forEach(index -> left.put(index, sieve.leftoverOf(log.get(index))));
        leftovers.putAll(left);
        state.sifted(left);
    }

    /** Null if it is gone. */
    private @Nullable Bytes entryAt(long index) {
        return leftovers.containsKey(index) || index <= trimmedIndex() ? leftovers.get(index) : log.get(index);
    }

    @Override
    protected void lead(Log appender) {
        if (!deleted) {
            leader = state.lead(inbox, new Host(appender), world.random.nextLong(), world.nowMs());
            poll();
        }
    }

    @Override
    protected void follow() {
        leader = null;
        state.follow();
    }

    void delete() {
        deleted = true;
        follow();
    }

    /** Null unless it leads. */
    @Nullable
    InboxLeader leader() {
        return leader;
    }

    void store(InboxLeader open, Bytes run, Consumer<Receipt> reply) {
        open.store(run, world.nowMs(), reply);
        poll();
    }

    void poll() {
        long dueMs = leader == null
                ? Long.MAX_VALUE
                : leader.poll(node.timeline(), node.hold(), node.inboxes.known(), world.nowMs());
        alarm.ringBy(dueMs);
    }

    private final class Host implements InboxHost {
        private final Log appender;

        Host(Log appender) {
            this.appender = appender;
        }

        @Override
        public void append(Bytes entry, Runnable onDoubt) {
            appender.append(entry, onDoubt);
        }

        @Override
        public Settings settings() {
            return node.cluster.charter.settings();
        }

        @Override
        public Limits limits() {
            return groups.limits;
        }

        @Override
        public long lingerMs() {
            return 25;
        }

        /** Its entries have few events, so every other inbox sorts them first however few they are. */
        @Override
        public int leastEventsForAHome() {
            return inbox % 2 == 0 ? 0 : InboxHost.super.leastEventsForAHome();
        }

        @Override
        public void deliver(Delivery delivery, Consumer<Verdicts> reply) {
            Runnable failed = () -> reply.accept(Verdicts.of(Verdicts.Outcome.IN_DOUBT));
            if (groups.cutOffHomes.contains(delivery.home())) {
                machine.after(world.between(1, 2000), failed);
            } else {
                node.cluster.<PartitionReplica, Verdicts>callLeader(
                        machine,
                        node.cluster.partitions.get(delivery.home()),
                        (home, answer) -> home.deliver(delivery, answer),
                        reply,
                        failed);
            }
        }

        @Override
        public void read(List<Long> indexes, Consumer<List<Bytes>> entries) {
            machine.after(
                    world.hopMs(),
                    () -> entries.accept(
                            indexes.stream().anyMatch(index -> entryAt(index) == null)
                                    ? List.of()
                                    : indexes.stream()
                                            .map(index -> Objects.requireNonNull(entryAt(index)))
                                            .toList()));
        }
    }
}
