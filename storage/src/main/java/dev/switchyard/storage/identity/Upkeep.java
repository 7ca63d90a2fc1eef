package dev.switchyard.storage.identity;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and rebuilds a store's volumes, and builds its screens, on other threads, one job at a time.
 * Nothing may be forgotten while it is busy.
 */
final class Upkeep {
    private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

    /** What a job has made: the store's thread either takes it into use, or frees it. */
    private record Result(Runnable adopt, Runnable free) {}

    private record Running(CompletableFuture<Result> result, long memoryBytes) {}

    private final Volumes volumes;
    private final Screens screens;
    private final SegmentWriter writer;
    private final Executor background;
    private final Consumer<List<Path>> retire;
    private @Nullable Running running;
    private @Nullable Overreach overreach;
    private boolean due;
    private boolean failing;
    private boolean paused;
    private volatile boolean closed;

    Upkeep(Volumes volumes, Screens screens, SegmentWriter writer, Executor background, Consumer<List<Path>> retire) {
        this.volumes = volumes;
        this.screens = screens;
        this.writer = writer;
        this.background = background;
        this.retire = retire;
    }

    /** Makes that its first job, and rebuilds nothing before it. */
    void mend(@Nullable Overreach found) {
        overreach = found;
    }

    boolean hasOverreach() {
        return overreach != null;
    }

    boolean isBusy() {
        return running != null;
    }

    long memoryBytes() {
        return running == null ? 0 : running.memoryBytes;
    }

    /** Something has changed that may call for a job. */
    void look() {
        due = true;
        paused = false;
    }

    /** Starts no job until the next {@link #look}. */
    void pause() {
        paused = true;
    }

    /**
     * Takes in the result of a job that has ended. One that the disk refused is tried again after the next {@link #look}.
     *
     * @throws UncheckedIOException if the job could not read a file, which may be a {@link DamagedFileException}
     */
    void finish() {
        Running job = running;
        if (job == null || !job.result.isDone()) {
            return;
        }
        running = null;
        Throwable failure = job.result.handle((result, thrown) -> thrown).join();
        if (failure == null) {
            job.result.join().adopt.run();
        } else if (failure instanceof RuntimeException unexpected) {
            throw unexpected;
        } else if (failure instanceof Error error) {
            throw error;
        } else if (!failing) {
            LOG.warn("Cannot write an index of identities to {} yet: {}", writer.folder(), failure.toString());
        }
        failing = failure != null;
        due = !failing;
    }

    void startNext(
            SnapshotPoints points, long closedThrough, long served, int logs, long volumeEntries, double filterBits) {
        if (running != null || paused) {
            return;
        }
        Screens.Plan plan = screens.advance(volumeEntries, () -> closed);
        if (plan != null) {
            start(() -> screen(plan), plan.memoryBytes(), background);
        } else if (overreach != null) {
            if (due
                    && closedThrough >= overreach.throughIndex()
                    && volumes.all().stream().noneMatch(Volume::isFresh)) {
                startMending(overreach.mend(volumes), filterBits);
            }
        } else if (due) {
            due = false;
            Rebuild rebuild = Rebuild.next(volumes, points, served, logs, volumeEntries);
            if (rebuild != null) {
                start(() -> replacing(rebuild.old(), rebuild.run(filterBits, writer)), 0, background);
            }
        }
    }

    private void startMending(@Nullable Rebuild rebuild, double filterBits) {
        if (rebuild == null) {
            overreach = null;
            return;
        }
        due = false;
        start(
                () -> {
                    Result mended = replacing(rebuild.old(), rebuild.run(filterBits, writer));
                    return new Result(
                            () -> {
                                mended.adopt.run();
                                overreach = null;
                            },
                            mended.free);
                },
                0,
                background);
    }

    private Result screen(Screens.Plan plan) {
        Screen built = plan.build().get();
        return new Result(() -> screens.done(plan, built), built::close);
    }

    private Result replacing(List<Volume> old, List<Volume> rebuilt) {
        return new Result(() -> retire.accept(volumes.replace(old, rebuilt)), () -> rebuilt.forEach(Volume::close));
    }

    /** Makes the volumes that a start has found searchable: the executor gets the slow part. */
    void startLoad(List<Volume> found, long volumeEntries, Executor executor) {
        start(() -> load(found, volumeEntries), 0, executor);
    }

    private Result load(List<Volume> found, long volumeEntries) {
        List<Result> parts = Loading.of(found, volumeEntries, writer, () -> closed).stream()
                .map(part -> replacing(part.old(), part.made()))
                .toList();
        return new Result(() -> parts.forEach(part -> part.adopt.run()), () -> parts.forEach(part -> part.free.run()));
    }

    private void start(Callable<Result> job, long memoryBytes, Executor executor) {
        Running started = new Running(new CompletableFuture<>(), memoryBytes);
        running = started;
        executor.execute(() -> {
            try {
                started.result.complete(job.call());
            } catch (Exception | Error e) {
                started.result.completeExceptionally(e);
            }
        });
    }

    /** Frees the volumes, once no job can read them. */
    void close() {
        closed = true;
        Running job = running;
        running = null;
        if (job == null) {
            volumes.close();
        } else {
            var unused = job.result.whenComplete((result, failure) -> {
                if (failure == null) {
                    result.free.run();
                }
                volumes.close();
            });
        }
    }
}
