package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkSnapshotTest {
    @Test
    void aFollowerGivesUpWhatItsSnapshotNoLongerNeedsAndLosesNoEntry(@TempDir Path root) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(20, 10);
            hosts.assertAllHeldBy(ABC);
            String follower = hosts.followers().get(0);
            ListMachine before = hosts.machine(follower);
            before.trimKeeping(5).join();
            Path snapshot = Disk.list(hosts.replicaFolder(follower).snapshots()).get(0);
            long index = Long.parseLong(snapshot.getFileName().toString());
            Path files = snapshot.resolve("files");

            before.replica
                    .shrinkSnapshot(index, into -> link(files, into, ListMachine.FILE, "bulk"))
                    .join();
            assertThat(files.resolve("empty")).as("it would have freed nothing").exists();

            before.replica
                    .shrinkSnapshot(index, into -> link(files, into, ListMachine.FILE))
                    .join();
            hosts.append(5, 10);
            hosts.assertAllHeldBy(ABC);
            await("the bulk is off its disk", () -> !holdsBulk(hosts.folder(follower)));

            hosts.stop(follower);
            hosts.start(follower).rejoin(hosts.group, ABC);
            hosts.append(1, 10);
            hosts.assertAllHeldBy(ABC);
            assertThat(holdsBulk(hosts.folder(follower))).isFalse();
        }
    }

    private static void link(Path from, Path into, String... names) throws IOException {
        for (String name : names) {
            Files.createLink(into.resolve(name), from.resolve(name));
        }
    }

    private static boolean holdsBulk(Path folder) {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.anyMatch(file -> file.endsWith("bulk"));
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return true;
        }
    }
}
