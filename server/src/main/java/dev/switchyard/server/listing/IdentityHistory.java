package dev.switchyard.server.listing;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchivedEvents;
import dev.switchyard.core.archive.Segment;
import dev.switchyard.core.archive.SegmentScan;
import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.archive.NodeArchive;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Pools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;

/** Reads the past of the logs that this node leads for an {@link IdentitySearch}, on threads that give way to all others. */
public final class IdentityHistory implements AutoCloseable {
    private static final int READ_BYTES = 1 << 20;
    private static final long TURN_MS = 5_000;

    private final Settings settings;
    private final StoredLogs logs;
    private final NodeArchive archive;
    private final ExecutorService logThread = Pools.start("old-log", 1, Thread.MIN_PRIORITY);
    /** They mostly wait for the store, and a slow one must hold up no search of a log. */
    private final ExecutorService archiveThreads = Pools.start("old-archive", 4, Thread.MIN_PRIORITY);

    public IdentityHistory(Settings settings, StoredLogs logs, NodeArchive archive) {
        this.settings = settings;
        this.logs = logs;
        this.archive = archive;
    }

    public CompletableFuture<Void> search(int log, IdentitySearch search) {
        return logs.confirmedExtent(log, search.fromS()).thenCompose(extent -> {
            Checkpoint from = extent.from();
            return from != null
                    ? CompletableFuture.runAsync(() -> readLog(log, from, extent.index(), search), logThread)
                    : CompletableFuture.runAsync(() -> readArchive(log, extent.oldestS(), search), archiveThreads);
        });
    }

    private void readLog(int log, Checkpoint from, long lastIndex, IdentitySearch search) {
        LogWalk walk = new LogWalk(settings, from);
        long untilMs = Long.MAX_VALUE;
        while (walk.index() < lastIndex) {
            for (Replica.Entry entry : entriesFrom(log, walk.index() + 1)) {
                search.read(walk, entry.index(), entry.bytes());
            }
            // The way from the checkpoint to the search's start does not count, or a busy log's turns would gain
            // little.
            untilMs = search.hasAdvanced() ? Math.min(untilMs, Loop.nowMs() + TURN_MS) : untilMs;
            if (search.isDone() || Loop.nowMs() >= untilMs) {
                return;
            }
        }
        search.end();
    }

    private List<Replica.Entry> entriesFrom(int log, long index) {
        try {
            List<Replica.Entry> entries = logs.read(log, index, READ_BYTES);
            if (entries.isEmpty()) {
                throw new IOException("log " + log + "'s replica is being rebuilt");
            }
            return entries;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readArchive(int log, long logOldestS, IdentitySearch search) {
        try {
            ArchivedEvents view = archive.view(log, search.fromS());
            if (view == null || view.throughS() < logOldestS) {
                search.keptOnlyFrom(logOldestS);
            } else if (view.wholeFromS() > search.fromS()) {
                search.keptOnlyFrom(Math.min(view.wholeFromS(), logOldestS));
            } else {
                read(view.identities(search.buckets(), search.fromS(), search.untilS()), search);
            }
        } catch (ArchiveException e) {
            if (!e.isLasting()) {
                throw e;
            }
            search.keptOnlyFrom(logOldestS); // A segment is missing or changed, and the copy may have been in it.
        }
    }

    private static void read(SegmentScan scan, IdentitySearch search) {
        long untilMs = Loop.nowMs() + TURN_MS;
        for (Segment segment = scan.next(); segment != null; segment = scan.next()) {
            segment.forEach(search);
            segment.arrived().forEach(arrival -> search.carried(arrival.item().identities()));
            search.reach(segment.header().throughS());
            if (search.hasAdvanced() && Loop.nowMs() >= untilMs) {
                return;
            }
        }
    }

    @Override
    public void close() {
        logThread.shutdown(); // An interrupt would close the log's file.
        archiveThreads.shutdownNow();
    }
}
