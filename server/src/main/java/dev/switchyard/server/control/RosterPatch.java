package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Roster;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What has changed in the roster since a revision. Ticks travel with it, and the whole roster of a large cluster, sent to
 * every node, would hold them up.
 *
 * @param changes the newer roster, with only the seats and placements that differ
 * @param removed the nodes that have left
 */
record RosterPatch(long fromRevision, Roster changes, List<String> removed) {
    static RosterPatch between(Roster older, Roster newer) {
        return new RosterPatch(
                older.revision(),
                new Roster(
                        newer.revision(),
                        differing(older.seats(), newer.seats()),
                        differing(older.placement(), newer.placement()),
                        newer.moves(),
                        newer.replaceAfterS(),
                        newer.births()),
                older.seats().keySet().stream()
                        .filter(node -> !newer.seats().containsKey(node))
                        .toList());
    }

    /** Another answer may have changed the copy since it was asked for. It then stays, and the next poll mends it. */
    Roster appliedTo(Roster older) {
        if (older.revision() != fromRevision) {
            return older;
        }
        NavigableMap<String, Roster.Seat> seats = overlaid(older.seats(), changes.seats());
        removed.forEach(seats::remove);
        return new Roster(
                changes.revision(),
                seats,
                overlaid(older.placement(), changes.placement()),
                changes.moves(),
                changes.replaceAfterS(),
                changes.births());
    }

    private static <K, V> NavigableMap<K, V> differing(NavigableMap<K, V> older, NavigableMap<K, V> newer) {
        NavigableMap<K, V> differing = new TreeMap<>(newer);
        differing.entrySet().removeIf(entry -> entry.getValue().equals(older.get(entry.getKey())));
        return differing;
    }

    private static <K, V> NavigableMap<K, V> overlaid(NavigableMap<K, V> older, NavigableMap<K, V> changes) {
        NavigableMap<K, V> all = new TreeMap<>(older);
        all.putAll(changes);
        return all;
    }
}
