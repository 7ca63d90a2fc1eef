package dev.switchyard.simulator.node;

import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.late.LateDesk;
import dev.switchyard.server.late.LateHost;
import dev.switchyard.server.late.LateSweep;
import dev.switchyard.server.late.OldBackfills;
import dev.switchyard.simulator.world.World;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the billing of old late events on one life of a node. It has no archive. */
public final class LateEventsNode implements LateHost {
    static final int METHOD = -1;

    final OldBackfills backfills;
    final LateDesk desk;

    private final Node node;
    private final World world;
    private final Settings settings;
    private final Map<Integer, ModelLateList> lists = new HashMap<>();
    private final Map<Integer, LateSweep> sweeps = new HashMap<>();

    LateEventsNode(Node node) {
        this.node = node;
        world = node.machine.world;
        settings = node.cluster.charter.settings();
        IdentityKey key =
                new IdentityKey(node.cluster.charter.fingerprintKeyHigh(), node.cluster.charter.fingerprintKeyLow());
        backfills = new OldBackfills(this, settings, key, node.vouchers);
        desk = new LateDesk(this, key, backfills);
    }

    /** Call it about once a second. */
    public static void sweepLists(Node node) {
        node.machine.after(0, () -> node.gateway().late.sweep());
    }

    private void sweep() {
        for (var replica : node.replicas) {
            int log = replica.log.group.value();
            if (replica instanceof PartitionReplica && replica.isLeading()) {
                sweeps.computeIfAbsent(
                                log,
                                led -> new LateSweep(this, settings, led, late -> ModelLateList.keyOf(late.decoded())))
                        .poll();
            } else if (replica instanceof PartitionReplica) {
                sweeps.remove(log);
            }
        }
    }

    private PartitionReplica replica(int log) {
        return (PartitionReplica) node.replicaOf(GroupId.partition(log));
    }

    private CompletableFuture<PartitionReplica> confirmed(int log) {
        return replica(log).confirmLeading().handle((leads, failure) -> {
            if (failure != null || !replica(log).isReady()) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "it may not lead");
            }
            return replica(log);
        });
    }

    private CompletableFuture<ModelLateList> list(int log) {
        return confirmed(log)
                .thenApply(replica -> lists.computeIfAbsent(log, first -> new ModelLateList(replica.log))
                        .through(replica.appliedIndex()));
    }

    @Override
    public long nowMs() {
        return world.nowMs();
    }

    @Override
    public CompletableFuture<Void> pause(long spanMs) {
        return node.machine.pause(spanMs);
    }

    @Override
    public Timeline timeline() {
        return node.timeline();
    }

    /** Replicas differ in how long they remember. Sweeps then come too seldom for some, and the log must fill the gap. */
    @Override
    public long rememberS() {
        return settings.latenessS() + 10;
    }

    @Override
    public long forgottenThroughS(int log) {
        return replica(log).identities().forgottenThroughS();
    }

    @Override
    public CompletableFuture<Memory> memory(int log) {
        PartitionState state = replica(log).state();
        var store = replica(log).identities();
        return CompletableFuture.completedFuture(new Memory(
                state.timeS(), state.routing().newestNumber(), store.rememberedSinceS(), store.inheritedThroughS()));
    }

    @Override
    public CompletableFuture<Verdicts> submit(int log, Bytes events, Intake intake) {
        CompletableFuture<Verdicts> reply = new CompletableFuture<>();
        replica(log).submitLate(events, intake, reply::complete);
        return reply;
    }

    @Override
    public CompletableFuture<ListPage> listFrom(int log, long position) {
        return list(log).thenApply(list -> list.page(position, world.oneOf(List.of(10, 1000))));
    }

    @Override
    public CompletableFuture<List<Long>> lookUpInList(int log, Bytes events) {
        return list(log).thenApply(list -> {
            List<Listed> open = list.open();
            List<Long> clearBeforeS = new ArrayList<>();
            for (EventReader event = new EventReader(events); event.next(); ) {
                byte[] key = ModelLateList.keyOf(event);
                long timeNanos = event.timeNanos();
                clearBeforeS.add(open.stream()
                        .filter(each -> each.late().decoded().timeNanos() == timeNanos
                                && Arrays.equals(
                                        key, ModelLateList.keyOf(each.late().decoded())))
                        .mapToLong(Listed::clearBeforeS)
                        .reduce(ListCheck.UNKNOWN_S, Math::max));
            }
            return clearBeforeS;
        });
    }

    @Override
    public CompletableFuture<Void> appendToList(int log, List<Refusal> records) {
        if (records.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Verdicts> reply = new CompletableFuture<>();
        replica(log).keep(RefusalRun.of(RefusalList.LATE, records, 0, false), reply::complete);
        return reply.thenAccept(answer -> {
            if (answer.outcome() != Verdicts.Outcome.JUDGED) {
                throw new RpcException(RpcException.Kind.NOT_LEADER, "they may not have been kept");
            }
        });
    }

    @Override
    public CompletableFuture<Void> search(int log, IdentitySearch search) {
        return pause(world.chance(0.9) ? 0 : world.between(0, 3000))
                .thenCompose(later -> confirmed(log))
                .thenAccept(replica -> read(replica, search));
    }

    private void read(PartitionReplica replica, IdentitySearch search) {
        Checkpoint from = replica.state().checkpointOrStartFor(search.fromS());
        if (from == null) {
            search.keptOnlyFrom(replica.state().oldestS());
            return;
        }
        long turnEndsS = search.fromS() + world.oneOf(List.of(10, 1000));
        LogWalk walk = new LogWalk(settings, from);
        while (walk.index() < replica.appliedIndex()) {
            search.read(walk, walk.index() + 1, replica.log.get(walk.index() + 1));
            if (search.isDone() || (search.hasAdvanced() && walk.timeS() >= turnEndsS && search.fromS() > 0)) {
                return;
            }
        }
        search.end();
    }

    @Override
    public CompletableFuture<Bytes> call(int log, Bytes question, long patienceMs) {
        return new Calls(node.cluster, node.machine)
                .call(GroupId.partition(log), METHOD, Duration.ofMillis(patienceMs), question);
    }
}
