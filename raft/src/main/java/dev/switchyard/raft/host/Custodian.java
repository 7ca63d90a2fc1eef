package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.ReplicaFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a replica may delete what it can no longer use, and notes what it must never be without. Its calls block. */
record Custodian(RatisReplica replica, ReplicaFolder folder) {
    private static final Logger LOG = LoggerFactory.getLogger(Custodian.class);

    void markCommitted(Engine engine) throws IOException {
        Position committed = engine.positionOf(engine.log().getLastCommittedIndex());
        if (committed != null) {
            replica.commitMark().raise(committed);
        }
    }

    /** A replica that is sent no more entries would go on saying that it refuses them. */
    void reviewRoom(Engine engine) {
        if (!replica.host().headroom().isLow() || engine.division().getInfo().isLeader()) {
            replica.troubles().end(Troubles.Task.WRITE);
        }
    }

    /** What is set aside goes once the replica is current, or sooner if it stands in the way of that. */
    void tidy(Engine engine) throws IOException {
        if (folder.setAside().isEmpty()) {
            return;
        }
        File disk = folder.path().toFile();
        if (replica.status().current() || (disk.getUsableSpace() < Disk.roomyBytes(disk) && othersAreSound(engine))) {
            replica.whileRunning(engine, folder.setAside()::clear);
        }
    }

    /** A disk that cannot hold two snapshots gives up its own, and its log, if that makes enough room. */
    void makeRoom(Engine engine, long wantedBytes) throws IOException {
        boolean holdsAny = engine.snapshots().latest() != null || engine.last().index() >= 0;
        boolean helps =
                wantedBytes - ownBytes() <= replica.host().config().freeBytes().getAsLong();
        if (holdsAny && helps && othersAreSound(engine)) {
            LOG.warn(
                    "Emptying this replica of {}, to make room for a copy. Two peers hold all of it.", replica.group());
            replica.restartIfRunning(engine, () -> {
                replica.forgetPromises(engine);
                folder.deleteEntries();
                engine.snapshots().load();
            });
        }
    }

    private long ownBytes() throws IOException {
        try (Stream<Path> files = Files.walk(folder.path())) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    /** Whether two other members each have a sound snapshot, a machine that runs, and all that this one holds. */
    private boolean othersAreSound(Engine engine) {
        Report own = engine.report();
        long committed = replica.commitMark().committed().index();
        Set<String> nodes = new HashSet<>(engine.memberNodes());
        nodes.addAll(replica.hints());
        nodes.remove(replica.host().node());
        List<Report> reports =
                replica.host().peers().reports(replica.group(), nodes).join();
        List<ReplicaId> members = Report.newest(reports).map(Report::members).orElse(List.of());
        return reports.stream()
                        .filter(peer -> peer.replica() != null && members.contains(peer.replica()))
                        .filter(peer -> !peer.unprepared() && peer.last().compareTo(own.last()) >= 0)
                        .filter(peer -> peer.appliedIndex() >= committed
                                && hasSoundSnapshot(Objects.requireNonNull(peer.replica())))
                        .count()
                >= 2;
    }

    private boolean hasSoundSnapshot(ReplicaId peer) {
        return replica.host()
                .peers()
                .soundSnapshot(peer.node(), replica.group())
                .handle((sound, failure) -> failure == null)
                .join();
    }
}
