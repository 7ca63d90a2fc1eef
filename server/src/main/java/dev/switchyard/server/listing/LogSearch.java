package dev.switchyard.server.listing;

import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;

/** Searches the logs that this node leads for one tenant's events, on a thread that gives way to all others. */
public final class LogSearch implements AutoCloseable {
    private static final int READ_BYTES = 1 << 20;
    private static final int MAX_WAITING = 16;
    private static final int MAX_STOPS = 256;
    /** After this long a page is handed over as it is, so that searches take turns. */
    static final long TURN_MS = 1_000;

    private record Stop(int log, Checkpoint at) {}

    private final Settings settings;
    private final StoredLogs logs;
    private final ArchiveSearch archive;
    private final ExecutorService thread = Pools.start("event-search", 1, Thread.MIN_PRIORITY);
    private final Semaphore places = new Semaphore(MAX_WAITING);
    /** Where recent pages ended. A log's own checkpoints can be minutes apart, which each page would read again. */
    private final Deque<Stop> stops = new ArrayDeque<>();

    public LogSearch(Settings settings, StoredLogs logs, ArchiveSearch archive, RpcRegistry peerPort) {
        this.archive = archive;
        this.settings = settings;
        this.logs = logs;
        peerPort.register(
                LogPage.METHOD,
                body -> answer(Json.decodeExactly(body, LogPage.Order.class)).thenApply(LogPage::encode));
    }

    private CompletableFuture<LogPage> answer(LogPage.Order order) {
        if (!places.tryAcquire()) {
            return CompletableFuture.completedFuture(
                    LogPage.refused(429, "too many searches for events are under way"));
        }
        return logs.confirmedExtent(order.after().log(), order.after().loggedS())
                .thenCompose(extent -> {
                    Checkpoint from = extent.from();
                    return from == null
                            ? archive.answer(order, extent)
                            : CompletableFuture.supplyAsync(() -> search(order, extent, from), thread);
                })
                .whenComplete((page, failure) -> places.release());
    }

    private LogPage search(LogPage.Order order, StoredLogs.Extent extent, Checkpoint from) {
        EventPage page = new EventPage(order.query(), order.after(), order.limit());
        long lastS = Math.max(order.query().among(settings).lastInTimeS(), extent.lastBackfillS());
        try {
            boolean ended = order.limit() > 0 && walk(order.after().log(), from, extent.index(), lastS, page);
            return LogPage.of(page, ended, order, extent.routing(), settings);
        } catch (IOException e) {
            return LogPage.refused(503, "log " + order.after().log() + " could not be read: " + e.getMessage());
        }
    }

    /** Returns whether the log has no more for the query. */
    private boolean walk(int log, Checkpoint from, long lastIndex, long lastS, EventPage page) throws IOException {
        long untilMs = Loop.nowMs() + TURN_MS;
        Checkpoint passed = nearestStop(log, from, page.cursor().loggedS());
        LogWalk walk = new LogWalk(settings, passed);
        while (walk.index() < lastIndex && walk.timeS() <= lastS) {
            List<Replica.Entry> entries = logs.read(log, walk.index() + 1, READ_BYTES);
            if (entries.isEmpty()) {
                throw new IOException("its replica is being rebuilt");
            }
            for (Replica.Entry entry : entries) {
                long beforeS = walk.timeS();
                walk.read(entry.index(), PartitionEntry.decode(entry.bytes()), page);
                page.reach(walk.timeS());
                boolean canStop = !page.isFull() && settings.flushesBetween(beforeS, walk.timeS());
                passed = canStop ? walk.checkpoint() : passed;
                if (page.isFull() || (canStop && Loop.nowMs() >= untilMs)) {
                    remember(new Stop(log, passed));
                    return false;
                }
            }
        }
        return true;
    }

    private Checkpoint nearestStop(int log, Checkpoint from, long loggedS) {
        return stops.stream()
                .filter(stop -> stop.log == log && stop.at.timeS() <= loggedS && stop.at.timeS() > from.timeS())
                .map(Stop::at)
                .max(Comparator.comparingLong(Checkpoint::timeS))
                .orElse(from);
    }

    private void remember(Stop stop) {
        stops.removeIf(same -> same.log == stop.log && same.at.timeS() == stop.at.timeS());
        stops.add(stop);
        if (stops.size() > MAX_STOPS) {
            stops.remove();
        }
    }

    @Override
    public void close() {
        thread.shutdown(); // An interrupt would close the log's file.
    }
}
