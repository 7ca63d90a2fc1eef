package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Json;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class UpAndDownTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @Test
    void upOnARunningClusterKeepsItsProcessesAndSettings() throws IOException {
        JsonNode before = description();
        CLUSTER.run("up", "--windows", "2s,10s").exits(0);
        assertThat(CLUSTER.run("up", "--windows", "1m").exits(1).stderr()).contains("keeps its stored settings");
        assertThat(CLUSTER.run("up", "--remember", "3d").exits(1).stderr()).contains("switchyard retention");
        assertThat(description()).isEqualTo(before);
        assertThat(CLUSTER.status().settings()).isEqualTo(TestCluster.SMALL);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(descriptionFile())))
                .isEqualTo("rw-------");
        for (JsonNode process : before.path("processes")) {
            assertThat(Path.of(process.path("data").asText())).isAbsolute().isDirectory();
            Process signal = new ProcessBuilder("sh", "-c", "kill -s 0 -- -" + process.path("pid")).start();
            assertThat(signal.onExit().join().exitValue())
                    .as("the pid names a process group")
                    .isZero();
        }
    }

    @Test
    void onceTheFirstTokenIsRevokedTheOneInTheEnvironmentStandsIn() throws Exception {
        try (TestCluster cluster = TestCluster.small().start()) {
            String mine = cluster.done("token", "create", "mine", "--role", "operate")
                    .get("token")
                    .asText();
            cluster.done("token", "revoke", "operator");
            assertThat(cluster.run("up", "--wait", "20s").exits(1).stderr()).contains("revoked", "SWITCHYARD_TOKEN");

            for (String command : List.of("up", "trail")) {
                ProcessBuilder call = new ProcessBuilder(
                                ProcessHandle.current().info().command().orElseThrow(),
                                "-cp",
                                System.getProperty("java.class.path"),
                                Switchyard.class.getName(),
                                command,
                                "--dir",
                                cluster.dir().toString())
                        .redirectErrorStream(true);
                call.environment().put("SWITCHYARD_TOKEN", mine);
                Process run = call.start();
                String said = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                assertThat(run.waitFor()).as(said).isZero();
            }
        }
    }

    @Test
    void aRecycledPidIsNeitherTakenForANodeNorKilled() throws IOException {
        Process stranger = new ProcessBuilder("setsid", "sleep", "300").start();
        try {
            CLUSTER.local().kill("node-2");
            recordAsSecondNode(stranger.pid());
            CLUSTER.done("up", "--only", "node-2");
            assertThat(description().at("/processes/1/pid").asLong())
                    .isEqualTo(CLUSTER.local().pid("node-2").orElseThrow())
                    .isNotEqualTo(stranger.pid());

            recordAsSecondNode(stranger.pid());
            assertThat(CLUSTER.done("down").path("stopped")).hasSize(3);
            assertThat(CLUSTER.done("down").path("stopped")).isEmpty();
            assertThat(stranger.isAlive()).isTrue();
            assertThat(CLUSTER.run("rollback").exits(1).stderr()).contains("cannot connect");
        } finally {
            stranger.destroy();
            CLUSTER.local().up();
        }
    }

    @Test
    void nothingIsLostInARollingRestartUnderLoadWithAnEmptyAndAnOldFolder() throws Exception {
        LocalCluster local = CLUSTER.local();
        Path old = CLUSTER.dir().resolve("old-copy");
        try (Load load = Load.start(CLUSTER.endpoints(), new LoadPlan(new Shape().tenants(200)).rate(2_000))) {
            local.stop("node-1");
            assertThat(new ProcessBuilder("cp", "-a", local.data("node-1").toString(), old.toString())
                            .start()
                            .waitFor())
                    .isZero();
            local.up();

            local.stop("node-2");
            Folders.delete(local.data("node-2"));
            local.up();

            local.stop("node-3");
            local.up();

            local.kill("node-1");
            Folders.delete(local.data("node-1"));
            Files.move(old, local.data("node-1"));
            local.up();

            assertThat(load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1))
                            .requireExact()
                            .events()
                            .accepted())
                    .isPositive();
        }
    }

    @Test
    void aFoundingThatWasCutShortStartsAgainFromNothing(@TempDir Path dir) {
        LocalCluster local = LocalCluster.open(dir);
        try {
            Cli.run("up", "--dir", dir, "--port", Ports.freeRange(9), "--wait", "0")
                    .exits(3);
            String abandoned = local.charter().clusterId();
            assertThat(local.founded()).isFalse();
            Cli.run("up", "--dir", dir, "--port", Ports.freeRange(9), "--partitions", 1)
                    .exits(0);
            assertThat(local.charter().clusterId()).isNotEqualTo(abandoned);
        } finally {
            local.killAll();
        }
    }

    private static void recordAsSecondNode(long pid) throws IOException {
        JsonNode description = description();
        ((ObjectNode) description.at("/processes/1")).put("pid", pid);
        Files.writeString(descriptionFile(), description.toString());
    }

    private static JsonNode description() throws IOException {
        return Json.MAPPER.readTree(descriptionFile().toFile());
    }

    private static Path descriptionFile() {
        return CLUSTER.dir().resolve("cluster.json");
    }
}
