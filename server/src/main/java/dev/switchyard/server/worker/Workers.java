package dev.switchyard.server.worker;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.runtime.Loop;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's worker processes: one for each version. Its other lanes run while a log here wants them, in that process if they can. */
public final class Workers implements AutoCloseable {
    private static final long UNSETTLED_LOOK_MS = 100;
    private static final long IDLE_SHADOW_MS = 30_000;

    /** A node that is slow to catch up may yet win an election, and windows would then wait for its workers. */
    private static final long MOST_HOLD_MS = 40_000;

    private final Settings settings;
    private final LateUses lateUses;
    private final UnmatchedEvents unmatched = new UnmatchedEvents(Loop::nowMs);
    private final Loop loop = new Loop("workers");
    private final Map<Lane, LaneWorker> lanes = new ConcurrentHashMap<>();
    private final Map<Lane, Long> shadowsWantedAtMs = new ConcurrentHashMap<>();

    private volatile Map<String, Build> builds = Map.of();
    private boolean released;
    private boolean looksSoon;

    /** Does nothing until they are started. */
    private volatile Runnable look = () -> {};

    public Workers(Settings settings, Path dataFolder) {
        this.settings = settings;
        lateUses = new LateUses(dataFolder);
    }

    public SideWorkers side(ClusterLink link, Executor starter) {
        return side("side", link, starter);
    }

    /** For work that takes all the CPU it can get, and must leave live traffic its own. */
    public SideWorkers yielding(ClusterLink link, Executor starter) {
        return side(SideWorkers.YIELDING, link, starter);
    }

    private SideWorkers side(String name, ClusterLink link, Executor starter) {
        SideWorkers side = new SideWorkers(name, settings, link, lateUses, unmatched, starter);
        loop.every(1000, side::watch);
        return side;
    }

    /**
     * @param needed at first false for a node that only catches up, where a JVM's start would take CPU from that
     * @param onReady runs whenever a process becomes ready, or ends
     */
    public void start(ClusterLink link, BooleanSupplier needed, Runnable onReady) {
        long latestMs = Loop.nowMs() + MOST_HOLD_MS;
        Runnable onChange = () -> {
            loop.execute(look);
            onReady.run();
        };
        look = () -> {
            released = released || Loop.nowMs() > latestMs || needed.getAsBoolean();
            look(link, onChange);
        };
        link.onChange(() -> {
            if (!link.builds().equals(builds)) {
                loop.execute(look);
            }
        });
        loop.every(1000, () -> {
            lanes.values().forEach(LaneWorker::watch);
            look.run();
        });
    }

    /** The lane's process, if it is ready. Asking keeps a shadow's process alive. */
    public @Nullable WorkerProcess want(Lane lane) {
        if (lane.shadow() && shadowsWantedAtMs.put(lane, Loop.nowMs()) == null) {
            loop.execute(look);
        }
        LaneWorker worker = lanes.get(lane);
        return worker == null ? null : worker.ready();
    }

    /** Records, or with null clears, the event that a lane cannot get past in a partition. */
    public void setStuck(Lane lane, int partition, WorkerReport.@Nullable Stuck stuck) {
        LaneWorker worker = lanes.get(lane);
        if (worker != null) {
            worker.setStuck(partition, stuck);
        }
    }

    public List<WorkerReport> reports() {
        return lanes.values().stream()
                .map(LaneWorker::report)
                .sorted(Comparator.comparing(WorkerReport::lane))
                .toList();
    }

    /** For the status, each as words that can follow the node's name. */
    public List<String> warnings() {
        return unmatched.report();
    }

    /** By build, the errors of the late uses that this node has seen and control has yet to record. */
    public Map<String, String> unrecordedLateUses() {
        return lateUses.unrecorded();
    }

    private void look(ClusterLink link, Runnable onChange) {
        long nowMs = Loop.nowMs();
        shadowsWantedAtMs.values().removeIf(wantedMs -> nowMs - wantedMs > IDLE_SHADOW_MS);
        builds = link.builds();
        lateUses.adopt(link.lateUses());
        lanes.forEach((lane, worker) -> {
            if (!builds.containsKey(lane.version()) || (lane.shadow() && !shadowsWantedAtMs.containsKey(lane))) {
                lanes.remove(lane);
                worker.stop();
            }
        });
        builds.forEach((version, build) -> {
            Function<Lane, Supervised> apart =
                    lane -> new Supervised(lane, build, settings, link, lateUses, unmatched, onChange);
            Supervised owner = keepOwner(Lane.owner(version), build, apart, nowMs);
            for (Lane lane : shadowsWantedAtMs.keySet()) {
                if (lane.version().equals(version)) {
                    keepOther(lane, owner, apart, onChange);
                }
            }
        });
        if (released) {
            lanes.values().forEach(worker -> worker.look(nowMs));
        }
        if (!looksSoon && !lanes.values().stream().allMatch(LaneWorker::isSettled)) {
            looksSoon = true;
            loop.after(UNSETTLED_LOOK_MS, () -> {
                looksSoon = false;
                look.run();
            });
        }
    }

    private Supervised keepOwner(Lane lane, Build build, Function<Lane, Supervised> apart, long nowMs) {
        Supervised earlier = (Supervised) lanes.get(lane);
        if (earlier != null && earlier.build().equals(build)) {
            return earlier;
        }
        Supervised owner = apart.apply(lane);
        if (earlier != null) {
            owner.succeed(earlier, nowMs);
        }
        lanes.put(lane, owner);
        return owner;
    }

    /** After a patch the old build stops at once, since its totals would count against the new one. */
    private void keepOther(Lane lane, Supervised owner, Function<Lane, Supervised> apart, Runnable onChange) {
        LaneWorker earlier = lanes.get(lane);
        boolean asGuest = GuestLane.suits(lane) && owner.takesGuests();
        if (earlier == null || !earlier.build().equals(owner.build())) {
            lanes.put(lane, asGuest ? new GuestLane(lane, owner) : apart.apply(lane));
            if (earlier != null) {
                earlier.stop();
            }
            onChange.run();
        } else if (earlier instanceof GuestLane guest && !asGuest) {
            Supervised own = apart.apply(lane);
            lanes.put(lane, own);
            guest.moveTo(own);
        }
    }

    @Override
    public void close() {
        loop.close();
        lanes.values().forEach(LaneWorker::stop);
    }
}
