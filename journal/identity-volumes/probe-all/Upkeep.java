package dev.switchyard.storage.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads, stores and rebuilds a store's full volumes on other threads, one job at a time. Nothing may be forgotten or
 * leave memory while it is busy.
 */
final class Upkeep {
    private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

    /** Only a leader pays for tables. The second number bounds what look-ups cost just after an election. */
    private static final int MOST_TABLES_IN_USE = 7;

    private static final int MOST_TABLES = 14;

    /** A job's result: volumes to put in the place of others. */
    private record Replacement(List<Volume> old, Volume rebuilt) {}

    private interface Job {
        void run(List<Replacement> results) throws IOException;
    }

    private record Running(CompletableFuture<Void> done, List<Replacement> results, long memoryBytes) {}

    private final Volumes volumes;
    private final SegmentWriter writer;
    private final Executor background;
    private final Consumer<List<Path>> retire;
    private @Nullable Running running;
    private boolean due;
    private boolean failing;
    private volatile boolean closed;

    Upkeep(Volumes volumes, SegmentWriter writer, Executor background, Consumer<List<Path>> retire) {
        this.volumes = volumes;
        this.writer = writer;
        this.background = background;
        this.retire = retire;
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
    }

    /**
     * Takes in the result of a job that has ended. One that the disk refused is tried again after the next {@link #look}.
     *
     * @throws DamagedFileException if the job met one
     */
    void finish() {
        Running job = running;
        if (job == null || !job.done.isDone()) {
            return;
        }
        running = null;
        job.results.forEach(result -> retire.accept(volumes.replace(result.old, result.rebuilt)));
        for (Volume volume : volumes.inMemory()) {
            if (volume.file() != null) {
                Objects.requireNonNull(volume.table()).dropStamps();
            }
        }
        volumes.changed();
        Throwable failure = job.done.handle((done, thrown) -> thrown).join();
        if (failure instanceof RuntimeException unexpected) {
            throw unexpected;
        } else if (failure instanceof Error error) {
            throw error;
        } else if (failure != null && !failing) {
            LOG.warn("Cannot write an index of identities to {} yet: {}", writer.folder(), failure.toString());
        }
        failing = failure != null;
        due = !failing;
    }

    /** @param inUse whether identities are being looked up */
    void startNext(boolean inUse, long served) {
        if (running != null || !due) {
            return;
        }
        due = false;
        Rebuild rebuild = Rebuild.next(volumes, inUse ? MOST_TABLES_IN_USE : MOST_TABLES, served);
        // A volume is stored first, which frees its stamps, unless it is about to be replaced.
        Volume unstored = volumes.full().stream()
                .filter(volume -> volume.file() == null
                        && (rebuild == null || !rebuild.old().contains(volume)))
                .findFirst()
                .orElse(null);
        if (unstored != null) {
            start(results -> unstored.store(writer), 0, background);
        } else if (rebuild != null) {
            start(
                    results -> results.add(new Replacement(rebuild.old(), rebuild.run(writer))),
                    rebuild.memoryBytes(),
                    background);
        }
    }

    /**
     * Makes the volumes that a start has found searchable: the executor gets the slow part.
     *
     * @param onDiskThrough the log index up to which they stay on disk
     */
    void startLoad(List<Volume> found, long onDiskThrough, Executor executor) {
        start(
                results -> {
                    for (int i = 0; i < found.size() && !closed; i++) {
                        Volume volume = found.get(i);
                        Segment.End end = Objects.requireNonNull(volume.last().generationEnd());
                        if (end.index() > onDiskThrough) {
                            results.add(new Replacement(List.of(volume), volume.loaded()));
                        } else if (volume.file() == null) {
                            results.add(new Replacement(List.of(volume), storedIfPossible(volume)));
                        }
                    }
                },
                0,
                executor);
    }

    private Volume storedIfPossible(Volume unbuilt) {
        Volume built = Volume.build(unbuilt.segments());
        try {
            built.store(writer);
            built.close();
        } catch (IOException e) {
            LOG.debug("An index of identities stays in memory for now", e);
        }
        return built;
    }

    private void start(Job job, long memoryBytes, Executor executor) {
        Running started = new Running(new CompletableFuture<>(), new ArrayList<>(), memoryBytes);
        running = started;
        executor.execute(() -> {
            try {
                job.run(started.results);
                started.done.complete(null);
            } catch (IOException | RuntimeException | Error e) {
                started.done.completeExceptionally(e);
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
            var unused = job.done.whenComplete((done, failure) -> {
                job.results.forEach(result -> result.rebuilt.close());
                volumes.close();
            });
        }
    }
}
