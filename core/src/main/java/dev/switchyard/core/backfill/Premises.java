package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import java.util.Set;

/**
 * All that decides who bills a backfill. Events are added up in one step only while it stays the same.
 *
 * @param routing every epoch, up to the log time of the events' acceptance
 * @param deployed the versions that are not retired
 * @param heads oldest first
 */
record Premises(Routing routing, Set<String> deployed, Set<String> keptBuilds, List<Head> heads) {
    static Premises of(Backfiller.Host host, List<Head> heads) {
        return new Premises(
                host.timeline().routing(), Set.copyOf(host.deployed()), Set.copyOf(host.keptBuilds()), heads);
    }

    /** For {@link AdjustmentSlice.Basis#epoch}. A recompute changes which levels a window has, and no fence stops the kept builds that bill those. */
    long epochOfLevels() {
        return routing.clusterVersion() >= ClusterVersion.THIRD && routing.hasLevels() ? routing.newestNumber() : 0;
    }

    /** Of those with the same heads. */
    boolean agreeWith(Premises other) {
        return routing.newestNumber() == other.routing.newestNumber()
                && deployed.equals(other.deployed)
                && keptBuilds.equals(other.keptBuilds);
    }
}
