package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.store.Bookmarks;
import dev.switchyard.raft.store.Bookmarks.Bookmark;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.LogIndex;
import dev.switchyard.raft.store.ReadOffsets;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * A replica's files, made ready for one run of Ratis. Its machine is as far on as bookmarks allow, and the recent
 * files have only the log from there.
 *
 * @param passed the snapshot, if any, and the bookmarks up to the one that the machine goes on from
 */
record StoredLog(
        LogFolder recent,
        LogArchive archive,
        Bookmarks bookmarks,
        List<Bookmark> passed,
        LogIndex index,
        ReadOffsets offsets) {
    /** What decides where in the log a run begins. See {@link dev.switchyard.raft.ReplicatedMachine}. */
    interface Resumer {
        /** Returns the index of the bookmark that the machine chose, or -1. */
        long resume(List<Replica.Entry> bookmarks);

        /** Returns whether the machine had to start again, and so must {@link #resume} again. */
        boolean dropBeyond(long lastIndex) throws IOException;
    }

    /** The machine must have been restored from the snapshot. */
    static StoredLog open(ReplicaFolder folder, Snapshots snapshots, Resumer driver) throws IOException {
        Disk.createFolder(folder.segments());
        snapshots.dropReplacedLog(folder);
        long snapshotIndex = snapshots.last().index();
        LogFolder recent = new LogFolder(folder.segments());
        LogArchive archive = new LogArchive(folder.archive(), snapshotIndex, folder.setAside());
        Bookmarks bookmarks = new Bookmarks(folder.bookmarks());
        List<Bookmark> usable = bookmarks.load(snapshotIndex);
        while (true) {
            long chosen = driver.resume(usable.stream()
                    .map(mark -> new Replica.Entry(mark.last().index(), mark.state()))
                    .toList());
            usable.removeIf(mark -> mark.last().index() > chosen);
            archive.giveBack(chosen, folder.segments());
            long before = Math.max(snapshotIndex, archive.lastIndex());
            LogIndex index = recent.repair(before, folder.setAside());
            Position last = index.last();
            long next = (last == null ? before : last.index()) + 1;
            // A log that was cut, or is older than the bookmark, must be filled by a leader from further back.
            if (usable.isEmpty() || usable.get(usable.size() - 1).last().equals(index.positionOf(chosen))) {
                if (driver.dropBeyond(next - 1)) {
                    continue;
                }
                StoredLog log = new StoredLog(
                        recent, archive, bookmarks, passed(snapshots.latest(), usable), index, new ReadOffsets());
                folder.prepare(log.start());
                return log;
            }
            usable.removeIf(mark -> mark.last().index() >= Math.min(chosen, next));
        }
    }

    /** Without their state, which only the machine needs. */
    private static List<Bookmark> passed(@Nullable Manifest snapshot, List<Bookmark> bookmarks) {
        List<Bookmark> passed = new ArrayList<>();
        if (snapshot != null) {
            passed.add(new Bookmark(snapshot.last(), snapshot.configurationEntry(), Bytes.EMPTY));
        }
        bookmarks.forEach(mark -> passed.add(new Bookmark(mark.last(), mark.configuration(), Bytes.EMPTY)));
        return passed;
    }

    /** What Ratis takes for its snapshot; null at the start of the log. */
    @Nullable
    Bookmark start() {
        return passed.isEmpty() ? null : passed.get(passed.size() - 1);
    }

    /** Reads from one file: at least one entry, or none if no file has that index. */
    List<LogEntryProto> read(Position from, long to, int maxBytes) throws IOException {
        try {
            List<LogEntryProto> entries = readOnce(from, to, maxBytes);
            return entries.isEmpty() ? readOnce(from, to, maxBytes) : entries;
        } catch (NoSuchFileException renamed) {
            return readOnce(from, to, maxBytes);
        }
    }

    /** It can miss a file that is just being closed or archived. */
    private List<LogEntryProto> readOnce(Position from, long to, int maxBytes) throws IOException {
        LogArchive.Filed filed = archive.find(from.index());
        LogFile file = filed == null ? recent.find(from.index()) : filed.file();
        return file == null ? List.of() : file.read(from, to, maxBytes, offsets);
    }
}
