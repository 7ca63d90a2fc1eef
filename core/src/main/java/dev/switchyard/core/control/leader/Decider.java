package dev.switchyard.core.control.leader;

import dev.switchyard.core.Log;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Decision;
import dev.switchyard.core.timeline.Floors;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's only writer of ticks and decisions. One decision is on its way at a time, and the changes that are proposed
 * meanwhile share the next. Ticks never wait for it: a decision counts on those that are ahead of it in the log, so it takes
 * effect however long a commit takes.
 */
final class Decider {
    private final ControlState state;
    private final Log log;
    private final Predicate<Change> forbidden;
    private final Consumer<Change> onSettled;
    private final ControlEntry.Barrier barrier;
    /** The leader proposes a change again at each look, for as long as it is called for. */
    private final Set<Change> waiting = new LinkedHashSet<>();

    private final List<Long> ticksOnTheirWayS = new ArrayList<>();
    private @Nullable Sent sent;
    private boolean caughtUp;
    /** While it tells of changes, which may be proposed again at once. */
    private boolean settling;

    private static final class Sent {
        final Decision.Basis basis;
        final List<Change> changes;
        boolean doubted;

        Sent(Decision.Basis basis, List<Change> changes) {
            this.basis = basis;
            this.changes = changes;
        }
    }

    /** @param onSettled hears of each change once it has had its effect, or its decision is void or in doubt */
    Decider(ControlState state, Log log, Predicate<Change> forbidden, Consumer<Change> onSettled, long nowMs) {
        this.state = state;
        this.log = log;
        this.forbidden = forbidden;
        this.onSettled = onSettled;
        barrier = new ControlEntry.Barrier(nowMs);
    }

    /** Whether the state has all that earlier leaders logged. Call it until it does, since nothing is decided before. */
    boolean catchUp() {
        if (!caughtUp) {
            log.append(barrier.encode(), () -> {});
        }
        return caughtUp;
    }

    void tick(long timeS, @Nullable Floors floors) {
        ticksOnTheirWayS.add(timeS);
        log.append(new ControlEntry.Tick(timeS, floors).encode(), () -> ticksOnTheirWayS.remove(Long.valueOf(timeS)));
    }

    /** Between two ticks. No decision depends on floors, so none is made void. */
    void raise(Floors floors) {
        log.append(new ControlEntry.Tick(0, floors).encode(), () -> {});
    }

    void propose(Change change) {
        if (waiting.add(change)) {
            catchUp();
        }
        decide();
    }

    void applied(ControlEntry entry) {
        caughtUp |= entry.equals(barrier);
        ticksOnTheirWayS.removeIf(tickS -> tickS <= state.timeS());
        Sent last = sent;
        if (last != null
                && (last.basis.hasPassed(state)
                        || (entry instanceof Decision decision
                                && decision.basis().equals(last.basis)))) {
            settle(last);
        }
        decide();
    }

    private void settle(Sent ended) {
        sent = null;
        settling = true;
        try {
            ended.changes.forEach(onSettled);
        } finally {
            settling = false;
        }
    }

    private void decide() {
        while (caughtUp && !settling && sent == null && !waiting.isEmpty()) {
            List<Change> changes = waiting.stream().filter(forbidden.negate()).toList();
            waiting.clear();
            Decision.Basis basis = new Decision.Basis(state.decisions(), state.timeS(), List.copyOf(ticksOnTheirWayS));
            Decision decision = state.decide(basis, changes);
            Sent next = new Sent(basis, changes);
            if (decision == null) {
                settle(next);
            } else {
                sent = next;
                log.append(decision.encode(), () -> next.doubted = true);
            }
        }
    }

    /** Gives up on a decision that is in doubt. If it is applied after all, the next is void, since both have one number. */
    void look() {
        if (sent != null && sent.doubted) {
            settle(sent);
            decide();
        }
    }
}
