package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.runtime.BootFolder;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class DeclaredDiskTest {
    private static final Duration OUTAGE = Duration.ofHours(7);
    private static final List<String> LEFT = List.of("node-1", "node-2");

    @Test
    void invoicesUpToThePresentWaitAlsoWhileLogTimeStandsStill() throws IOException {
        try (TestCluster cluster = TestCluster.small().start()) {
            cluster.local().killAll();
            Instant back = Instant.now().plus(OUTAGE);
            for (String node : LEFT) {
                Path data = cluster.local().data(node);
                Files.deleteIfExists(data.resolve("control/witness.json"));
                Folders.delete(Objects.requireNonNull(
                        BootFolder.open(cluster.local().charter().clusterId(), node, data)));
                cluster.local().start(node, OUTAGE);
            }

            Matcher doubt = Pattern.compile("any time before (\\S+) may lack").matcher("");
            TestCluster.await("the ledger has the doubt", () -> {
                LEFT.forEach(node -> cluster.run("declare-current", node, "--yes"));
                return doubt.reset(cluster.run("status", "--json").stdout()).find();
            });
            assertThat(Instant.parse(doubt.group(1))).isAfter(back);
            assertThat(cluster.status().logTime()).isBefore(back);
        }
    }
}
