package dev.switchyard.load.verify;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers the batches, and knows which are answered. The verifier's lock guards all but {@link #issue}. */
final class Tickets {
    private final AtomicLong issued = new AtomicLong();
    private final Set<Long> answeredOutOfTurn = new HashSet<>();
    private long answeredBefore;

    long issue() {
        return issued.getAndIncrement();
    }

    long issued() {
        return issued.get();
    }

    void answer(long number) {
        answeredOutOfTurn.add(number);
        while (answeredOutOfTurn.remove(answeredBefore)) {
            answeredBefore++;
        }
    }

    long answeredBefore() {
        return answeredBefore;
    }

    int unanswered() {
        return (int) (issued() - answeredBefore - answeredOutOfTurn.size());
    }
}
