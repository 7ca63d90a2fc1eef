package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class RestartTest {
    private static final int TENANTS = 50;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 900, 5, 1, 1));

    @Test
    void nodesThatSkippedOldLogStillKnowItsIdentitiesAndCanAuditIt() {
        HttpUser user = new HttpUser(CLUSTER.api());
        long sentS = user.sendNow("early", TENANTS);
        Window window = Window.containing(2, sentS);
        JsonNode totals = user.get(window, "?wait=20s").get("totals");

        // Each term starts a new log file, and the last two are never archived.
        restartAll();
        restartAll();
        for (String node : CLUSTER.local().names()) {
            Path archive = CLUSTER.local().data(node).resolve("logs/partition-0/archive");
            TestCluster.await(node + " has archived its first log file", () -> hasFiles(archive));
        }
        restartAll();

        Instant sent = Instant.ofEpochSecond(sentS);
        assertThat(user.send(HttpUser.events("early", TENANTS, sent))).containsOnly("duplicate");
        user.get(Window.containing(2, user.sendNow("later", TENANTS)), "?wait=20s");
        assertThat(user.get(window, "").get("totals")).hasSize(TENANTS).isEqualTo(totals);
        JsonNode audit = CLUSTER.done("audit", "2s", Instant.ofEpochSecond(window.startS()));
        assertThat(audit.path("rows").asInt()).isEqualTo(TENANTS);
        assertThat(audit.path("differences")).isEmpty();
    }

    @Test
    void peersKeepTheLogThatAStoppedNodeWillNeedAndTrimItOnceThatIsBack() throws IOException {
        Settings settings = new Settings(List.of(2L), 10, 5, 1, 1, 1, 1);
        try (TestCluster cluster =
                TestCluster.of(3, settings, new Retention(0, Map.of()), false).start()) {
            List<String> nodes = cluster.local().names();
            String away = nodes.get(0);
            TestCluster.await("logs are trimmed", () -> newestSnapshot(cluster, away) > 0);
            cluster.local().kill(away);
            TestCluster.await("its peers lead", () -> appliedIndex(cluster) > 0);
            long missed = appliedIndex(cluster) + 1;
            // An idle log gets an entry a second, and would be trimmed after a few.
            TestCluster.await("it has missed much", () -> appliedIndex(cluster) > missed + 12);
            assertThat(nodes).allMatch(node -> newestSnapshot(cluster, node) < missed);

            cluster.local().up();
            TestCluster.await(
                    "all trim again", () -> nodes.stream().allMatch(node -> newestSnapshot(cluster, node) > missed));
        }
    }

    private static long appliedIndex(TestCluster cluster) {
        return cluster.status().groups().stream()
                .filter(group -> group.group().isPartition())
                .flatMap(group -> group.replicas().stream())
                .mapToLong(Status.ReplicaHealth::appliedIndex)
                .max()
                .orElse(-1);
    }

    private static long newestSnapshot(TestCluster cluster, String node) {
        return Stream.of(cluster.local()
                        .data(node)
                        .resolve("logs/partition-0/snapshots")
                        .toFile()
                        .list())
                .filter(name -> name.matches("\\d+"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(-1);
    }

    private static void restartAll() {
        CLUSTER.local().killAll();
        CLUSTER.local().up();
    }

    private static boolean hasFiles(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.findAny().isPresent();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
