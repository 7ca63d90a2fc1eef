package dev.switchyard.server.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Dates a command that does not say what its sender has seen. A request may have lain unread for as long as this
 * process stood still, so one that is read just after a pause dates from before it.
 */
final class SeenRevision {
    static final long LOOK_EVERY_MS = 100;

    private static final long PAUSE_MS = 1000;

    /** By then the node has read all that was waiting. */
    private static final long BACKLOG_MS = 2000;

    private final LongSupplier nowMs;
    private final LongSupplier ownRevision;
    private long lookedMs;
    private long backlogEndsMs;
    private long revision;

    SeenRevision(LongSupplier nowMs, LongSupplier ownRevision) {
        this.nowMs = nowMs;
        this.ownRevision = ownRevision;
        lookedMs = backlogEndsMs = nowMs.getAsLong();
    }

    /** The node's own copy of the revision, or the one from before a pause. Call it every {@link #LOOK_EVERY_MS}. */
    synchronized long look() {
        // Read first, since the process may stop between any two lines.
        long own = ownRevision.getAsLong();
        long atMs = nowMs.getAsLong();
        if (atMs - lookedMs >= PAUSE_MS) {
            backlogEndsMs = atMs + BACKLOG_MS;
        }
        lookedMs = atMs;
        revision = atMs < backlogEndsMs ? revision : own;
        return revision;
    }

    /** For a request that was just read. The node's copy may lack the sender's last command, so a prompt leader knows better. */
    CompletableFuture<Long> date(CompletableFuture<Long> leaders) {
        long askedMs = nowMs.getAsLong();
        long own = look();
        return leaders.handle((fresh, failure) -> failure == null && isPrompt(askedMs) ? Math.max(own, fresh) : own);
    }

    private synchronized boolean isPrompt(long askedMs) {
        look();
        return askedMs >= backlogEndsMs && lookedMs - askedMs < PAUSE_MS;
    }
}
