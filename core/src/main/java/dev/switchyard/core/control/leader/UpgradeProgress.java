package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the members are on their way to a cluster version.
 *
 * @param target the newest version that any running member supports
 * @param behind the members whose releases lack it
 * @param down those whose releases are unknown. One may have gone back since it last spoke.
 */
public record UpgradeProgress(int target, List<String> behind, List<String> down) {
    static UpgradeProgress of(int active, Roster roster, NodeReports census, long nowMs) {
        int newest = census.allUp(nowMs).stream()
                .filter(node -> roster.seats().containsKey(node.beat().member().name()))
                .mapToInt(node -> node.beat().release().newestVersion())
                .reduce(active, Math::max);
        return towards(newest, roster, census, nowMs);
    }

    /** The highest version that every member supports; 0 if one is down. */
    static int sharedVersion(Roster roster, NodeReports census, long nowMs) {
        return roster.seats().keySet().stream()
                .map(node -> census.up(node, nowMs))
                .mapToInt(heard -> heard == null ? 0 : heard.beat().release().newestVersion())
                .min()
                .orElse(0);
    }

    static UpgradeProgress towards(int target, Roster roster, NodeReports census, long nowMs) {
        List<String> behind = new ArrayList<>();
        List<String> down = new ArrayList<>();
        for (String node : roster.seats().keySet()) {
            NodeReports.Heard heard = census.up(node, nowMs);
            if (heard == null) {
                down.add(node);
            } else if (!heard.beat().release().supports(target)) {
                behind.add(node);
            }
        }
        return new UpgradeProgress(target, behind, down);
    }

    /** Why the version cannot rise to the target, and the way on; null if it can. */
    public @Nullable String objection() {
        List<String> steps = new ArrayList<>();
        if (!behind.isEmpty()) {
            steps.add("restart " + String.join(", ", behind) + " with a release that does, one at a time");
        }
        if (!down.isEmpty()) {
            steps.add("start or remove " + String.join(", ", down));
        }
        return steps.isEmpty()
                ? null
                : "not every node is known to support cluster version " + target + "; " + String.join("; ", steps);
    }
}
