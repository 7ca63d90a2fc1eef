package dev.switchyard.core.feed;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The run of a build from before a patch. It goes on committing while the new build's run replays, which takes a cold
 * JVM seconds on a busy core. The ledger takes each tick from whichever run has it first.
 */
final class Handover implements Feed.Sink {
    private final Feed old;
    private final FeedHost host;
    private long finishedS;

    Handover(Feed old, long cursorS, FeedHost host) {
        this.old = old;
        this.host = host;
        finishedS = cursorS;
    }

    /** Then it must end before the chunk is offered, since two runs' chunks of one tick spoil each other. */
    boolean isOvertakenBy(Commit chunk) {
        return chunk.toS() > finishedS;
    }

    void applied(long previousIndex, long index, Bytes entry) {
        old.applied(previousIndex, index, entry);
    }

    void end() {
        old.close();
    }

    @Override
    public boolean hasRoom() {
        return host.hasRoom();
    }

    @Override
    public void committed(Commit chunk) {
        host.offer(chunk);
        if (chunk.last()) {
            finishedS = chunk.toS();
        }
    }

    @Override
    public void failed(WorkerReport.@Nullable Stuck stuck) {
        // The new run covers the same events, and only its failure is the version's.
    }
}
