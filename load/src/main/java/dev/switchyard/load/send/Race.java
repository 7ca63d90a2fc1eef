package dev.switchyard.load.send;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Verdict;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch that may be sent to a second node while the first still has it. Its ack is the first copy's. Its verdicts wait
 * for both, since each event may win in either, and so the checks stay as strict as for one copy. Any thread may call it.
 */
final class Race {
    /** Of two copies' verdicts, the one that is earlier here says more of whether the event counts. */
    private static final List<Verdict> TELLING =
            List.of(Verdict.ACCEPTED, Verdict.STORED, Verdict.DUPLICATE, Verdict.UNKNOWN);

    private final Batch batch;
    private final Runnable done;
    private final Consumer<String> problems;
    private @Nullable Batch copy;
    private int running = 1;

    Race(Batch batch, Runnable done, Consumer<String> problems) {
        this.batch = batch;
        this.done = done;
        this.problems = problems;
    }

    /** The batch for the second node, or null if it is too late for one. */
    synchronized @Nullable Batch second() {
        if (running == 0) {
            return null;
        }
        running++;
        copy = batch.unanswered();
        return copy;
    }

    /** Call it once for each copy. */
    void ended() {
        synchronized (this) {
            if (--running > 0) {
                return;
            }
            if (copy != null) {
                merge(copy);
            }
        }
        done.run();
    }

    private void merge(Batch second) {
        batch.hedged = true;
        if (second.ackedNs - batch.ackedNs < 0) {
            batch.ackedNs = second.ackedNs;
            batch.timing = second.timing;
        }
        for (int event = 0; event < batch.size; event++) {
            Verdict other = second.verdict(event);
            if (other == Verdict.ACCEPTED && batch.verdict(event) == Verdict.ACCEPTED) {
                problems.accept("an event that was sent to two nodes was accepted by both");
            }
            boolean storedSooner = other == Verdict.STORED
                    && batch.verdict(event) == other
                    && second.loggedAtS[event] < batch.loggedAtS[event];
            if (storedSooner || rank(other) < rank(batch.verdict(event))) {
                batch.answer(event, other, second.loggedAtS[event]);
            }
            batch.inDoubt[event] |= second.inDoubt[event];
        }
    }

    private static int rank(Verdict verdict) {
        return TELLING.contains(verdict) ? TELLING.indexOf(verdict) : TELLING.size();
    }
}
