package dev.switchyard.server.worker;

import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The builds that have used an event after {@code process} returned. Their totals lack additions, and a replay
 * would outrun the job's other thread and commit the same totals. So they stay stuck until a patch, also through restarts.
 * Control has the record for all nodes. This one's file covers the time until it does.
 */
final class LateUses {
    private static final Logger LOG = LoggerFactory.getLogger(LateUses.class);

    private record Stored(Map<String, WorkerReport.Stuck> byBuild) {}

    private final Path file;
    private final Map<String, WorkerReport.Stuck> byBuild = new ConcurrentHashMap<>();

    LateUses(Path dataFolder) {
        file = dataFolder.resolve("late-uses");
        try {
            Stored stored = Disk.readRecord(file, Stored.class);
            byBuild.putAll(stored == null ? Map.of() : stored.byBuild);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    WorkerReport.@Nullable Stuck of(Build build) {
        WorkerReport.Stuck use = byBuild.get(build.id());
        return use == null ? null : use.asLateUse();
    }

    /** Control's own records lack the mark, as do those that releases up to 0.4 stored. */
    Map<String, String> unrecorded() {
        return byBuild.entrySet().stream()
                .filter(use -> use.getValue().spoilsCommits())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, use -> use.getValue().error()));
    }

    /** Control's word replaces this node's own, since it names the windows. */
    void adopt(Map<String, WorkerReport.Stuck> recorded) {
        byBuild.putAll(recorded);
    }

    synchronized void add(Build build, String error) {
        WorkerReport.Stuck use =
                WorkerReport.Stuck.withoutEvent(0, Instant.now(), error).asLateUse();
        if (byBuild.putIfAbsent(build.id(), use) == null) {
            LOG.error("Totals of build {} may lack additions: {}", build.id(), error);
            try {
                Disk.writeRecord(file, new Stored(byBuild));
            } catch (IOException e) {
                LOG.error("Could not store that, so a restart of this node will forget it", e);
            }
        }
    }
}
