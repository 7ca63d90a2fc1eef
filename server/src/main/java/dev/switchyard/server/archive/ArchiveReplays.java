package dev.switchyard.server.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveReplay;
import dev.switchyard.core.archive.ArchivedEvents;
import dev.switchyard.core.archive.WantedEvents;
import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.partition.FeedThread;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.RpcException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Computes windows again from the archive, where the log no longer has their events. */
public final class ArchiveReplays implements AutoCloseable {
    private static final long CATCH_UP_MS = 30_000;
    private static final long LOOK_MS = 500;

    private final Settings settings;
    private final ClusterLink link;
    private final NodeArchive archive;
    private final SideWorkers workers;
    private final ExecutorService threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("archive-replay", true));

    public ArchiveReplays(Settings settings, ClusterLink link, NodeArchive archive, SideWorkers workers) {
        this.settings = settings;
        this.link = link;
        this.archive = archive;
        this.workers = workers;
    }

    public boolean exists() {
        return archive.url() != null;
    }

    /** Fails unless it has every event of the log from this time on. */
    public CompletableFuture<Void> requireFrom(int log, long timeS) {
        return CompletableFuture.runAsync(
                        () -> view(log, WantedEvents.of(BucketSet.NONE, timeS, timeS, settings)), threads)
                .exceptionally(failure -> {
                    throw refusal(failure);
                });
    }

    /** As {@link Partitions#recompute}. */
    public CompletableFuture<Bytes> recompute(Replay replay, Duration patience) {
        CompletableFuture<Bytes> rows =
                new CompletableFuture<Bytes>().orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
        compute(replay, new FeedThread(), Recomputation.Gatherer.inMemory(replay), rows);
        return rows.exceptionally(failure -> {
            throw refusal(failure);
        });
    }

    /** Completes the result with the gatherer's. Completing it from outside stops the work. */
    public void compute(Replay replay, FeedThread loop, Recomputation.Gatherer rows, CompletableFuture<Bytes> result) {
        var unused = CompletableFuture.supplyAsync(() -> open(replay), threads)
                .thenAcceptBoth(
                        workers.lease(replay.build(), result),
                        (log, worker) -> Recomputation.start(
                                new Entries(log, loop, result), log.start(), worker, replay, rows, result))
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    /** The last seconds that count may still be on their way. */
    private ArchiveReplay open(Replay replay) {
        Window span = replay.scope().window();
        long asOfS = Recomputation.asOfS(replay);
        WantedEvents events = WantedEvents.of(replay.scope().buckets(), span.startS(), span.endS() - 1, settings);
        ArchivedEvents view = view(replay.partition(), events);
        for (long untilMs = Loop.nowMs() + CATCH_UP_MS;
                view.throughS() < asOfS;
                view = view(replay.partition(), events)) {
            if (Loop.nowMs() > untilMs) {
                throw ArchiveException.unreachable("the archive has log " + replay.partition() + " only up to "
                        + Instant.ofEpochSecond(view.throughS()) + "; status says why");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
        }
        return new ArchiveReplay(view.scan(events), link.timeline().routing(), events.firstLoggedS(), asOfS);
    }

    private ArchivedEvents view(int log, WantedEvents events) {
        ArchivedEvents view = archive.view(log, events.firstLoggedS());
        if (view == null || view.wholeFromS() > events.firstLoggedS()) {
            throw ArchiveException.lasting(
                    view == null
                            ? "log " + log + " no longer has those events, and the archive has none of it"
                            : "log " + log + " is archived only from "
                                    + WantedEvents.firstWholeTime(view.wholeFromS(), settings));
        }
        return view;
    }

    private static RpcException refusal(Throwable failure) {
        return new RpcException(
                RpcException.Kind.FAILED, String.valueOf(Futures.cause(failure).getMessage()));
    }

    /** What a feed reads. */
    private record Entries(ArchiveReplay log, FeedThread loop, CompletableFuture<Bytes> rows) implements Feed.Entries {
        @Override
        public long lastIndex() {
            return log.lastIndex();
        }

        @Override
        public long timeS() {
            return log.timeS();
        }

        @Override
        public void onLoop(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed) {
            loop.execute(() -> {
                try {
                    found.accept(log.read(maxBytes));
                } catch (RuntimeException e) {
                    rows.completeExceptionally(e);
                    failed.run();
                }
            });
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
