package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that are started with {@code --found} every time and stopped with SIGTERM, as a StatefulSet or a service file does it. */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OneCommandLineTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    private final Map<String, Process> started = new HashMap<>();

    @AfterEach
    void killNodes() {
        started.values().forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    @Order(1)
    void aFounderThatLostItsDiskFoundsNothingAndCatchesUpAndOneThatStopsHandsOver() throws IOException {
        HttpUser user = new HttpUser(CLUSTER.api());
        Window window = Window.containing(2, user.sendNow("before", 20));
        CLUSTER.local().killAll();
        Folders.delete(CLUSTER.local().data("node-1"));

        start("node-1");
        TestCluster.await("it waits for the others", () -> logOf("node-1").contains("Waiting for node-2, node-3"));
        assertThat(CLUSTER.local().data("node-1").resolve("logs")).isEmptyDirectory();

        start("node-2");
        start("node-3");
        TestCluster.await(
                "all three listen",
                () -> started.keySet().stream().allMatch(node -> logOf(node).contains("listens on")));
        TestCluster.await("all have caught up", () -> CLUSTER.status().caughtUp());
        assertThat(logOf("node-1")).contains("joins it").doesNotContain("Founding");
        assertThat(user.awaitSealed(window).get("totals")).hasSize(20);

        Status.Group led = CLUSTER.status().groups().get(0);
        Process leader = started.get(led.leader());
        leader.destroy();
        leader.onExit().join();
        assertThat(logOf(led.leader())).contains("since this node stops");
        user.sendNow("after", 1);
    }

    @Test
    @Order(2)
    void foundersThatAreAllRenewedAtOnceJoinTheClusterThatHasMovedToOtherNodes() throws IOException {
        List<String> founders = CLUSTER.local().names();
        CLUSTER.local().startAll(6, Map.of());
        CLUSTER.local().awaitReady();
        founders.forEach(founder -> CLUSTER.done("drain", founder));
        TestCluster.await(
                "the founders hold nothing",
                () -> CLUSTER.status().nodes().stream()
                        .allMatch(node -> node.replicas() == 0 || !founders.contains(node.name())));
        for (String founder : founders) {
            CLUSTER.local().kill(founder);
            Folders.delete(CLUSTER.local().data(founder));
        }

        for (String founder : founders) {
            start(founder);
        }

        TestCluster.await(
                "all three listen",
                () -> founders.stream().allMatch(node -> logOf(node).contains("listens on")));
        assertThat(founders)
                .allSatisfy(node -> assertThat(logOf(node)).contains("joins it").doesNotContain("Founding"));
    }

    private void start(String node) throws IOException {
        List<String> command = List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Switchyard.class.getName(),
                "node",
                node,
                "--found",
                "--charter=" + CLUSTER.dir().resolve("charter.json"),
                "--data=" + CLUSTER.local().data(node));
        started.put(
                node,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(logFile(node).toFile())
                        .start());
    }

    private static Path logFile(String node) {
        return CLUSTER.dir().resolve(node + "-by-hand.log");
    }

    private static String logOf(String node) {
        return Files.contentOf(logFile(node).toFile(), "UTF-8");
    }
}
