package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Lane;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Has a build that a lost cluster replaced compute again what it computed there.
 *
 * @param throughS by log, the tick of its last commit
 * @param successor the id of the version's build. A patch ends the turn, so until then it needs a recompute.
 */
public record Turn(Lane lane, String build, List<Long> throughS, String successor) {
    private static final String KEPT = "former+";

    /** Under which {@link Config#keptBuilds} has such a build. */
    public static String keptId(String build) {
        return KEPT + build;
    }

    public static boolean isKeptId(String id) {
        return id.startsWith(KEPT);
    }

    /** The one that makes the lane's next commit, unless that is for the version's own build. */
    public static Optional<Turn> after(long cursorS, Lane lane, int log, List<Turn> turns) {
        return turns.stream()
                .filter(turn ->
                        turn.lane.equals(lane) && log < turn.throughS.size() && cursorS < turn.throughS.get(log))
                .min(Comparator.comparing(turn -> turn.throughS.get(log)));
    }
}
