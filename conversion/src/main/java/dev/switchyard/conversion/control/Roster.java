package dev.switchyard.conversion.control;

import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, and where replicas are. Every node keeps a copy.
 *
 * @param moves where groups are going, one replica at a time
 * @param replaceAfterS how long a node may be down before its replicas are rebuilt elsewhere
 * @param births null unless the logs have just split
 */
record Roster(
        long revision,
        NavigableMap<String, Seat> seats,
        NavigableMap<GroupId, List<String>> placement,
        NavigableMap<GroupId, List<String>> moves,
        long replaceAfterS,
        @Nullable Births births) {
    private static final long DEFAULT_REPLACE_AFTER_S = 60;

    /** A node has {@code started} once control has heard from it. After that it never founds a replica again. */
    public record Seat(Member member, boolean started, boolean draining) {}

    public static Roster founding(Charter charter) {
        NavigableMap<String, Seat> seats = new TreeMap<>();
        charter.founders().forEach(member -> seats.put(member.name(), new Seat(member, false, false)));
        var placement =
                dev.switchyard.core.control.cluster.Roster.founding(charter).placement();
        return new Roster(0, seats, placement, new TreeMap<>(), DEFAULT_REPLACE_AFTER_S, null);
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

    public Roster withoutBirths() {
        return new Roster(revision + 1, seats, placement, moves, replaceAfterS, null);
    }
}
