package dev.switchyard.server.partition;

import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.ingest.refused.LateLists;
import dev.switchyard.server.late.LateDesk;
import dev.switchyard.server.late.LateHost;
import dev.switchyard.server.late.LateSweep;
import dev.switchyard.server.late.OldBackfills;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Runs {@link dev.switchyard.server.late} on a node. All backfills reach its leaders through here. */
public final class LateEventsHost implements LateHost {
    private static final int METHOD = 125;

    private final Partitions partitions;
    private final Partitions.Shared node;
    private final LateLists lists;
    private final BiFunction<Integer, IdentitySearch, CompletableFuture<Void>> history;
    private final OldBackfills backfills;
    private final Map<Integer, LateSweep> sweeps = new HashMap<>();

    /** @param history as {@link #search} */
    public LateEventsHost(
            Partitions partitions,
            LateLists lists,
            BiFunction<Integer, IdentitySearch, CompletableFuture<Void>> history) {
        this.partitions = partitions;
        this.lists = lists;
        this.history = history;
        node = partitions.shared();
        backfills = new OldBackfills(
                this, node.settings(), node.key(), node.parking().vouchers());
    }

    public void serve(RpcRegistry peerPort) {
        peerPort.register(METHOD, new LateDesk(this, node.key(), backfills)::answer);
    }

    /** As {@link Partitions#submit}, but it backfills what is too late. */
    public CompletableFuture<Verdicts> backfill(int log, Bytes events) {
        return backfills.judge(log, events, Intake.BACKFILL);
    }

    /** As {@link #backfill}, for events of the late list. */
    public CompletableFuture<Verdicts> billLate(int log, Bytes events) {
        return backfills.judge(log, events, Intake.LATE_LIST);
    }

    /** One thread calls it, about once a second. */
    public void sweepLists() {
        for (int log = timeline().routing().logs(node.settings()) - 1; log >= 0; log--) {
            if (partitions.leads(log)) {
                sweeps.computeIfAbsent(log, led -> new LateSweep(this, node.settings(), led, LateLists::keyOf))
                        .poll();
            } else {
                sweeps.remove(log);
            }
        }
    }

    @Override
    public long nowMs() {
        return node.caller().nowMs();
    }

    @Override
    public CompletableFuture<Void> pause(long spanMs) {
        return node.caller().pause(spanMs);
    }

    @Override
    public Timeline timeline() {
        return node.link().timeline();
    }

    @Override
    public long rememberS() {
        return Math.max(node.link().retention().rememberS(), node.settings().latenessS());
    }

    @Override
    public long forgottenThroughS(int log) {
        PartitionMachine machine = partitions.leading(log);
        return machine == null ? Long.MIN_VALUE : machine.identities().forgottenThroughS();
    }

    @Override
    public CompletableFuture<Memory> memory(int log) {
        PartitionMachine machine = partitions.leading(log);
        if (machine == null) {
            return CompletableFuture.failedFuture(new RpcException(RpcException.Kind.NOT_LEADER, "it does not lead"));
        }
        return machine.ask((state, store) -> new Memory(
                state.timeS(), state.routing().newestNumber(), store.rememberedSinceS(), store.inheritedThroughS()));
    }

    @Override
    public CompletableFuture<Verdicts> submit(int log, Bytes events, Intake intake) {
        return partitions.backfill(log, events, intake);
    }

    @Override
    public CompletableFuture<ListPage> listFrom(int log, long position) {
        return lists.from(log, position);
    }

    @Override
    public CompletableFuture<List<Long>> lookUpInList(int log, Bytes events) {
        return lists.lookUp(log, events);
    }

    @Override
    public CompletableFuture<Void> appendToList(int log, List<Refusal> records) {
        return lists.append(log, records);
    }

    @Override
    public CompletableFuture<Void> search(int log, IdentitySearch search) {
        return history.apply(log, search);
    }

    @Override
    public CompletableFuture<Bytes> call(int log, Bytes question, long patienceMs) {
        return node.caller().call(GroupId.partition(log), METHOD, Duration.ofMillis(patienceMs), question);
    }
}
