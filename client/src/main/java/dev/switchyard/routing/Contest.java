package dev.switchyard.routing;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Unanswered events that share an identity and differ. Each waits for the one before it, which may be refused. Once any has
 * counted, the rest are duplicates in any order, and leave together.
 */
final class Contest {
    boolean decided;

    private final Deque<Repeats.Turn> line = new ArrayDeque<>(2);

    Contest(Repeats.Turn first) {
        line.add(first);
    }

    /** The turn that a new event must wait for, if any. */
    Repeats.@Nullable Turn last() {
        while (!line.isEmpty() && line.getLast().unsettled == 0) {
            line.removeLast();
        }
        return decided ? null : line.peekLast();
    }

    void join(Repeats.Turn turn) {
        while (!line.isEmpty() && line.getFirst().unsettled == 0) {
            line.removeFirst();
        }
        line.add(turn);
    }
}
