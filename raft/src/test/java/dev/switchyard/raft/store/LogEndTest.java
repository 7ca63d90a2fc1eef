package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogEndTest {
    private static final List<ReplicaId> FOUNDERS = ReplicaId.founders(List.of("a", "b", "c"));
    private static final List<ReplicaId> MOVED = List.of(FOUNDERS.get(0), FOUNDERS.get(1), new ReplicaId("d", 1));
    private static final LogEnd END = new LogEnd(new Position(3, 5), MOVED);

    private ReplicaFolder folder;
    private Snapshots snapshots;
    private List<LogFile> files;

    /** Three files of two entries, each in a term of its own. The members change in the first. */
    @BeforeEach
    void writeLog(@TempDir Path path) throws IOException {
        folder = new ReplicaFolder(path, GroupId.partition(0));
        snapshots = new Snapshots(folder.snapshots(), folder.setAside(), file -> {});
        snapshots.load();
        LogFolder recent = new LogFolder(Files.createDirectories(folder.segments()));
        try (LogWriter writer = new LogWriter("test-log", recent, 300_000, new WriteWatch(), failure -> {})) {
            for (int index = 0; index <= 5; index++) {
                writer.append(index == 1 ? configuration(MOVED) : entry(1 + index / 2, index))
                        .join();
            }
        }
        files = recent.segments();
    }

    @Test
    void itHasTheLastEntryAndTheNewestMembers() throws IOException {
        assertThat(read()).isEqualTo(END);
    }

    @Test
    void aBookmarkGivesTheMembersOnceTheirEntryHasLeftTheRecentFiles() throws IOException {
        bookmark(new Position(2, 2));
        Files.delete(files.get(0).path());
        assertThat(read()).isEqualTo(END);
    }

    @Test
    void aSnapshotGivesThemToo() throws IOException {
        snapshot(new Position(2, 3), MOVED, false);
        Files.delete(files.get(1).path()); // A crash during a trim can leave the file before it.
        assertThat(read()).isEqualTo(END);
    }

    @Test
    void aLogThatALeadersSnapshotHasReplacedDoesNotCount() throws IOException {
        snapshot(new Position(7, 4), FOUNDERS, true);
        assertThat(read()).isEqualTo(new LogEnd(new Position(7, 4), FOUNDERS));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLogWithAGapSaysNothing(int missing) throws IOException {
        Files.delete(files.get(missing).path());
        assertThatThrownBy(this::read).isInstanceOf(DamageException.class);
    }

    @Test
    void aLogThatEndsBeforeItsBookmarkSaysNothing() throws IOException {
        bookmark(new Position(3, 4));
        Files.delete(files.get(2).path());
        assertThatThrownBy(this::read).isInstanceOf(DamageException.class);
    }

    private LogEnd read() throws IOException {
        return LogEnd.read(folder, snapshots, FOUNDERS);
    }

    private void bookmark(Position last) throws IOException {
        new Bookmarks(Files.createDirectories(folder.bookmarks()))
                .write(new Bookmarks.Bookmark(last, configuration(MOVED), Bytes.EMPTY));
    }

    private void snapshot(Position last, List<ReplicaId> members, boolean replacesLog) throws IOException {
        snapshots.publish(
                snapshots.newDraft(), new Manifest(last, configuration(members).toByteArray(), List.of()), replacesLog);
    }

    private static LogEntryProto entry(long term, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                .build();
    }

    private static LogEntryProto configuration(List<ReplicaId> members) {
        RaftConfigurationProto.Builder peers = RaftConfigurationProto.newBuilder();
        members.forEach(member -> peers.addPeers(member.toPeer().getRaftPeerProto()));
        return entry(1, 1).toBuilder().setConfigurationEntry(peers).build();
    }
}
