package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.CommitMark;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.raft.store.SetAside;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFolderTest {
    private static final int MOST_FILES = 500_000;

    @Test
    void aReplicaIsRemovedWhileASnapshotIsStillArriving(@TempDir Path root) throws IOException {
        ReplicaFolder folder = new ReplicaFolder(root, GroupId.partition(0));
        Path draft = Files.createDirectories(folder.snapshots().resolve("draft/files"));
        CompletableFuture<Integer> copied = CompletableFuture.supplyAsync(() -> fill(draft));
        Hosts.await("files are arriving", () -> Files.exists(draft.resolve("ids-2000")));
        Report successors = new Report(null, 1, Position.START, List.of(new ReplicaId("b", 0)), 0);

        folder.bury(successors);

        assertThat(copied.join()).isLessThan(MOST_FILES);
        assertThat(Disk.list(root)).containsExactly(root.resolve("tombstone"));
        assertThat(folder.tombstone()).isEqualTo(successors);
    }

    @Test
    void aReplicaReopensWhileASnapshotIsStillArriving(@TempDir Path root) throws IOException {
        Snapshots snapshots = new Snapshots(root, new SetAside(root.resolve("aside")), file -> {});
        Path draft = Snapshots.filesIn(snapshots.newDraft());
        CompletableFuture<Integer> copied = CompletableFuture.supplyAsync(() -> fill(draft));
        Hosts.await("files are arriving", () -> Files.exists(draft.resolve("ids-2000")));

        snapshots.load();

        assertThat(copied.join()).isLessThan(MOST_FILES);
        assertThat(Disk.list(root)).isEmpty();
    }

    @Test
    void aReplicaThatIsRebuiltBesideAnEmptyLogFolderKnowsThatItLacksEntries(@TempDir Path root) throws IOException {
        ReplicaFolder folder = new ReplicaFolder(root, GroupId.partition(0));
        Files.createDirectories(folder.storage());

        folder.rebuild(new ReplicaFolder.Identity(new ReplicaId("a", 0), List.of()), new Position(2, 7));

        CommitMark mark = new CommitMark(folder.commitMark());
        mark.load();
        assertThat(mark.committed()).isEqualTo(new Position(2, 7));
    }

    private static int fill(Path draft) {
        int files = 0;
        try {
            for (; files < MOST_FILES; files++) {
                Files.createFile(draft.resolve("ids-" + files));
            }
        } catch (IOException folderIsGone) {
            return files;
        }
        return files;
    }
}
