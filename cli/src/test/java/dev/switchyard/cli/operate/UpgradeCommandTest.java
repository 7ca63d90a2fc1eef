package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"status", "finalize"})
    void aClusterFromBeforeClusterVersionsIsToldToStopEveryNode(String command, @TempDir Path dir) throws IOException {
        Map<String, ?> status = Map.of("release", "0.4.0", "nodes", List.of(Map.of("name", "n", "up", true)));
        StringWriter said = new StringWriter();

        assertThat(CannedNode.run(() -> status, dir, said, List.of("upgrade", command)))
                .as(said::toString)
                .isEqualTo(1);
        assertThat(said.toString()).contains("0.4 or earlier", "stop every node");
    }
}
