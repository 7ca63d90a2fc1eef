package dev.switchyard.simulator.check;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.simulator.node.ComputedPart;
import java.util.List;
import java.util.Map;

/**
 * The builds of one step of backfills. Its events are computed in several runs, which overlap with those of other steps, and a
 * patch may come between two of them.
 *
 * @param parts all that its log's leader had computed when it offered the step, oldest first
 * @param named by version, the build that the step told the ledger of. If another computed an event, a fence can miss that.
 */
record StepBuilds(List<ComputedPart> parts, Map<String, String> named) {
    /** The settings with which the version last computed those events of that owner's. */
    Map<String, String> jobOf(String version, String owner, List<Usage> events) {
        List<Build> builds =
                events.stream().map(event -> lastBuild(version, owner, event)).toList();
        builds.forEach(build -> Violation.unless(
                build.id().equals(named.get(version)), "a step that ran %s names %s", build.id(), named));
        return builds.get(0).settings();
    }

    private Build lastBuild(String version, String owner, Usage event) {
        return parts.stream()
                .filter(part -> part.version().equals(version)
                        && part.owner().equals(Lane.owner(owner))
                        && part.events().contains(event.identity()))
                .reduce((earlier, later) -> later)
                .orElseThrow(() -> new Violation(version + " was not asked about " + owner + "'s backfill " + event))
                .build();
    }
}
