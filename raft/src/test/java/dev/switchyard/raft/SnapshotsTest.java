package dev.switchyard.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsTest {
    @Test
    void aMissingFileIsDamageOnlyInTheLatestSnapshot(@TempDir Path root) throws IOException {
        Snapshots snapshots = new Snapshots(root);
        for (long index : new long[] {10, 20}) {
            Path draft = snapshots.newDraft();
            Files.writeString(Snapshots.filesIn(draft).resolve("state"), "as of " + index);
            Manifest manifest = snapshots.describe(draft, new Position(1, index), LogEntryProto.getDefaultInstance());
            snapshots.publish(draft, manifest, false);
            assertThat(snapshots.isIntact(index)).isTrue();
        }
        Files.delete(snapshots.filesOf(10).resolve("state"));
        Files.delete(snapshots.filesOf(20).resolve("state"));
        assertThat(snapshots.isIntact(10)).isTrue();
        assertThat(snapshots.isIntact(20)).isFalse();
    }
}
