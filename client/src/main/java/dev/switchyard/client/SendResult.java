package dev.switchyard.client;

import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What became of one event.
 *
 * @param verdict {@code UNKNOWN} if the client gave up, was closed, or left a stalled log: send the event again
 * @param loggedAt the log time at which it was accepted; null for any other verdict
 * @param wasInDoubt whether some attempt got no answer, so that a {@code DUPLICATE} may be of this very event
 * @param problem why it is invalid or unknown
 * @param mayHaveCounted whether a {@code TOO_LATE} event may have counted earlier; if not, it has never counted
 * @param loggedBy the log time by which a {@code STORED} event counts; null for any other verdict
 */
public record SendResult(
        Verdict verdict,
        @Nullable Instant loggedAt,
        boolean wasInDoubt,
        @Nullable String problem,
        boolean mayHaveCounted,
        @Nullable Instant loggedBy) {

    public SendResult(
            Verdict verdict,
            @Nullable Instant loggedAt,
            boolean wasInDoubt,
            @Nullable String problem,
            boolean mayHaveCounted) {
        this(verdict, loggedAt, wasInDoubt, problem, mayHaveCounted, null);
    }

    public SendResult(Verdict verdict, @Nullable Instant loggedAt, boolean wasInDoubt, @Nullable String problem) {
        this(verdict, loggedAt, wasInDoubt, problem, false);
    }

    /** Whether an event with this identity is on disk and will count exactly once. */
    public boolean isCounted() {
        return verdict.isCounted();
    }
}
