package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program has taken the last byte between two looks at the free space. */
class FullDiskTest {
    /** A known issue: the node should live on. Once it does, this test fails, and goes with its entry in the README. */
    @Test
    void aWriteThatMeetsAFullDiskStillEndsItsNodeButLosesNothing(@TempDir Path root) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            String full = hosts.leader();
            IOException noRoom = new IOException("No space left on device");

            var unused = hosts.host(full)
                    .replica(hosts.group)
                    .running()
                    .log()
                    .writer()
                    .submit(() -> {
                        throw noRoom;
                    });
            await("the node ends", () -> !hosts.fatal.isEmpty());
            assertThat(hosts.fatal.get(0)).hasRootCause(noRoom);

            hosts.stop(full);
            hosts.fatal.clear();
            hosts.append(3, 100);
            hosts.start(full);
            hosts.assertAllHeldBy(ABC);
        }
    }
}
