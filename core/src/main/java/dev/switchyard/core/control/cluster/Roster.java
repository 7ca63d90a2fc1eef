package dev.switchyard.core.control.cluster;

import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, and where replicas are. Every node keeps a copy.
 *
 * @param moves where groups are going, one replica at a time
 * @param replaceAfterS how long a node may be down before its replicas are rebuilt elsewhere
 * @param births null unless the logs have just split
 */
public record Roster(
        long revision,
        NavigableMap<String, Seat> seats,
        NavigableMap<GroupId, List<String>> placement,
        NavigableMap<GroupId, List<String>> moves,
        long replaceAfterS,
        @Nullable Births births) {
    private static final long DEFAULT_REPLACE_AFTER_S = 60;
    private static final int ZONE_PATIENCE = 15;

    /** A node has {@code started} once control has heard from it. After that it never founds a replica again. */
    public record Seat(Member member, boolean started, boolean draining) {}

    public static Roster founding(Charter charter) {
        NavigableMap<String, Seat> seats = new TreeMap<>();
        charter.founders().forEach(member -> seats.put(member.name(), new Seat(member, false, false)));
        return new Roster(0, seats, Placement.founding(charter), new TreeMap<>(), DEFAULT_REPLACE_AFTER_S, null);
    }

    /**
     * For a whole zone, which mostly comes back. A rebuild would copy a third of all data over the busiest links, into too few
     * zones, and then copy it back.
     */
    public long replaceZoneAfterS() {
        return ZONE_PATIENCE * replaceAfterS;
    }

    public List<Member> members() {
        return seats.values().stream().map(Seat::member).toList();
    }

    public List<Member> members(List<String> names) {
        return names.stream()
                .map(seats::get)
                .filter(Objects::nonNull)
                .map(Seat::member)
                .toList();
    }

    public List<String> nodesOf(GroupId group) {
        return placement.getOrDefault(group, List.of());
    }

    /** Where a group will be once any move has ended. */
    public List<String> goalOf(GroupId group) {
        return moves.getOrDefault(group, nodesOf(group));
    }

    /** The nodes that a group is on, or on its way to. */
    public List<String> placesOf(GroupId group) {
        return Stream.concat(nodesOf(group).stream(), goalOf(group).stream())
                .distinct()
                .toList();
    }

    /** Whether a group is on that node, or on its way there. */
    public boolean places(GroupId group, String node) {
        return nodesOf(group).contains(node) || goalOf(group).contains(node);
    }

    /** The node that a group is being moved to, if any. */
    public Optional<String> newcomer(GroupId group) {
        return goalOf(group).stream()
                .filter(node -> !nodesOf(group).contains(node))
                .findAny();
    }

    public List<GroupId> groupsOn(String node) {
        return placement.keySet().stream()
                .filter(group -> nodesOf(group).contains(node))
                .toList();
    }

    public boolean draining(String node) {
        Seat seat = seats.get(node);
        return seat != null && seat.draining();
    }

    public Roster withSeats(Consumer<NavigableMap<String, Seat>> change) {
        NavigableMap<String, Seat> changed = new TreeMap<>(seats);
        change.accept(changed);
        return new Roster(revision + 1, changed, placement, moves, replaceAfterS, births);
    }

    public Roster withMoves(Map<GroupId, List<String>> begun, Map<GroupId, List<String>> ended) {
        NavigableMap<GroupId, List<String>> placed = new TreeMap<>(placement);
        placed.putAll(ended);
        NavigableMap<GroupId, List<String>> moving = new TreeMap<>(moves);
        moving.keySet().removeAll(ended.keySet());
        moving.putAll(begun);
        return new Roster(revision + 1, seats, placed, moving, replaceAfterS, births);
    }

    public Roster withReplaceAfter(long seconds) {
        return new Roster(revision + 1, seats, placement, moves, seconds, births);
    }

    /** Each new log starts on its parent's nodes. */
    public Roster withBirths(Births begun) {
        NavigableMap<GroupId, List<String>> placed = new TreeMap<>(placement);
        LogCount split = begun.count();
        for (int log = split.logs() / 2; log < split.logs(); log++) {
            placed.put(GroupId.partition(log), nodesOf(GroupId.partition(split.parentOf(log))));
        }
        return new Roster(revision + 1, seats, placed, moves, replaceAfterS, begun);
    }

    /** Whether the split that makes so many logs is known to be over. */
    public boolean hasFounded(int logs) {
        return placement.containsKey(GroupId.partition(logs - 1))
                && (births == null || births.count().logs() > logs);
    }

    public Roster withoutBirths() {
        return new Roster(revision + 1, seats, placement, moves, replaceAfterS, null);
    }
}
