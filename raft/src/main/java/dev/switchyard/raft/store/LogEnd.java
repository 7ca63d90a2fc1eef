package dev.switchyard.raft.store;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.store.Bookmarks.Bookmark;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Where a replica's log ends, and who the members are there. Unlike opening the log, reading this needs no room. */
public record LogEnd(Position last, List<ReplicaId> members) {
    /**
     * Call it only between two runs, once the snapshots are loaded.
     *
     * @param firstMembers those to assume until the log gives any
     * @throws DamageException unless the recent files go on unbroken from the snapshot or a bookmark
     */
    public static LogEnd read(ReplicaFolder folder, Snapshots snapshots, List<ReplicaId> firstMembers)
            throws IOException {
        snapshots.dropReplacedLog(folder);
        Manifest snapshot = snapshots.latest();
        LogEnd known = snapshot == null
                ? new LogEnd(Position.START, firstMembers)
                : at(snapshot.last(), snapshot.configurationEntry());
        LogIndex recent = readRecent(folder, known.last.index());
        for (Bookmark mark : new Bookmarks(folder.bookmarks()).load(known.last.index())) {
            known = at(mark.last(), mark.configuration());
        }
        Position last = Objects.requireNonNullElse(recent.last(), snapshots.last());
        boolean archived =
                Disk.exists(folder.archive()) && !Disk.list(folder.archive()).isEmpty();
        if (recent.first() > known.last.index() + 1
                || last.index() < known.last.index()
                || (archived && recent.last() == null)) {
            throw new DamageException("the recent log in " + folder.path() + " does not go on from " + known.last);
        }
        List<LogEntryProto> changes = recent.configurations();
        return changes.isEmpty() ? new LogEnd(last, known.members) : at(last, changes.get(changes.size() - 1));
    }

    private static LogEnd at(Position last, LogEntryProto configuration) {
        return new LogEnd(last, ReplicaId.membersOf(configuration));
    }

    private static LogIndex readRecent(ReplicaFolder folder, long snapshotIndex) throws IOException {
        LogIndex index = new LogIndex();
        long next = -1;
        for (LogFile file : new LogFolder(folder.segments()).segments()) {
            if (file.last() > snapshotIndex) {
                boolean follows = next < 0 || file.first() == next;
                next = file.check(index::add).next();
                if (!follows || (file.last() != LogFile.OPEN && next <= file.last())) {
                    throw new DamageException("the log breaks off at " + file.path());
                }
            }
        }
        return index;
    }
}
