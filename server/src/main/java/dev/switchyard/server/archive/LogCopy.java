package dev.switchyard.server.archive;

import dev.switchyard.conversion.archive.RestorePoint;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.archive.SegmentHeader;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.partition.StoredLogs;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a {@link LogArchiver} on this node's replica. */
final class LogCopy implements Copy {
    private static final int SEGMENT_BYTES =
            (int) Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

    private final Settings settings;
    private final ClusterLink link;
    private final LogArchiver archiver;

    private record OwnReplica(Charter charter, ClusterLink link, StoredLogs logs, int log, ObjectStore store)
            implements LogArchiver.Source {
        @Override
        public IdentityTransfer.@Nullable Page identities(Checkpoint at, String from) {
            // Later they are in the snapshots.
            return link.timeline().routing().clusterVersion() == ClusterVersion.SECOND
                    ? logs.identities(charter, log, at, from)
                    : null;
        }

        @Override
        public void cannotExpire(ArchiveException cause) {
            LoggerFactory.getLogger(LogCopy.class)
                    .warn("Old events of log {} stay in the archive for now: {}", log, cause.getMessage());
        }

        @Override
        public long neededFromS() {
            // Once there is state, no restore reads a segment.
            return new StateArchive(store).numbers().isEmpty() ? RestorePoint.neededFromS(store) : Long.MAX_VALUE;
        }

        @Override
        public Checkpoint checkpointNear(long timeS) {
            StoredLogs.Extent extent = logs.extent(log, timeS).join();
            Checkpoint from = extent.from();
            return from != null ? from : checkpointNear(extent.oldestS());
        }

        @Override
        public List<LogEntry> read(long fromIndex, int maxBytes) {
            try {
                return logs.read(log, fromIndex, maxBytes).stream()
                        .map(entry -> new LogEntry(entry.index(), entry.bytes()))
                        .toList();
            } catch (IOException e) {
                throw ArchiveException.unreachable("log " + log + " cannot be read: " + e.getMessage());
            }
        }
    }

    LogCopy(Charter charter, ClusterLink link, StoredLogs logs, int log, ObjectStore store, ArchiveOwner owner) {
        this.link = link;
        settings = charter.settings();

        archiver = new LogArchiver(
                settings,
                new KeySeeds(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow()),
                new ArchivedLog(store, owner, log),
                new OwnReplica(charter, link, logs, log, store),
                SEGMENT_BYTES);
    }

    @Override
    public boolean step() {
        return archiver.step(link.retention().keptArchiveS(settings));
    }

    @Override
    public long sinceS() {
        SegmentHeader newest = archiver.newest();
        return newest == null ? 0 : newest.wholeFromS();
    }

    @Override
    public long throughS() {
        SegmentHeader newest = archiver.newest();
        return newest == null ? 0 : newest.throughS();
    }
}
