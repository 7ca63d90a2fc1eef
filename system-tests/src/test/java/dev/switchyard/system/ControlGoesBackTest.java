package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.BootFolder;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All of control's replicas return to old disks, while another node knows later floors. */
@Tag("long")
class ControlGoesBackTest {
    @Test
    void itGivesUpEveryInboxSaysSoAndStoresAgain() throws IOException {
        try (TestCluster cluster = TestCluster.of(4, TestCluster.SMALL).start()) {
            StoringUser user = new StoringUser(cluster);
            List<String> ofControl = cluster.status().groups().stream()
                    .filter(group -> group.group().equals(GroupId.CONTROL))
                    .flatMap(group -> group.replicas().stream().map(Status.ReplicaHealth::node))
                    .toList();
            String other = cluster.local().names().stream()
                    .filter(node -> !ofControl.contains(node))
                    .findAny()
                    .orElseThrow();
            ofControl.forEach(cluster.local()::kill);
            for (String node : ofControl) {
                copy(controlOf(cluster, node), cluster.dir().resolve("old-" + node));
                cluster.local().start(node);
            }
            user.awaitStored(other, Instant.EPOCH);
            user.awaitStored(other, Instant.now().plusSeconds(6));

            ofControl.forEach(cluster.local()::kill);
            for (String node : ofControl) {
                Folders.delete(controlOf(cluster, node));
                Files.move(cluster.dir().resolve("old-" + node), controlOf(cluster, node));
                Folders.delete(Objects.requireNonNull(BootFolder.open(
                        cluster.local().charter().clusterId(),
                        node,
                        cluster.local().data(node))));
                cluster.local().start(node);
            }

            await("the trail has it", () -> cluster.run("trail").stdout().contains("give_up_inbox"));
            assertThat(cluster.run("status").stdout()).contains("Invoices count as incomplete");
            Instant now = Instant.now();
            user.awaitStored(other, now.plusSeconds(3));
            assertThat(new HttpUser(cluster.api())
                            .awaitSealed(Window.containing(2, now.getEpochSecond()))
                            .get("status")
                            .asText())
                    .isEqualTo("final");
        }
    }

    private static Path controlOf(TestCluster cluster, String node) {
        return cluster.local().data(node).resolve("logs/control");
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> all = Files.walk(from)) {
            for (Path path : all.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
