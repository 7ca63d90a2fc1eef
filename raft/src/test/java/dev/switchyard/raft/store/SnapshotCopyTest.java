package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotCopyTest {
    @Test
    void aSnapshotThatWouldFillTheDiskIsRefusedBeforeAnyOfItIsFetched(@TempDir Path folder) throws IOException {
        long free = folder.toFile().getUsableSpace();
        var files = List.of(new Manifest.Part("first", free / 2, 0), new Manifest.Part("second", free / 2, 0));
        var manifest = new Manifest(new Position(1, 10), new byte[0], files);
        var offer = new Peers.SnapshotOffer(GroupId.partition(0), new ReplicaId("b", 0), "a", manifest);
        var noPeers = new Peers(null, node -> null);

        assertThatThrownBy(new SnapshotCopy(
                        noPeers, offer, new Snapshots(folder, new SetAside(folder.resolve("aside")), file -> {}))::run)
                .isInstanceOf(IOException.class)
                .hasMessageContaining("no room");
        assertThat(Disk.list(folder)).isEmpty();
    }
}
