package dev.switchyard.server.worker;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.runtime.Loop;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's worker processes: one for each version, and one for each other lane while a partition here wants it. */
public final class Workers implements AutoCloseable {
    static final int LOOKS_PER_SECOND = 10;
    private static final long IDLE_SHADOW_MS = 30_000;

    /** A node that is slow to catch up may yet win an election, and windows would then wait for its workers. */
    private static final long MOST_HOLD_MS = 40_000;

    private final Settings settings;
    private final LateUses lateUses;
    private final Loop loop = new Loop("workers");
    private final Map<Lane, Supervised> lanes = new ConcurrentHashMap<>();
    private final Map<Lane, Long> shadowsWantedAtMs = new ConcurrentHashMap<>();

    private boolean released;

    public Workers(Settings settings) {
        this(settings, Path.of(System.getProperty("java.io.tmpdir"), "switchyard-" + java.util.UUID.randomUUID()));
    }

    public Workers(Settings settings, Path dataFolder) {
        this.settings = settings;
        lateUses = new LateUses(dataFolder);
    }

    public SideWorkers side(ClusterLink link, Executor starter) {
        return new SideWorkers(settings, link, lateUses, starter);
    }

    /**
     * @param needed at first false for a node that only catches up, where a JVM's start would take CPU from that
     * @param onReady runs whenever a process becomes ready
     */
    public void start(ClusterLink link, BooleanSupplier needed, Runnable onReady) {
        long latestMs = Loop.nowMs() + MOST_HOLD_MS;
        loop.every(1000 / LOOKS_PER_SECOND, () -> {
            released = released || Loop.nowMs() > latestMs || needed.getAsBoolean();
            look(link, onReady);
        });
    }

    /** The lane's process, if it is ready. Asking keeps a shadow's process alive. */
    public @Nullable WorkerProcess want(Lane lane) {
        if (lane.shadow()) {
            shadowsWantedAtMs.put(lane, Loop.nowMs());
        }
        Supervised supervised = lanes.get(lane);
        return supervised == null ? null : supervised.ready();
    }

    /** Records, or with null clears, the event that a lane cannot get past in a partition. */
    public void setStuck(Lane lane, int partition, WorkerReport.@Nullable Stuck stuck) {
        Supervised supervised = lanes.get(lane);
        if (supervised != null) {
            supervised.setStuck(partition, stuck);
        }
    }

    public List<WorkerReport> reports() {
        return lanes.values().stream()
                .map(Supervised::report)
                .sorted(Comparator.comparing(WorkerReport::lane))
                .toList();
    }

    private void look(ClusterLink link, Runnable onReady) {
        long nowMs = Loop.nowMs();
        shadowsWantedAtMs.values().removeIf(wantedMs -> nowMs - wantedMs > IDLE_SHADOW_MS);
        Map<Lane, Build> wanted = new HashMap<>();
        link.builds().forEach((version, build) -> {
            wanted.put(Lane.owner(version), build);
            shadowsWantedAtMs.keySet().stream()
                    .filter(lane -> lane.version().equals(version))
                    .forEach(lane -> wanted.put(lane, build));
        });
        lanes.forEach((lane, supervised) -> {
            Build build = wanted.get(lane);
            if (build == null) {
                lanes.remove(lane);
                supervised.stop();
            } else if (!build.equals(supervised.build)) {
                Supervised patched = new Supervised(lane, build, settings, link, lateUses, onReady);
                patched.succeed(supervised, nowMs);
                lanes.put(lane, patched);
            }
        });
        wanted.forEach((lane, build) ->
                lanes.computeIfAbsent(lane, added -> new Supervised(lane, build, settings, link, lateUses, onReady)));
        if (released) {
            lanes.values().forEach(supervised -> supervised.look(nowMs));
        }
    }

    @Override
    public void close() {
        loop.close();
        lanes.values().forEach(Supervised::stop);
    }
}
