package dev.switchyard.simulator.node;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.simulator.check.Usage;
import java.util.Set;

/** A version's build, the present one on its node, has computed these backfilled events of one owner's. */
public record ComputedPart(String version, Lane owner, Build build, Set<Usage.Identity> events) {}
