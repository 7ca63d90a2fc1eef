package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Inboxes.Seat;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The life of an inbox. None of its steps goes on the trail, since each node takes them whenever senders come and go. */
final class InboxRules {
    /** A retired inbox stays until its events are delivered, so while a log is down they would pile up. */
    private static final int MOST_OF_A_NODE = 4;

    private final ControlState state;

    InboxRules(ControlState state) {
        this.state = state;
    }

    void follow(Change.OfInbox change) {
        if (change instanceof Change.PlaceInbox place) {
            place(place);
        } else if (change instanceof Change.RegisterInbox register) {
            state.inboxes = state.inboxes.withSeats(seats -> seats.computeIfPresent(
                    register.inbox(),
                    (inbox, seat) -> seat.registeredS() > 0 ? seat : seat.registeredAt(state.timeS())));
        } else if (change instanceof Change.RetireInbox retire) {
            retire(List.of(retire.inbox()));
        } else if (change instanceof Change.SignOffInbox drained) {
            state.inboxes = state.inboxes.withSeats(seats -> seats.remove(drained.inbox()));
        }
        String closer = state.inboxes.closer();
        if (closer != null && state.inboxes.seats().isEmpty()) {
            cancelClosing();
            new ClusterRules(state, closer).setClosed(true);
        }
    }

    private void place(Change.PlaceInbox place) {
        if (mayPlace(place.owner())) {
            state.inboxes = state.inboxes.with(new Seat(place.owner(), place.processes(), state.timeS(), 0, false));
        }
    }

    boolean mayPlace(String owner) {
        Routing routing = state.timeline.routing();
        List<Seat> owned = state.inboxes.seats().values().stream()
                .filter(seat -> seat.owner().equals(owner))
                .toList();
        return routing.clusterVersion() >= ClusterVersion.THIRD
                && !routing.closed()
                && state.inboxes.closer() == null
                && state.timeS() > 0
                && owned.size() < MOST_OF_A_NODE
                && owned.stream().allMatch(Seat::retired);
    }

    private void retire(Iterable<Integer> inboxes) {
        state.inboxes = state.inboxes.withSeats(
                seats -> inboxes.forEach(inbox -> seats.computeIfPresent(inbox, (same, seat) -> retired(seat))));
    }

    /** One that has not registered has stored nothing, and now never will. */
    private static @Nullable Seat retired(Seat seat) {
        return seat.registeredS() == 0 ? null : seat.asRetired();
    }

    /**
     * A closed log takes nothing, so every inbox must first deliver what it has.
     *
     * @return whether the logs must wait. They then close as the last inbox signs off.
     */
    boolean beginClosing(String actor) {
        retire(state.inboxes.seats().keySet());
        Inboxes left = state.inboxes;
        if (!left.seats().isEmpty() && left.closer() == null) {
            state.inboxes = left.withCloser(actor);
        }
        return !left.seats().isEmpty();
    }

    void cancelClosing() {
        state.inboxes = state.inboxes.closer() == null ? state.inboxes : state.inboxes.withCloser(null);
    }
}
