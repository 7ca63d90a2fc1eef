package dev.switchyard.server.audit;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.RemoteAdjustments;
import java.util.List;

/** Has control keep the builds that compute restated windows' later backfills. It blocks its thread. */
record KeptBuilds(ClusterLink link, RemoteAdjustments ledger) {
    /** Before any window names the build, since a patch or the guard may replace it at any time. */
    void keep(String version, Build build) {
        Outcome kept = link.keepBuild(version, build.id()).join();
        if (!kept.succeeded()) {
            throw new Problem(409, kept.message());
        }
    }

    /** Releases up to 0.4 kept none. One that is gone is refused, and its windows' backfills then wait for an operator. */
    void keepThoseOfOlderReleases() {
        for (Restaters.Span span : restaters()) {
            if (!link.keptBuilds().containsKey(span.build())) {
                link.keepBuild(span.version(), span.build()).join();
            }
        }
    }

    /** Gives the later backfills of the span's restated windows to another build. */
    void handOver(Window asked, String version, Build build) {
        List<Restaters.Span> within = restaters().stream()
                .filter(span -> span.fromS() < asked.endS() && asked.startS() < span.untilS())
                .toList();
        if (within.isEmpty()) {
            throw new Problem(409, "no window of this span has been restated, so their owners compute its backfills");
        }
        keep(version, build);
        for (Restaters.Span span : within) {
            long fromS = Math.max(span.fromS(), asked.startS());
            long untilS = Math.min(span.untilS(), asked.endS());
            ledger.offer(Restaters.mark(fromS, untilS, version, build.id())).join();
        }
        if (restaters().stream().noneMatch(span -> span.build().equals(build.id()))) {
            throw new Problem(503, "a patch has replaced " + build.id() + " meanwhile; run it again");
        }
    }

    private List<Restaters.Span> restaters() {
        return ledger.offer(AdjustmentSlice.askingHowItStands(0)).join().restaters();
    }
}
