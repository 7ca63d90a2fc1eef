package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Waits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** What a leader keeps of a batch until it is applied: its identities, and the replies that wait for it. */
final class Draft {
    private record Waiting(Verdicts verdicts, long sinceMs, Consumer<Verdicts> reply) {}

    final long number;
    final Fingerprints fingerprints;
    long appendedAtMs;
    int bytes;

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private boolean urgent;
    private long wantedByMs = Long.MAX_VALUE;

    /** The list must be empty. */
    Draft(long number, Fingerprints fingerprints) {
        this.number = number;
        this.fingerprints = fingerprints;
    }

    /** Refusals and duplicates wait too: each is only as good as the log that it was judged against. */
    void await(Verdicts verdicts, long nowMs, Consumer<Verdicts> reply) {
        urgent = true;
        awaitAnyEntry(verdicts, nowMs, reply);
    }

    /** It calls for an entry only at that time. */
    void awaitUntil(long untilMs, Verdicts verdicts, long nowMs, Consumer<Verdicts> reply) {
        wantedByMs = Math.min(wantedByMs, untilMs);
        awaitAnyEntry(verdicts, nowMs, reply);
    }

    long wantedByMs() {
        return waiting.isEmpty() ? Long.MAX_VALUE : wantedByMs;
    }

    /** It calls for no entry of its own. */
    void awaitAnyEntry(Verdicts verdicts, long nowMs, Consumer<Verdicts> reply) {
        waiting.add(new Waiting(verdicts, nowMs, reply));
    }

    boolean isAwaited() {
        return urgent && !waiting.isEmpty();
    }

    void confirm() {
        waiting.forEach(each -> each.reply.accept(each.verdicts.with(Waits.inBatch(each.sinceMs, appendedAtMs))));
        waiting.clear();
    }

    /** Gives up on the replies that have waited since before this time. */
    void doubtBefore(long timeMs) {
        while (!waiting.isEmpty() && waiting.element().sinceMs < timeMs) {
            waiting.remove().reply.accept(Verdicts.of(Verdicts.Outcome.IN_DOUBT));
        }
    }
}
