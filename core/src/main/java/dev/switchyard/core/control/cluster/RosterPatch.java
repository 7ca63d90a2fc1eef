package dev.switchyard.core.control.cluster;

import java.util.List;

/**
 * What has changed in the roster since a revision. Ticks travel with it, and the whole roster of a large cluster, sent to
 * every node, would hold them up.
 *
 * @param changes the newer roster, with only the seats and placements that differ
 * @param removed the nodes that have left
 */
public record RosterPatch(long fromRevision, Roster changes, List<String> removed) {
    public static RosterPatch between(Roster older, Roster newer) {
        return new RosterPatch(
                older.revision(),
                new Roster(
                        newer.revision(),
                        MapPatches.differing(older.seats(), newer.seats()),
                        MapPatches.differing(older.placement(), newer.placement()),
                        newer.moves(),
                        newer.replaceAfterS(),
                        newer.births()),
                MapPatches.removed(older.seats(), newer.seats()));
    }

    /** Another answer may have changed the copy since it was asked for. It then stays, and the next poll mends it. */
    public Roster appliedTo(Roster older) {
        if (older.revision() != fromRevision) {
            return older;
        }
        return new Roster(
                changes.revision(),
                MapPatches.overlaid(older.seats(), changes.seats(), removed),
                MapPatches.overlaid(older.placement(), changes.placement(), List.of()),
                changes.moves(),
                changes.replaceAfterS(),
                changes.births());
    }
}
