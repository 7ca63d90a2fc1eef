package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a data folder whose node was removed from a new one, which may join under the same name. */
final class Tenure {
    private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

    private final Path file;
    private final String node;
    private final Executor disk;
    private @Nullable Seated seated;

    record Seated(long rosterRevision) {}

    Tenure(Path file, String node, Executor disk) throws IOException {
        this.file = file;
        this.node = node;
        this.disk = disk;
        seated = Disk.readRecord(file, Seated.class);
    }

    /** Only from control's leader, since another node's copy may still have a predecessor's seat. */
    void hear(Roster roster) {
        if (seated == null && roster.seats().containsKey(node)) {
            Seated now = new Seated(roster.revision());
            seated = now;
            disk.execute(() -> save(now));
        }
    }

    boolean hasBegun() {
        return seated != null;
    }

    boolean hasEnded(Roster roster) {
        return seated != null
                && roster.revision() > seated.rosterRevision
                && !roster.seats().containsKey(node);
    }

    private void save(Seated now) {
        try {
            Disk.writeRecord(file, now);
        } catch (IOException e) {
            LOG.warn("Cannot save {}: {}", file, e.toString());
        }
    }
}
