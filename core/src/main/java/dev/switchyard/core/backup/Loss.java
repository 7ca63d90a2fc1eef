package dev.switchyard.core.backup;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A cluster was lost, and another went on from its archived state. Both are in one {@link Era}, since they have the same epochs, builds
 * and corrections. But readers may have seen more of the lost one than its archive had, and this says where that begins.
 *
 * @param era its place among the eras of a {@link History}
 * @param archivedThroughS the next cluster has all that this one accepted before that log time
 * @param restoredAtS it had stopped by then
 * @param timeS the ledger's log time in the archive. The rest is as of then too.
 * @param committedS as in {@link Era}
 * @param holds as in {@link Era}
 * @param leastPosition where its feeds began to count
 * @param position of the newest change of a window
 * @param adjustedThrough the position of the newest adjustment
 * @param restatements the number of the era's newest head
 */
public record Loss(
        int era,
        String clusterId,
        long archivedThroughS,
        long restoredAtS,
        long timeS,
        Map<String, Long> committedS,
        Map<String, Map<String, Long>> holds,
        long leastPosition,
        long position,
        long adjustedThrough,
        long restatements) {
    /** @param routing its era's, from then or later */
    public boolean hadSealed(Window window, Routing routing, Settings settings) {
        return settings.sealsAtS(window) <= timeS
                && Sealing.isSealed(window, this::committedS, holds, routing, settings);
    }

    private long committedS(String version) {
        return committedS.getOrDefault(version, 0L);
    }

    /** The lost cluster's part of its era, as if the next one had begun another. It has no heads: those stay with the last part. */
    Era asPartOf(Era whole, long foundedS, long inheritedPosition) {
        Map<String, Long> ofAllS = new TreeMap<>(whole.committedS());
        ofAllS.replaceAll((version, laterS) -> committedS.getOrDefault(version, timeS));
        return new Era(
                timeS,
                whole.routing(),
                ofAllS,
                holds,
                whole.completeFromS(),
                clusterId,
                foundedS,
                new Era.Corrections(inheritedPosition, List.of()),
                0L, // The next cluster's logs are its own.
                archivedThroughS,
                restoredAtS,
                null);
    }
}
