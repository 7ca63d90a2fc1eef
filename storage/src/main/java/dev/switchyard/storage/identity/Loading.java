package dev.switchyard.storage.identity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the segments searchable that a start has found with no index. After an upgrade from 0.4, those are all. */
final class Loading {
    private static final Logger LOG = LoggerFactory.getLogger(Loading.class);
    private static final long ENTRIES_FOR_ONE_THREAD = 10_000_000;

    /** Adjacent volumes, and what takes their place. */
    record Replacement(List<Volume> old, List<Volume> made) {}

    private Loading() {}

    static List<Replacement> of(
            List<Volume> found, long volumeEntries, SegmentWriter writer, BooleanSupplier cancelled) {
        long left =
                Volume.entries(found.stream().filter(each -> !each.isIndexed()).toList());
        // Given the pool itself, a small machine would start a thread for each job.
        Executor threads =
                left > ENTRIES_FOR_ONE_THREAD ? job -> ForkJoinPool.commonPool().execute(job) : Runnable::run;
        List<CompletableFuture<Replacement>> jobs = new ArrayList<>();
        for (int from = 0, end; from < found.size(); from = Math.max(end, from + 1)) {
            end = Rebuild.endOfUnindexed(found, from, volumeEntries);
            List<Volume> run = List.copyOf(found.subList(from, end));
            // Tables are quicker to make, but more of them might not fit.
            boolean indexed = left > 2 * volumeEntries;
            left -= Volume.entries(run);
            if (!run.isEmpty()) {
                jobs.add(CompletableFuture.supplyAsync(
                        () -> new Replacement(run, cancelled.getAsBoolean() ? List.of() : make(run, indexed, writer)),
                        threads));
            }
        }
        try {
            CompletableFuture.allOf(jobs.toArray(CompletableFuture[]::new)).join();
        } catch (CompletionException e) {
            jobs.stream()
                    .filter(job -> !job.isCompletedExceptionally())
                    .forEach(job -> job.join().made.forEach(Volume::close));
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return jobs.stream().map(CompletableFuture::join).toList();
    }

    private static List<Volume> make(List<Volume> run, boolean indexed, SegmentWriter writer) {
        List<Segment> segments = Volume.segmentsOf(run);
        if (indexed) {
            try {
                return List.of(Volume.indexed(segments, 0, writer));
            } catch (IOException e) {
                LOG.warn("Cannot write an index of identities to {} yet: {}", writer.folder(), e.toString());
            }
        }
        return Volume.tabled(segments);
    }
}
