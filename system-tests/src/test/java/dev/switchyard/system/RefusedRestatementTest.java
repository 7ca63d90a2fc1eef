package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Window;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class RefusedRestatementTest {
    @Test
    void itBindsNoNameOfALevel() throws Exception {
        Cli patch = SetUp.resultOf(() -> {
            try (TestCluster cluster = TestCluster.small().start()) {
                cluster.done("deploy", "v2", "--set", levelKeyedBy("host"));
                cluster.done("patch", "v2", "--set", levelKeyedBy("vm"));
                Window future = Window.containing(10, Instant.now().getEpochSecond() + 3600);
                cluster.run("restate", "--from", Biller.start(future), "--to", Biller.end(future), "--with", "v2")
                        .exits(1);

                return cluster.run("patch", "v2", "--set", levelKeyedBy("host"));
            }
        });
        assertThat(patch.exitCode()).as(patch.stderr()).isZero();
    }

    private static String levelKeyedBy(String field) {
        return "meters=[{'name':'cpu','type':'vm','aggregate':'level','key':'%s'}]"
                .formatted(field)
                .replace('\'', '"');
    }
}
