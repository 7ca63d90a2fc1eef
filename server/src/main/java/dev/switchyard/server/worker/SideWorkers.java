package dev.switchyard.server.worker;

import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Worker processes for audits, restating and backfill, apart from those that windows wait for. One lives while anything
 * here uses its build, and a little longer.
 */
public final class SideWorkers {
    /** Of code that no version runs yet. It bills nothing, so nothing is in doubt if it adds late. */
    public static final String TRIAL_ID = Build.id("+trial", 0);

    /** The name of those whose threads give way to live traffic. */
    static final String YIELDING = "replay";

    /** A backfill comes in many small steps, and a JVM's start costs more than any of them. */
    private static final long LINGER_S = 20;

    private static final class Shared {
        final CompletableFuture<WorkerProcess> process;
        int users;

        Shared(CompletableFuture<WorkerProcess> process) {
            this.process = process;
        }

        boolean hasEnded() {
            return process.isDone()
                    && (process.isCompletedExceptionally() || process.join().hasEnded());
        }
    }

    private final String name;
    private final Settings settings;
    private final ClusterLink link;
    private final LateUses lateUses;
    private final UnmatchedEvents unmatched;
    private final Executor starter;
    private final Map<Build, Shared> running = new HashMap<>();

    SideWorkers(
            String name,
            Settings settings,
            ClusterLink link,
            LateUses lateUses,
            UnmatchedEvents unmatched,
            Executor starter) {
        this.name = name;
        this.unmatched = unmatched;
        this.lateUses = lateUses;
        this.settings = settings;
        this.link = link;
        this.starter = starter;
    }

    /** The process is ready when the future completes, and is kept until {@code until} does. */
    public synchronized CompletableFuture<WorkerProcess> lease(Build build, CompletableFuture<?> until) {
        WorkerReport.Stuck late = lateUses.of(build);
        if (late != null) {
            return CompletableFuture.failedFuture(new IllegalStateException(late.error()));
        }
        Shared shared =
                running.compute(build, (key, old) -> old == null || old.hasEnded() ? new Shared(start(build)) : old);
        shared.users++;
        // A delayed stage of that future would keep its result, a replay's rows, for as long.
        until.whenComplete((result, error) -> CompletableFuture.delayedExecutor(LINGER_S, TimeUnit.SECONDS, starter)
                .execute(() -> release(build, shared)));
        return shared.process.thenCompose(process -> process.ready().thenApply(ready -> process));
    }

    /** Call it once a second. A process that is killed fails its runs, and their next lease starts another. */
    synchronized void watch() {
        running.values().stream()
                .filter(shared -> shared.process.isDone() && !shared.hasEnded())
                .forEach(shared -> shared.process.join().watch());
    }

    private synchronized void release(Build build, Shared shared) {
        if (--shared.users == 0) {
            running.remove(build, shared);
            shared.process.thenAccept(WorkerProcess::close);
        }
    }

    private CompletableFuture<WorkerProcess> start(Build build) {
        CompletableFuture<@Nullable Path> jar =
                build.jarSha256() == null ? CompletableFuture.completedFuture(null) : link.jar(build.jarSha256());
        return jar.thenApplyAsync(
                path -> {
                    try {
                        return new WorkerProcess(
                                name,
                                settings,
                                build,
                                path,
                                error -> {
                                    if (!build.id().equals(TRIAL_ID)) {
                                        lateUses.add(build, error);
                                    }
                                },
                                unmatched);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                starter);
    }
}
