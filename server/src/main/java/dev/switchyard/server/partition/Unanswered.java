package dev.switchyard.server.partition;

import dev.switchyard.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the runs that a leader has yet to answer, so that a handover can wait for them. Left in doubt, they would fail
 * nearly every request of that moment, and each would be sent again whole. It lives on the partition's loop.
 */
final class Unanswered {
    private int runs;
    private @Nullable CompletableFuture<Void> drained;

    /** Returns the reply to use for a new run, or null if it has been turned away. */
    @Nullable
    Consumer<Verdicts> admit(Consumer<Verdicts> reply) {
        if (drained != null) {
            reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER));
            return null;
        }
        runs++;
        return verdicts -> {
            reply.accept(verdicts);
            if (--runs == 0 && drained != null) {
                drained.complete(null);
            }
        };
    }

    /** Turns new runs away until {@link #reopen}, and completes once all others are answered. */
    CompletableFuture<Void> drain() {
        if (drained == null) {
            drained = runs == 0 ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
        }
        return drained;
    }

    boolean isDraining() {
        return drained != null;
    }

    void reopen() {
        drained = null;
    }
}
