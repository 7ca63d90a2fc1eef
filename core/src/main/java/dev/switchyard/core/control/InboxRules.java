package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Inboxes.Seat;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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
        } else if (change instanceof Change.ForgetInboxes forget
                && state.isBehindOnInboxes(forget.holdRevision(), forget.inboxesRevision())) {
            state.inboxes = state.inboxes.outdoing(forget.holdRevision());
            state.note("(cluster)", "give_up_inbox", "all, since control has lost entries", null);
        }
        closeIfAwaited();
    }

    private void closeIfAwaited() {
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

    /**
     * It takes two steps. The first fixes the span of what the inbox can have promised, and the second lets time go on once the
     * ledger has marked that span.
     */
    Outcome giveUp(Command.GiveUpInbox command, String actor) {
        GroupId group = command.inbox();
        Refusal.unless(group != null && group.isInbox(), "name an inbox as `switchyard status` does, such as inbox-7");
        int inbox = group.inbox();
        Seat seat = state.inboxes.seats().get(inbox);
        boolean begun = state.inboxes.givenUp().contains(inbox);
        if (begun && (command.marked() || seat == null)) {
            state.inboxes = state.inboxes.withSeats(seats -> seats.remove(inbox));
            closeIfAwaited();
            return Outcome.done(group + " is given up", Map.of("inbox", group));
        }
        Floors floors = state.hold().knownFloors();
        if (seat == null || seat.registeredS() == 0) {
            throw Refusal.because(group + " holds no events: it has delivered them all, or never had any");
        }
        if (!begun) {
            Refusal.unless(
                    state.timeS() - floors.commonS() > Inboxes.NOTABLE_HOLD_S,
                    "no inbox holds the windows back, so there is nothing to gain; `switchyard status` names one that does");
            retire(List.of(inbox));
            state.inboxes = state.inboxes.withGivenUp(inbox);
            state.note(actor, "give_up_inbox", group.toString(), null);
        }
        long fromS = Math.max(floors.leastS() - Floors.SLACK_S, seat.registeredS());
        return Outcome.done(
                group + " stores no more", Map.of("stored_from_s", fromS, "stored_through_s", state.timeS()));
    }

    /** Its replicas never move, so the removal of two such nodes would lose what it has yet to deliver. */
    void requireNoneOn(String node) {
        NavigableMap<Integer, Seat> held = state.inboxes.on(node).seats();
        if (!held.isEmpty()) {
            throw Refusal.because(node + " holds a replica of " + GroupId.inbox(held.firstKey())
                    + ". That ends within seconds of a drain, once every log has had its events");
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
