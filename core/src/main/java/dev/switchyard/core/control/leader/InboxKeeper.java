package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Inboxes.Seat;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives nodes the inboxes that they ask for, and turns what those release into floors. */
final class InboxKeeper {
    /** In this time a new inbox elects its owner and registers, or else it is given up. */
    private static final long OPENS_WITHIN_S = 10;

    /** An inbox that has lost a replica is replaced, since the loss of a second would hold every log. */
    private static final long REPLACE_AFTER_MS = 10_000;

    private static final int MOST_WARNINGS = 5;

    private final ControlState state;
    private final NodeReports census;
    private final Map<Integer, Floors> released = new HashMap<>();
    private final Set<String> wanting = new TreeSet<>();
    private final List<Change> asked = new ArrayList<>();

    InboxKeeper(ControlState state, NodeReports census) {
        this.state = state;
        this.census = census;
    }

    void hear(String node, InboxNews news) {
        if (news.wanted()) {
            wanting.add(node);
        }
        for (InboxNews.Release release : news.releases()) {
            Seat seat = state.inboxes().seats().get(release.inbox());
            if (seat == null) {
                continue;
            }
            released.merge(release.inbox(), release.floors(), Floors::raisedTo);
            if (release.drained()) {
                asked.add(new Change.SignOffInbox(release.inbox()));
            } else if (seat.registeredS() == 0) {
                asked.add(new Change.RegisterInbox(release.inbox()));
            }
        }
    }

    /** Null while there is no inbox. They are true even if this leader is deposed, or its state lags. */
    @Nullable
    Floors floors() {
        if (state.inboxes().seats().isEmpty()) {
            return null;
        }
        List<Floors> all = new ArrayList<>();
        // For the inboxes that have yet to register.
        all.add(Floors.all(state.timeS() + Floors.SLACK_S));
        state.inboxes().seats().forEach((inbox, seat) -> {
            if (seat.registeredS() > 0) {
                Floors first = Floors.all(seat.registeredS() + Floors.SLACK_S);
                all.add(released.getOrDefault(inbox, first).raisedTo(first));
            }
        });
        return Floors.lowestOf(all);
    }

    /** Empty unless a log waits that could go on now, ahead of the next tick. */
    Optional<Floors> overdueFloors() {
        Floors logged = state.hold().floors();
        if (logged == null || logged.leastS() >= state.timeS()) {
            return Optional.empty();
        }
        Floors raised = logged.raisedTo(Objects.requireNonNull(floors()));
        return raised.equals(logged) ? Optional.empty() : Optional.of(raised);
    }

    /** The inboxes that hold every log. One that waits for a single log is that log's trouble. */
    List<String> warnings() {
        long heldS = state.hold().knownFloors().commonS();
        return state.inboxes().seats().entrySet().stream()
                .filter(each -> each.getValue().registeredS() > 0 && state.timeS() - heldS > Inboxes.NOTABLE_HOLD_S)
                .filter(each ->
                        released.getOrDefault(each.getKey(), Floors.all(0)).commonS() <= heldS)
                .limit(MOST_WARNINGS)
                .map(each -> warning(each.getKey(), each.getValue(), state.timeS() - heldS))
                .toList();
    }

    private String warning(int inbox, Seat seat, long heldForS) {
        String remedy = state.inboxes().givenUp().contains(inbox)
                ? "Giving it up did not finish. Run `switchyard give-up-inbox %1$s --yes` again."
                : "It needs two of %3$s. If two are up with empty disks, run `switchyard declare-current` for one of those, even if you have before."
                        + " If no two can come back, see `switchyard give-up-inbox --help`.";
        return ("%1$s may have stored events that no log has yet, so every window has waited for it for %2$s. "
                        + remedy)
                .formatted(GroupId.inbox(inbox), Durations.format(heldForS), String.join(", ", seat.nodes()));
    }

    /** What is called for since the last look. Nodes repeat their news, so a lost change needs no retry. */
    List<Change> look(long nowMs) {
        List<Change> changes = new ArrayList<>(asked);
        asked.clear();
        released.keySet().retainAll(state.inboxes().seats().keySet());
        state.inboxes().seats().forEach((inbox, seat) -> {
            if (!seat.retired() && isSpent(seat, wanting.remove(seat.owner()), nowMs)) {
                changes.add(new Change.RetireInbox(inbox));
            }
        });
        wanting.removeIf(node -> !state.mayPlaceInbox(node));
        if (!wanting.isEmpty()) {
            var placement = new InboxPlacement(state.roster(), state.inboxes(), node -> canHold(node, nowMs));
            wanting.forEach(
                    owner -> placement.place(owner).ifPresent(nodes -> changes.add(placed(owner, nodes, nowMs))));
        }
        wanting.clear();
        return changes;
    }

    /** @param ownerWants another, so it does not lead this one */
    private boolean isSpent(Seat seat, boolean ownerWants, long nowMs) {
        boolean isOverdue = state.timeS() - seat.placedS() > OPENS_WITHIN_S;
        return (isOverdue && (ownerWants || seat.registeredS() == 0))
                || isUnfit(seat.owner(), nowMs)
                || (seat.processes().keySet().stream().anyMatch(node -> isUnfit(node, nowMs))
                        && fitGroups(nowMs).findAny().isPresent());
    }

    private boolean isUnfit(String node, long nowMs) {
        return state.roster().draining(node)
                || census.silentMs(node, nowMs) > REPLACE_AFTER_MS
                || census.diskLow(node, nowMs);
    }

    /** Without any, as on three nodes with one down, an inbox on two replicas is the best that there can be. */
    private Stream<Map.Entry<GroupId, List<String>>> fitGroups(long nowMs) {
        return state.roster().placement().entrySet().stream()
                .filter(group -> group.getValue().stream().allMatch(node -> canHold(node, nowMs)));
    }

    private Change placed(String owner, List<String> nodes, long nowMs) {
        Map<String, Long> processes = new TreeMap<>();
        nodes.forEach(node -> processes.put(
                node, Objects.requireNonNull(census.up(node, nowMs)).beat().process()));
        return new Change.PlaceInbox(owner, processes);
    }

    private boolean canHold(String node, long nowMs) {
        return census.up(node, nowMs) != null && !state.roster().draining(node) && !census.diskLow(node, nowMs);
    }
}
