package dev.switchyard.server.audit;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Widths;
import dev.switchyard.server.partition.Replay;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** The input logs that one machine leads, as {@link LogQuestions} needs them. The simulator has its own. */
public interface LedLogs {
    boolean leads(int log);

    /** Completes once a majority has shown that this machine still led the log after the call. */
    CompletableFuture<Void> confirmLeading(int log);

    /** Fails unless the log holds every event from this time on. */
    CompletableFuture<Void> requireLogFrom(int log, long timeS);

    /**
     * Whether the ledger gets, within that time, every backfill that is in the log now; or those of one bucket.
     *
     * @param urgent whether an invoice waits, for which a large backfill gathers no longer
     */
    CompletableFuture<Boolean> hasRecorded(int log, OptionalInt bucket, boolean urgent, Duration patience);

    /** As of all that the log has applied. */
    CompletableFuture<Widths> widths(int log);

    /** @param logs how many the asker knows of */
    CompletableFuture<LogDue> due(int log, int logs);

    /** Those of its backfills that the ledger may lack. */
    CompletableFuture<List<WaitingBackfills>> waitingBackfills(int log);

    CompletableFuture<Bytes> replay(Replay replay, Duration patience);
}
