package dev.switchyard.simulator.check;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.simulator.node.ComputedPart;
import java.util.List;
import java.util.Map;

/**
 * The builds of one step of backfills. A version runs once for each owner whose events it computes, and a patch may come
 * between two of those runs.
 *
 * @param named by version, the build that the step told the ledger of. Unless it is the oldest, a fence can miss one.
 */
record StepBuilds(List<ComputedPart> parts, Map<String, String> named) {
    /** The settings with which the version computed that owner's events. */
    Map<String, String> jobOf(String version, String owner) {
        List<ComputedPart> runs =
                parts.stream().filter(part -> part.version().equals(version)).toList();
        Build build = runs.stream()
                .filter(part -> part.owner().equals(Lane.owner(owner)))
                .findFirst()
                .orElseThrow(() -> new Violation(version + " was not asked about a backfill of " + owner + "'s"))
                .build();
        String oldest = runs.stream()
                .map(part -> part.build().id())
                .reduce(build.id(), (one, other) -> Build.isOlder(other, one) ? other : one);
        Violation.unless(oldest.equals(named.get(version)), "a step that ran %s names %s", oldest, named);
        return build.settings();
    }
}
