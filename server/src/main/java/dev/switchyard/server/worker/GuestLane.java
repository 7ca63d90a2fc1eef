package dev.switchyard.server.worker;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shadow or a guard's base that runs in the process of its version's owner, on threads of its own. That spares a ramp two
 * JVMs, and leaves the candidate's warm. It meets events that the owner never does, so it moves out if the process dies.
 */
final class GuestLane implements LaneWorker {
    private final Lane lane;
    private final Supervised host;
    private final Map<Integer, WorkerReport.Stuck> stuck = new ConcurrentHashMap<>();

    GuestLane(Lane lane, Supervised host) {
        this.lane = lane;
        this.host = host;
    }

    /** A replay is left out, since windows would wait behind its large commits. */
    static boolean suits(Lane lane) {
        return lane.role() == Lane.Role.SHADOW || lane.role() == Lane.Role.GUARD;
    }

    @Override
    public Build build() {
        return host.build();
    }

    @Override
    public @Nullable WorkerProcess ready() {
        return host.admit();
    }

    @Override
    public void setStuck(int partition, WorkerReport.@Nullable Stuck event) {
        stuck.compute(partition, (key, before) -> event);
    }

    /** The lane goes on in a process of its own. */
    void moveTo(LaneWorker own) {
        stuck.forEach(own::setStuck);
    }

    @Override
    public WorkerReport report() {
        WorkerReport shared = host.report();
        List<WorkerReport.Stuck> all = Stream.concat(
                        shared.stuck().stream().filter(WorkerReport.Stuck::spoilsCommits), stuck.values().stream())
                .toList();
        return new WorkerReport(lane, shared.build(), shared.ready(), shared.loadError(), 0, all, shared.busyShare());
    }

    @Override
    public void stop() {
        host.dismiss(lane);
    }
}
