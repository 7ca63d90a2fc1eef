package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillStanding;
import dev.switchyard.core.adjustment.InheritedRestaters;
import dev.switchyard.core.adjustment.RestateOrder;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import java.util.List;

/** Has control keep the builds that compute restated windows' later backfills. */
public record KeptBuilds(RestateHost node) {
    /** Before any window names the build, since a patch or the guard may replace it at any time. */
    void keep(String version, Build build) {
        Outcome kept = node.keepBuild(version, build.id());
        if (!kept.succeeded()) {
            throw Obstacle.refused(kept.message());
        }
    }

    /** Releases up to 0.4 kept none. One that is gone is refused, and its windows' backfills then wait for an operator. */
    void keepThoseOfOlderReleases() {
        for (Restaters.Span span : restaters()) {
            if (!InheritedRestaters.includes(span) && !node.keptBuilds().containsKey(span.build())) {
                node.keepBuild(span.version(), span.build());
            }
        }
    }

    /** Gives the later backfills of the span's restated windows to another build. */
    public void handOver(Window asked, String version, Build build, long sentS) {
        List<Restaters.Span> within = restaters().stream()
                .filter(span -> span.fromS() < asked.endS() && asked.startS() < span.untilS())
                .toList();
        if (within.isEmpty()) {
            throw Obstacle.refused("no window of this span has been restated, so their owners compute its backfills");
        }
        RestateBounds.requireWholeRestatedWindows(asked, within, node.settings());
        keep(version, build);
        for (Restaters.Span span : within) {
            long fromS = Math.max(span.fromS(), asked.startS());
            long untilS = Math.min(span.untilS(), asked.endS());
            BackfillStanding after =
                    node.offer(RestateOrder.dated(Restaters.mark(fromS, untilS, version, build.id()), sentS));
            if (Restaters.lastOf(new Window(untilS - fromS, fromS), after.restaters())
                    .filter(last -> last.build().equals(build.id()))
                    .isEmpty()) {
                throw Obstacle.unsure("a later `restate` of these windows, or a patch of " + version
                        + ", came first; run it again if it is still wanted");
            }
        }
    }

    private List<Restaters.Span> restaters() {
        return node.offer(AdjustmentSlice.askingHowItStands(0)).restaters();
    }
}
