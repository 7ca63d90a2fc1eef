package dev.switchyard.server.partition;

import dev.switchyard.core.feed.DryRun;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.worker.Workers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each owner's worker one {@link DryRun} on a node that leads nothing. A new leader's worker must replay seconds of
 * events before a window can turn final, and one that has never computed does that several times more slowly.
 */
final class WorkerWarmUp {
    /** Time for the compilers to finish, and for a commit or two. */
    private static final long RUN_MS = 10_000;

    private static final long FEED_EVERY_MS = 250;

    private record Cold(Lane lane, Build build, Worker worker) {}

    private final Workers workers;
    private final ClusterLink link;
    private final BooleanSupplier leading;
    /** By version. A build gets one turn, also if that kills its worker. */
    private final Map<String, Build> warmed = new HashMap<>();

    private volatile @Nullable Cold due;
    private volatile boolean running;

    WorkerWarmUp(Workers workers, ClusterLink link, BooleanSupplier leading) {
        this.workers = workers;
        this.link = link;
        this.leading = leading;
    }

    boolean isDue() {
        return due != null;
    }

    boolean isRunning() {
        return running;
    }

    /** Call it with each tick. */
    synchronized void look() {
        due = null;
        Routing routing = link.timeline().routing();
        link.builds().forEach((version, build) -> {
            boolean owns =
                    !routing.epochs().isEmpty() && routing.newest().owners().containsKey(version);
            Worker worker = owns && !build.equals(warmed.get(version)) ? workers.want(Lane.owner(version)) : null;
            if (worker != null && leading.getAsBoolean()) {
                warmed.put(version, build);
            } else if (worker != null && !running) {
                due = new Cold(Lane.owner(version), build, worker);
            }
        });
    }

    /** Call it on the log's loop, where {@code open} is asked whether the replica still is. */
    synchronized void start(LocalLog log, long flushS, BooleanSupplier open) {
        Cold cold = due;
        if (cold != null) {
            due = null;
            warmed.put(cold.lane.version(), cold.build);
            running = true;
            long attempt = ThreadLocalRandom.current().nextLong();
            DryRun run = new DryRun(log, cold.worker, cold.lane, log.partition(), flushS, attempt);
            next(run, log.loop(), open, Loop.nowMs() + RUN_MS);
        }
    }

    private void next(DryRun run, Loop loop, BooleanSupplier open, long endMs) {
        loop.after(FEED_EVERY_MS, () -> {
            if (Loop.nowMs() < endMs && open.getAsBoolean() && !leading.getAsBoolean()) {
                run.feed();
                next(run, loop, open, endMs);
            } else {
                run.close();
                running = false;
            }
        });
    }
}
