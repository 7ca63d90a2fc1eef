package dev.switchyard.core.control;

import dev.switchyard.core.control.JobVersion.Stage;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import java.util.stream.Stream;

/** Stops a job that is caught keeping state or adding late, and has the ledger doubt all that it has computed. */
public final class DoubtRules {

    /** A fence comes one {@link Build#HANDOVER_MS} after its build, and each new leader of control waits that long again. */
    public static final long MOST_UNFENCED_S = 300;

    private final ControlState state;
    private final String actor;

    DoubtRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    /** Release 0.4 stopped such a build, but marked no window. A restore brings its builds' marks along. */
    public static boolean isDoubted(ControlState state, String build) {
        return state.config.lateUses().containsKey(build)
                && (state.config.past() != null
                        || state.timeline.routing().clusterVersion() < ClusterVersion.SECOND
                        || new Recomputes(state.timeline, state.settings)
                                .ordersAfter(0, LedgerOrder.Kind.DOUBT, Build.versionOf(build)).stream()
                                        .anyMatch(doubt -> doubt.build().equals(build)));
    }

    /**
     * Any of its earlier events may have lost an addition too, to a thread that was slower still or died with its process.
     * A build that is replaced or retired still runs for a while, and for the backfills of the windows that it restated.
     */
    void usedLate(Change.LateUse use) {
        doubt(use);
        sameJobAs(use.build())
                .forEach(id -> doubt(new Change.LateUse(
                        Build.versionOf(id), id, "its job was caught as " + use.build() + ": " + use.error())));
    }

    private List<String> sameJobAs(String id) {
        return withId(id)
                .flatMap(caught -> jarBuilds().filter(caught::putsInDoubt))
                .map(JobVersion.JarBuild::id)
                .toList();
    }

    private Stream<JobVersion.JarBuild> jarBuilds() {
        return state.config.versions().stream()
                .filter(version -> version.stage() != Stage.LOADING)
                .flatMap(JobVersion::jarBuilds);
    }

    private Stream<JobVersion.JarBuild> withId(String id) {
        return jarBuilds().filter(build -> build.id().equals(id));
    }

    private void doubt(Change.LateUse use) {
        Build present = state.config.builds().get(use.version());
        boolean isPresent = present != null && present.id().equals(use.build());
        if (isDoubted(state, use.build())) {
            return;
        }
        String windows = "%s's windows until %s may lack additions, as may older ones that it backfilled or restated"
                .formatted(use.version(), Words.time(state.timeS()));
        state.config = state.config.withLateUse(
                use.build(),
                WorkerReport.Stuck.withoutEvent(0, Words.time(state.timeS()), windows + ": " + use.error()));
        state.note(
                actor,
                "late_use",
                windows + ", since build " + use.build() + " kept state, or added after process had returned",
                null);
        long fencedS = isPresent && state.unfenced().contains(use.version()) ? state.timeS() : fencedAtS(use);
        long sinceS = Math.max(0, fencedS - MOST_UNFENCED_S);
        String code = withId(use.build())
                .filter(build -> state.timeline.routing().clusterVersion() >= ClusterVersion.SECOND)
                .map(JobVersion.JarBuild::code)
                .findAny()
                .orElse(null);
        new RecomputeRules(state, actor)
                .give(LedgerOrder.doubt(use.version(), state.timeS(), use.build(), sinceS)
                        .withCode(code));
    }

    /** The last fence that is no later than the build's own. A version's first build has none, and gets 0. */
    private long fencedAtS(Change.LateUse use) {
        return new Recomputes(state.timeline, state.settings)
                .ordersAfter(0, LedgerOrder.Kind.FENCE, use.version()).stream()
                        .filter(fence -> !Build.isOlder(use.build(), fence.build()))
                        .mapToLong(LedgerOrder::atS)
                        .max()
                        .orElse(0);
    }
}
