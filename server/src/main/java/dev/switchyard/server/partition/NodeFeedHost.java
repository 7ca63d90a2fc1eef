package dev.switchyard.server.partition;

import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.feed.FeedHost;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.ledger.CommitSender;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.worker.WorkerProcess;
import dev.switchyard.server.worker.Workers;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one partition's lanes this node's worker processes and its line to the ledger. */
final class NodeFeedHost implements FeedHost {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFeedHost.class);
    private static final boolean REPLAY_ALL = Boolean.getBoolean("switchyard.replayAll");

    private final int partition;
    private final Partitions.Shared node;
    private final Workers workers;
    private final CommitSender sender;
    private final LastingFailures failures;
    private final Consumer<String> onFlood;
    private final Set<Lane> stuckLanes = new HashSet<>();

    NodeFeedHost(int partition, Partitions.Shared node, Consumer<String> onFlood) {
        this.partition = partition;
        this.node = node;
        this.onFlood = onFlood;
        workers = node.workers();
        sender = node.sender();
        failures = node.failures();
    }

    @Override
    public Shift shiftAfter(long cursorS, Lane lane) {
        Past past = node.link().past();
        return Turn.after(cursorS, lane, partition, past == null ? List.of() : past.turns())
                .filter(turn -> node.link().builds().values().stream()
                        .anyMatch(build -> build.id().equals(turn.successor())))
                .map(turn -> new Shift(workerOf(turn), turn.throughS().get(partition)))
                .orElseGet(() -> FeedHost.super.shiftAfter(cursorS, lane));
    }

    /** Its process lingers for longer than the ledger takes to ask again. */
    private @Nullable Worker workerOf(Turn turn) {
        Build build = Objects.requireNonNull(node.link().keptBuilds().get(Turn.keptId(turn.build())));
        CompletableFuture<WorkerProcess> process = node.sideWorkers()
                .lease(build, CompletableFuture.completedFuture(null))
                .whenComplete((ready, failure) -> failures.note(
                        "run the restored build " + build.id() + " (`patch --recompute` does without it)", failure));
        return process.isDone() && !process.isCompletedExceptionally() ? process.join() : null;
    }

    @Override
    public @Nullable Worker want(Lane lane) {
        return workers.want(lane);
    }

    @Override
    public void setStuck(Lane lane, WorkerReport.@Nullable Stuck stuck) {
        if (stuck == null) {
            stuckLanes.remove(lane);
        } else if (stuckLanes.add(lane)) {
            LOG.warn("{} is stuck in log {}: {}", lane, partition, Json.MAPPER.valueToTree(stuck));
        }
        workers.setStuck(lane, partition, stuck);
    }

    @Override
    public void setUnfed(Lane lane, @Nullable String cause) {
        String task = "run " + lane + " on log " + partition;
        if (cause == null) {
            failures.ended(task);
        } else {
            failures.failed(task, cause);
        }
    }

    @Override
    public void offer(Commit chunk) {
        sender.offer(chunk);
    }

    @Override
    public boolean hasRoom() {
        return sender.hasRoom();
    }

    @Override
    public void holdBack(String tenant) {
        onFlood.accept(tenant);
    }

    @Override
    public long nowMs() {
        return Loop.nowMs();
    }

    @Override
    public long newAttempt() {
        return ThreadLocalRandom.current().nextLong();
    }

    @Override
    public boolean replaysAll(Lane lane) {
        return REPLAY_ALL;
    }
}
