package dev.switchyard.server.worker;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one lane's worker process running with one build. */
final class Supervised implements LaneWorker {
    private static final Logger LOG = LoggerFactory.getLogger(Supervised.class);
    private static final long MAX_PAUSE_MS = 10_000;
    private static final long STUCK_PAUSE_MS = 5_000;

    private final Build build;

    private final Map<Integer, WorkerReport.Stuck> stuck = new ConcurrentHashMap<>();
    private final Lane lane;
    private final Settings settings;
    private final ClusterLink link;
    private final LateUses lateUses;
    private final UnmatchedEvents unmatched;
    private final Runnable onChange;
    private @Nullable CompletableFuture<Path> jar;
    private long startedMs;
    private long pauseMs;
    private long startAtMs = Long.MIN_VALUE;
    private volatile @Nullable WorkerProcess process;
    /** The lane's process from before a patch. It computes until this one has loaded and replayed. */
    private volatile @Nullable WorkerProcess predecessor;

    private volatile boolean hasLoaded;
    private volatile boolean takesGuests = true;
    private long handoverEndsMs;

    private volatile @Nullable String loadError;
    private volatile WorkerReport.@Nullable Stuck failedStart;
    private final AtomicInteger crashes = new AtomicInteger();

    Supervised(
            Lane lane,
            Build build,
            Settings settings,
            ClusterLink link,
            LateUses lateUses,
            UnmatchedEvents unmatched,
            Runnable onChange) {
        this.unmatched = unmatched;
        this.lateUses = lateUses;
        this.lane = lane;
        this.build = build;
        this.settings = settings;
        this.link = link;
        this.onChange = onChange;
    }

    /**
     * Stops the lane's earlier build when this one has taken over its runs, failed to load or run out of time. One that is stuck stops at
     * once.
     */
    void succeed(Supervised earlier, long nowMs) {
        handoverEndsMs = nowMs + Build.HANDOVER_MS;
        earlier.stopPredecessor();
        predecessor = earlier.stuck.isEmpty() ? earlier.loaded() : null;
        if (predecessor == null) {
            earlier.stop();
        }
    }

    private void stopPredecessor() {
        WorkerProcess old = predecessor;
        predecessor = null;
        if (old != null) {
            old.close();
        }
    }

    @Override
    public Build build() {
        return build;
    }

    @Override
    public void setStuck(int partition, WorkerReport.@Nullable Stuck event) {
        if (predecessor == null || hasLoaded) {
            stuck.compute(partition, (key, before) -> event);
        }
    }

    @Override
    public void look(long nowMs) {
        WorkerProcess old = predecessor;
        if (old != null && ((hasLoaded && old.isIdle()) || nowMs >= handoverEndsMs)) {
            stopPredecessor();
        }
        WorkerProcess running = process;
        if (lateUses.of(build) != null) {
            stop();
            process = null;
        } else if (running == null) {
            if (nowMs >= startAtMs) {
                start(nowMs);
            }
        } else if (running.hasEnded()) {
            loadError = running.loadError();
            if (loadError == null) {
                crashes.incrementAndGet();
                LOG.warn("The worker of {} died, and is started again", lane);
            }
            takesGuests = false;
            process = null;
            if (!running.hadGuests()) {
                pause(nowMs);
            }
            noteFailedStart(running);
        } else if (running.isReady()) {
            loadError = null;
            failedStart = null;
        }
    }

    /** A process that never gets ready has no run that could tell. */
    private void noteFailedStart(WorkerProcess dead) {
        String cause = loadError != null ? loadError : dead.causeOfDeath();
        if (cause != null && pauseMs >= STUCK_PAUSE_MS && dead.ready().isCompletedExceptionally()) {
            failedStart = WorkerReport.Stuck.withoutEvent(0, Instant.now(), "its worker does not start: " + cause);
        }
    }

    @Override
    public boolean isSettled() {
        return predecessor == null && (loaded() != null || lateUses.of(build) != null);
    }

    @Override
    public void watch() {
        WorkerProcess running = process;
        if (running != null) {
            running.watch();
        }
    }

    private void start(long nowMs) {
        if (jar == null && build.jarSha256() != null) {
            jar = link.jar(build.jarSha256());
        }
        if (jar != null && !jar.isDone()) {
            return;
        }
        startedMs = nowMs;
        try {
            WorkerProcess started = new WorkerProcess(
                    lane.toString(),
                    settings,
                    build,
                    jar == null ? null : jar.join(),
                    error -> lateUses.add(build, error),
                    unmatched);
            if (pauseMs >= STUCK_PAUSE_MS) {
                started.keepsDying();
            }
            WorkerReport.Stuck earlier = failedStart;
            if (earlier != null && earlier.nodeLacks() == WorkerReport.Stuck.Lack.PROCESS) {
                failedStart = null;
            }
            process = started;
            started.ended().thenRun(onChange);
            started.ready().whenComplete((ready, failure) -> {
                if (failure == null) {
                    hasLoaded = true;
                    onChange.run();
                } else {
                    stopPredecessor();
                }
            });
        } catch (IOException | CompletionException e) {
            LOG.warn("Could not start the worker of {}: {}", lane, e.toString());
            if (e instanceof IOException) {
                failedStart = WorkerReport.Stuck.withoutEvent(
                                0, Instant.now(), "its node cannot start a worker: " + e.getMessage())
                        .forLackOf(WorkerReport.Stuck.Lack.PROCESS);
            }
            stopPredecessor();
            pause(nowMs);
        }
        jar = null;
    }

    private void pause(long nowMs) {
        pauseMs = nextPauseMs(pauseMs, nowMs - startedMs, !stuck.isEmpty());
        startAtMs = nowMs + pauseMs;
    }

    /**
     * No pause after a long life, and a growing one in a crash loop. An event that has killed a young process will most
     * likely kill the next, whose start and replay would only take CPU from acks.
     */
    static long nextPauseMs(long lastPauseMs, long livedMs, boolean stuck) {
        long grownMs = Math.max(2 * lastPauseMs + 250, stuck ? STUCK_PAUSE_MS : 0);
        return livedMs > 3 * MAX_PAUSE_MS ? 0 : Math.min(MAX_PAUSE_MS, grownMs);
    }

    @Override
    public @Nullable WorkerProcess ready() {
        WorkerProcess old = predecessor;
        return old != null && !hasLoaded && old.isReady() ? old : loaded();
    }

    /** Until its process first dies. */
    boolean takesGuests() {
        return takesGuests;
    }

    /** Its process, if that is ready for another lane's runs. */
    @Nullable
    WorkerProcess admit() {
        WorkerProcess running = loaded();
        if (running == null || !takesGuests) {
            return null;
        }
        running.expectGuests();
        return running;
    }

    void dismiss(Lane guest) {
        WorkerProcess running = process;
        if (running != null) {
            running.endRunsOf(guest);
        }
    }

    private @Nullable WorkerProcess loaded() {
        WorkerProcess running = process;
        return running != null && running.isReady() ? running : null;
    }

    @Override
    public WorkerReport report() {
        WorkerProcess running = predecessor == null ? loaded() : null;
        double busyShare = running == null ? 0 : running.busyShare();
        return new WorkerReport(
                lane,
                build.id(),
                running != null,
                running == null ? loadError : null,
                crashes.get(),
                stuckOnceForEachCause(),
                busyShare,
                running == null ? List.of() : running.levels());
    }

    /** A process that dies takes the runs of all partitions with it. */
    private List<WorkerReport.Stuck> stuckOnceForEachCause() {
        Set<String> causes = new HashSet<>();
        return Stream.concat(
                        Stream.of(lateUses.of(build), failedStart).filter(Objects::nonNull), stuck.values().stream())
                .filter(each -> each.hasEvent() || causes.add(each.error()))
                .toList();
    }

    @Override
    public void stop() {
        stopPredecessor();
        WorkerProcess running = process;
        if (running != null) {
            running.close();
        }
    }
}
