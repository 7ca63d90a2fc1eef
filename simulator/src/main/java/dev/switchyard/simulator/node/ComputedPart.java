package dev.switchyard.simulator.node;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;

/** A version's build, the present one on its node, has computed one owner's events in a step of backfills. */
public record ComputedPart(String version, Lane owner, Build build) {}
