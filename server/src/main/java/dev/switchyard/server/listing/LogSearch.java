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
    /** Near where recent pages ended, for searches that are not paused here. A log's own checkpoints can be minutes apart, which each page would read again. */
    private final Deque<Stop> stops = new ArrayDeque<>();

    private final PausedSearches<Reading> paused = new PausedSearches<>();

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
        int log = order.after().log();
        PausedSearches.Paused<Reading> last = paused.resume(order);
        EventPage page = last == null ? new EventPage(order.query(), order.after(), order.limit()) : last.page();
        Reading reading = last == null
                ? new Reading(log, nearestStop(log, from, order.after().loggedS()))
                : last.reading();
        long lastS = Math.max(order.query().among(settings).lastInTimeS(), extent.lastBackfillS());
        try {
            boolean ended = order.limit() > 0 && reading.fill(page, extent.index(), lastS);
            LogPage found = LogPage.of(page, ended, order, extent.routing(), settings);
            if (order.limit() > 0 && !ended) {
                remember(new Stop(log, reading.passed));
                if (found.events().length() < TenantEventsRoute.ENOUGH_BYTES) {
                    paused.put(order.query(), page, reading);
                } else {
                    // While this page is on its way to the client.
                    thread.execute(() ->
                            reading.fillAhead(paused.putAhead(order.query(), page, reading), extent.index(), lastS));
                }
            }
            return found;
        } catch (IOException e) {
            return LogPage.refused(503, "log " + log + " could not be read: " + e.getMessage());
        }
    }

    /** One way through a log, which may feed many pages. */
    private final class Reading {
        private final int log;
        private final LogWalk walk;
        private final Deque<Replica.Entry> unread = new ArrayDeque<>();
        /** The last checkpoint from which another reading would miss nothing. */
        Checkpoint passed;

        Reading(int log, Checkpoint from) {
            this.log = log;
            passed = from;
            walk = new LogWalk(settings, from);
        }

        /** Returns whether the log has no more for the query. */
        boolean fill(EventPage page, long lastIndex, long lastS) throws IOException {
            long untilMs = Loop.nowMs() + TURN_MS;
            while (!page.isFull() && walk.index() < lastIndex && walk.timeS() <= lastS) {
                long beforeS = walk.timeS();
                Replica.Entry entry = nextEntry();
                walk.read(entry.index(), PartitionEntry.decode(entry.bytes()), page);
                page.reach(walk.timeS());
                if (!page.isFull() && settings.flushesBetween(beforeS, walk.timeS())) {
                    passed = walk.checkpoint();
                    if (Loop.nowMs() >= untilMs) {
                        return false;
                    }
                }
            }
            return !page.isFull();
        }

        void fillAhead(EventPage page, long lastIndex, long lastS) {
            try {
                fill(page, lastIndex, lastS);
            } catch (IOException e) {
                // Whoever asks for the page goes on from here, and hears of it.
            }
        }

        private Replica.Entry nextEntry() throws IOException {
            if (unread.isEmpty() && !unread.addAll(logs.read(log, walk.index() + 1, READ_BYTES))) {
                throw new IOException("its replica is being rebuilt");
            }
            return unread.remove();
        }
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
