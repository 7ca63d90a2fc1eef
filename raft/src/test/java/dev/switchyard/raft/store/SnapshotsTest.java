package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
    private Snapshots snapshots;

    @BeforeEach
    void publishOne(@TempDir Path root) throws IOException {
        snapshots = new Snapshots(root.resolve("snapshots"), new SetAside(root.resolve("aside")), file -> {});
        snapshots.load();
        publish(10);
    }

    @Test
    void aMissingFileIsDamageOnlyInTheLatestSnapshot() throws IOException {
        publish(20);
        Files.delete(snapshots.filesOf(10).resolve("state"));
        Files.delete(snapshots.filesOf(20).resolve("state"));
        assertThat(snapshots.isIntact(10)).isTrue();
        assertThat(snapshots.isIntact(20)).isFalse();
    }

    @Test
    void aFileThatTheStartCheckedIsNotReadAgain() throws IOException {
        loadPuttingOffTables();
        damage(10, "state");
        assertThat(snapshots.checkRest()).isTrue();
        assertThat(snapshots.isUnchecked()).isFalse();
        assertThat(snapshots.isIntact(10))
                .as("a peer's suspicion has every file read")
                .isFalse();
    }

    @Test
    void aFileThatIsNotPutOffIsCheckedAtTheStart() throws IOException {
        damage(10, "state");
        loadPuttingOffTables();

        assertThat(snapshots.damagedFile()).isEqualTo("state");
        assertThat(snapshots.isUnchecked()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"table-1", "table-2"})
    void damageInAFileThatWasPutOffLeavesTheSnapshotUncheckedUntilItIsLoadedAgain(String name) throws IOException {
        damage(10, name);
        loadPuttingOffTables();
        assertThat(snapshots.last().index()).isEqualTo(10);
        assertThat(snapshots.checkRest()).isFalse();
        assertThat(snapshots.isUnchecked()).isTrue();

        snapshots.load();
        assertThat(snapshots.damagedFile()).isEqualTo(name);
        assertThat(snapshots.isUnchecked()).isFalse();
    }

    @Test
    void aSnapshotThatReplacesAnUncheckedOneIsNotReadAgain() throws IOException {
        damage(10, "table-1");
        loadPuttingOffTables();
        publish(20);
        damage(20, "table-1");
        assertThat(snapshots.isUnchecked())
                .as("a loading must still run, to remove the mark")
                .isTrue();
        assertThat(snapshots.checkRest()).isTrue();
        assertThat(snapshots.isUnchecked()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"table-1", "renamed"})
    void aFileThatTheNextSnapshotLinksKeepsItsChecksumUnderAnyName(String name) throws IOException {
        damage(10, "table-1");

        publishLinking("table-1", name);

        assertThat(snapshots.isIntact(20)).isFalse();
    }

    @Test
    void knownDamageStaysKnownInASnapshotThatLinksTheFile() throws IOException {
        damage(10, "table-1");
        snapshots.load();

        publishLinking("table-1", "table-1");

        assertThat(snapshots.damagedFile()).isEqualTo("table-1");
    }

    private void publishLinking(String file, String name) throws IOException {
        Path draft = snapshots.newDraft();
        Files.createLink(
                Snapshots.filesIn(draft).resolve(name), snapshots.filesOf(10).resolve(file));
        snapshots.publish(
                draft, snapshots.describe(draft, new Position(1, 20), LogEntryProto.getDefaultInstance()), false);
    }

    private void loadPuttingOffTables() throws IOException {
        snapshots.load(name -> name.startsWith("table-"));
    }

    private void publish(long index) throws IOException {
        Path draft = snapshots.newDraft();
        for (String name : List.of("state", "table-1", "table-2")) {
            Files.writeString(Snapshots.filesIn(draft).resolve(name), name + " as of " + index);
        }
        Manifest manifest = snapshots.describe(draft, new Position(1, index), LogEntryProto.getDefaultInstance());
        snapshots.publish(draft, manifest, false);
        assertThat(snapshots.isIntact(index)).isTrue();
    }

    /** The size stays, so a check notices if and only if it reads the file. */
    private void damage(long index, String name) throws IOException {
        Path file = snapshots.filesOf(index).resolve(name);
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);
    }
}
