package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.Bookmarks.Bookmark;
import dev.switchyard.raft.store.CommitMark;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogWriter;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.Snapshots;
import dev.switchyard.raft.store.WriteWatch;
import dev.switchyard.testing.disk.Fault;
import dev.switchyard.testing.disk.FaultyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The files of one replica, from its founding to its removal, on a disk that fails at each of their changes in turn. */
class ReplicaFilesFaultsTest {
    private static final List<ReplicaId> MEMBERS = ReplicaId.founders(Hosts.ABC);
    private static final ReplicaFolder.Identity IDENTITY = new ReplicaFolder.Identity(MEMBERS.get(0), MEMBERS);
    private static final LogEntryProto CONFIGURATION = LogEntryProto.getDefaultInstance();

    @ParameterizedTest
    @EnumSource
    void allThatWasStoredOutlastsAFaultAtAnyChange(Fault fault, @TempDir Path scratch) throws IOException {
        assertThat(FaultyDisk.atEveryChange(scratch, fault, disk -> new Life(disk).check()))
                .isGreaterThan(150);
    }

    private static LogEntryProto entry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setLogData(ByteString.copyFromUtf8(("entry " + index).repeat(200))))
                .build();
    }

    private static final class Life implements StoredLog.Resumer {
        private final FaultyDisk disk;
        private final ReplicaFolder folder;
        private Snapshots snapshots;
        private StoredLog log;

        // Each is set once its step has succeeded.
        private boolean created;
        private long lastIndex = -1;
        private long snapshotIndex = -1;
        private long votedTerm;
        private Map<String, Long> incarnations = Map.of();
        private boolean buried;

        Life(FaultyDisk disk) {
            this.disk = disk;
            folder = new ReplicaFolder(disk.root().resolve("control"), GroupId.CONTROL);
        }

        void check() throws IOException {
            try {
                live();
            } catch (IOException | CompletionException e) {
                assertThat(disk.refusals()).as(e.toString()).isPositive();
            }
            disk.cutPower();
            if (buried || folder.tombstone() != null) {
                assertThat(folder.tombstone()).isNotNull();
            } else if (created) {
                checkRestart();
            }
        }

        private void live() throws IOException {
            folder.create(IDENTITY, () -> {});
            created = true;
            open();
            vote(1);
            append(5);
            archive();
            folder.storeIncarnations(Map.of("b#0", 7L));
            incarnations = Map.of("b#0", 7L);
            new CommitMark(folder.commitMark()).raise(new Position(1, lastIndex));
            snapshot(1, false);
            open();
            append(2);
            vote(2);
            snapshot(lastIndex + 10, true);
            open();
            append(1);
            folder.bury(new Report(null, 2, Position.START, MEMBERS, 0));
            buried = true;
        }

        private void checkRestart() throws IOException {
            assertThat(folder.identity()).isEqualTo(IDENTITY);
            assertThat(folder.incarnations()).containsAllEntriesOf(incarnations);
            open();
            long stored = snapshots.last().index();
            assertThat(stored).isGreaterThanOrEqualTo(snapshotIndex);
            assertThat(snapshots.damagedFile()).isNull();
            for (long index = stored + 1; index <= lastIndex; index++) {
                assertThat(log.read(new Position(1, index), index, 1)).containsExactly(entry(index));
            }
            assertThat(Files.readString(folder.segments().resolve("raft-meta")))
                    .matches("term=[" + votedTerm + "-2]\nvotedFor=" + (votedTerm > 0 ? "b#0" : ".*") + "\n");
            CommitMark mark = new CommitMark(folder.commitMark());
            mark.load();
            assertThat(mark.committed().index()).isLessThanOrEqualTo(lastIndex);
        }

        private void open() throws IOException {
            snapshots = new Snapshots(folder.snapshots(), folder.setAside(), file -> {});
            snapshots.load();
            log = StoredLog.open(folder, snapshots, this);
            snapshots.deleteOlder();
        }

        private void vote(long term) throws IOException {
            folder.storeVote(term, "b#0");
            votedTerm = term;
        }

        /** Two entries fill a file. */
        private void append(int count) throws IOException {
            try (LogWriter writer = new LogWriter("test-log", log.recent(), 2_500, new WriteWatch(), failure -> {})) {
                for (int i = 0; i < count; i++) {
                    writer.append(entry(lastIndex + 1)).join();
                    lastIndex++;
                }
            }
            if (disk.refusals() > 0) {
                throw new IOException("the log has failed after its last entry");
            }
        }

        /** As {@link SnapshotKeeper#bookmark}. */
        private void archive() throws IOException {
            log.bookmarks().write(new Bookmark(new Position(1, lastIndex), CONFIGURATION, Bytes.EMPTY));
            log.bookmarks().sync(lastIndex);
            log.bookmarks().thin(lastIndex, Set.of());
            List<LogFile> closed = log.recent().segments().subList(0, 2);
            log.archive()
                    .add(closed.stream()
                            .map(file -> new LogArchive.Filed(file, 1))
                            .toList());
            for (LogFile file : closed) {
                Files.delete(file.path());
            }
        }

        private void snapshot(long index, boolean replacesLog) throws IOException {
            Path draft = snapshots.newDraft();
            Files.writeString(Snapshots.filesIn(draft).resolve("state"), "through " + index);
            Manifest manifest = snapshots.describe(draft, new Position(1, index), CONFIGURATION);
            snapshots.publish(draft, manifest, replacesLog);
            snapshotIndex = index;
            lastIndex = Math.max(lastIndex, index);
            log.archive().dropThrough(index);
            snapshots.deleteOlder();
        }

        @Override
        public long resume(List<Replica.Entry> bookmarks) {
            return bookmarks.stream().mapToLong(Replica.Entry::index).max().orElse(-1);
        }

        @Override
        public boolean dropBeyond(long lastIndex) {
            return false;
        }
    }
}
