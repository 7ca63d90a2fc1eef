package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistantFollowersTest {
    @TempDir
    Path root;

    @Test
    void aDistantFollowerIsSentMoreBeforeItHasAcknowledged() throws IOException {
        try (Hosts hosts = new Hosts(root)) {
            ABC.forEach(name -> hosts.delay(name, 40));
            hosts.found().append(30, 100);
            hosts.assertAllHeldBy(ABC);
            String follower = hosts.followers().get(0);
            Engine engine = hosts.host(follower).replica(hosts.group).running();
            long held = engine.last().index();

            hosts.loseAcksOf(follower);
            hosts.append(3, 100);

            await("it has all three", () -> engine.last().index() >= held + 3);
        }
    }
}
