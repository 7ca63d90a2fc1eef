package dev.switchyard.client;

import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What became of each event of a batch, by its index in the batch. Only {@link #get} makes an object. */
public interface BatchResult {
    int size();

    Verdict verdict(int event);

    /** The log time, in Unix seconds, at which an {@code ACCEPTED} event was accepted, or by which a {@code STORED} one counts. */
    long loggedAtS(int event);

    /**
     * Whether some attempt got no answer. If so, a {@code DUPLICATE} may be of this very event. If not, an
     * {@code UNKNOWN} event was certainly not accepted.
     */
    boolean wasInDoubt(int event);

    /**
     * Whether a {@code TOO_LATE} event may have counted earlier, since the cluster has forgotten identities with such a
     * time. If not, it has never counted.
     */
    default boolean mayHaveCounted(int event) {
        return false;
    }

    /** Why the event is {@code INVALID} or {@code UNKNOWN}; otherwise null. */
    @Nullable
    String problem(int event);

    /** Whether some event is {@code UNKNOWN} because a node was overloaded. */
    boolean overloaded();

    default int count(Verdict verdict) {
        int count = 0;
        for (int event = 0; event < size(); event++) {
            count += verdict(event) == verdict ? 1 : 0;
        }
        return count;
    }

    default SendResult get(int event) {
        Verdict verdict = verdict(event);
        Instant loggedAt = verdict == Verdict.ACCEPTED ? Instant.ofEpochSecond(loggedAtS(event)) : null;
        Instant loggedBy = verdict == Verdict.STORED ? Instant.ofEpochSecond(loggedAtS(event)) : null;
        return new SendResult(verdict, loggedAt, wasInDoubt(event), problem(event), mayHaveCounted(event), loggedBy);
    }
}
