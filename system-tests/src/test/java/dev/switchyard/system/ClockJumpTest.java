package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ClockJumpTest {
    private static final Duration YEAR = Duration.ofDays(365);

    @Test
    void aJumpOfAllClocksSealsNothingAndItsBackupRestores(@TempDir Path folder) throws IOException {
        Path backup = folder.resolve("backup");
        Window window;
        JsonNode sealed;
        try (TestCluster cluster = TestCluster.small().start()) {
            HttpUser user = new HttpUser(cluster.api());
            restartAll(cluster.local(), YEAR);
            cluster.local().awaitReady();
            assertThat(cluster.status().logTime()).isBefore(Instant.now());
            assertThat(cluster.run("status").stdout()).contains("jumped forward by 365d", "switchyard confirm-time");
            assertThat(user.get("/readyz").path("warning").asText()).contains("jumped");
            assertThat(cluster.run("confirm-time", Instant.now()).exits(1).stderr())
                    .contains("clocks say");

            Instant now = Instant.now();
            user.sendNew(HttpUser.events("e", 3, now));
            window = Window.containing(2, now.getEpochSecond());
            sealed = user.awaitSealed(window);
            assertThat(sealed.findValuesAsText("sum")).containsExactly("1.5", "1.5", "1.5");
            cluster.done("backup", backup);
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(TestCluster.SMALL).start()) {
            fresh.restoreAndConfirm(backup);
            assertThat(new HttpUser(fresh.api()).get(window, "")).isEqualTo(sealed);
        }
    }

    @Test
    void afterAllMachinesHaveRestartedALongOutageWaitsForAnOperator() throws IOException {
        try (TestCluster cluster = TestCluster.small().start()) {
            LocalCluster local = cluster.local();
            local.down();
            for (String node : local.names()) {
                Path witness = local.data(node).resolve("control/witness.json");
                Files.writeString(witness, Files.readString(witness).replace("\"boot\":\"", "\"boot\":\"earlier-"));
            }
            restartAll(local, Duration.ofHours(7));
            assertThat(cluster.run("up").exits(3).stderr()).contains("stands still", "switchyard confirm-time");
            assertThatThrownBy(() -> new HttpUser(cluster.api()).get("/readyz")).hasMessageContaining("confirm-time");
            assertThat(cluster.status().logTime()).isBefore(Instant.now());

            String warning = cluster.status().warnings().get(0);
            cluster.done("confirm-time", warning.substring(warning.lastIndexOf(' ') + 1));
            local.awaitReady();
            assertThat(cluster.status().logTime()).isAfter(Instant.now().plus(Duration.ofMinutes(419)));
            assertThat(cluster.status().warnings()).isEmpty();
        }
    }

    private static void restartAll(LocalCluster local, Duration offset) {
        local.killAll();
        Map<String, Duration> offsets = local.names().stream().collect(Collectors.toMap(name -> name, name -> offset));
        local.startAll(0, offsets);
    }
}
