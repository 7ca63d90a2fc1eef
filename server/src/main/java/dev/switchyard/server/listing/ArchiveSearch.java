package dev.switchyard.server.listing;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchivedEvents;
import dev.switchyard.core.archive.Segment;
import dev.switchyard.core.archive.SegmentScan;
import dev.switchyard.core.archive.WantedEvents;
import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.archive.NodeArchive;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.runtime.Loop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Searches the archive for what a log no longer has. Its threads are its own, so that a slow store holds up no search of a log. */
public final class ArchiveSearch implements AutoCloseable {
    private final Settings settings;
    private final NodeArchive archive;
    private final PausedSearches<Reading> paused = new PausedSearches<>();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("archive-search", true, Thread.MIN_PRIORITY));

    public ArchiveSearch(Settings settings, NodeArchive archive) {
        this.settings = settings;
        this.archive = archive;
    }

    CompletableFuture<LogPage> answer(LogPage.Order order, StoredLogs.Extent log) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return search(order, log);
                    } catch (ArchiveException e) {
                        return LogPage.refused(e.isLasting() ? 410 : 503, String.valueOf(e.getMessage()));
                    }
                },
                threads);
    }

    private LogPage search(LogPage.Order order, StoredLogs.Extent log) {
        long loggedS = order.after().loggedS();
        ArchivedEvents view = archive.view(order.after().log(), loggedS);
        boolean joins = view != null && view.throughS() >= log.oldestS();
        long keptFromS = view != null && joins ? view.wholeFromS() : log.oldestS();
        if (view == null || loggedS < keptFromS) {
            return LogPage.refused(
                    410,
                    "events are kept only from "
                            + WantedEvents.firstWholeTime(Math.min(keptFromS, log.oldestS()), settings) + " on");
        }
        WantedEvents wanted = order.query().among(settings).loggedFrom(loggedS);
        PausedSearches.Paused<Reading> last = paused.resume(order);
        EventPage page = last == null ? new EventPage(order.query(), order.after(), order.limit()) : last.page();
        Reading reading = last == null ? new Reading(view.scan(wanted), view.throughS()) : last.reading();
        boolean hasMore = order.limit() > 0 && !reading.fill(page);
        boolean ended = page.cursor().loggedS() > Math.max(wanted.lastInTimeS(), log.lastBackfillS());
        LogPage found = LogPage.of(page, ended && !page.isFull(), order, log.routing(), settings);
        if (hasMore) {
            paused.put(order.query(), page, reading);
        }
        return found;
    }

    /** @param throughS how far the archive reached when the scan began */
    private record Reading(SegmentScan scan, long throughS) {
        /** Returns whether the scan has no more. */
        boolean fill(EventPage page) {
            long firstS = page.cursor().loggedS();
            long untilMs = Loop.nowMs() + LogSearch.TURN_MS;
            while (!page.isFull() && (Loop.nowMs() < untilMs || page.cursor().loggedS() == firstS)) {
                Segment segment = scan.next();
                if (segment == null) {
                    page.reach(throughS);
                    return true;
                }
                segment.forEach(page);
                page.reach(segment.header().throughS());
            }
            return false;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
