package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class LevelKeysTest {
    /** Declares the same source however it spells the key. */
    public static final class PrefixesKeys implements Job {
        private String prefix = "";

        @Override
        public void configure(Map<String, String> settings) {
            prefix = settings.getOrDefault("prefix", "");
            new CompletableFuture<>()
                    .completeOnTimeout("", Long.parseLong(settings.getOrDefault("load_ms", "0")), TimeUnit.MILLISECONDS)
                    .join();
        }

        @Override
        public Set<LevelSource> levels() {
            return Set.of(new LevelSource("vcpus", "vm", "id, value"));
        }

        @Override
        public void process(Event event, Meters meters) {
            meters.setLevel(Meter.level("vcpus"), prefix + event.data().get("id"), event.value());
        }
    }

    @Test
    void aStopEndsItsLevelAfterAttemptsToSpellKeysAnew() throws Exception {
        try (TestCluster cluster =
                TestCluster.of(3, Settings.of(List.of(2L), 8, 1, 1, 1)).start()) {
            HttpUser user = new HttpUser(cluster.api());
            Path jar = cluster.jar(PrefixesKeys.class);
            cluster.done("patch", "v1", "--jar", jar, "--set", "prefix=vm-");
            user.awaitLogTime(Instant.now().plusSeconds(4));
            assertThat(invoiceAfterSetting(cluster, 4)).contains("vcpus");
            cluster.done("deploy", "v2", "--jar", jar, "--set", "prefix=VM-");
            cluster.done("deploy", "idle", "--jar", jar, "--set", "prefix=vm-");

            for (List<String> command : List.of(
                    List.of("patch", "v1", "--set", "prefix=VM-"),
                    List.of("patch", "v1", "--set", "prefix=VM-", "--recompute"),
                    List.of("patch", "v1", "--like", "v2"),
                    List.of("patch", "idle", "--set", "prefix=VM-"),
                    List.of("patch", "idle", "--like", "v2"),
                    List.of("ramp", "start", "v2", "--over", "1m"),
                    List.of("ramp", "set", "v2", "100"),
                    List.of("ramp", "start", "v2", "--over", "1m", "--allow-diff"))) {
                assertThat(cluster.run(command.toArray()).exits(1).stderr()).contains("'vm-1'", "'VM-1'");
            }
            cluster.done("patch", "v1", "--set", "unused=1");

            user.awaitLogTime(Instant.now().plusSeconds(4));
            assertThat(invoiceAfterSetting(cluster, 0)).doesNotContain("vcpus");
        }
    }

    @Test
    @ExpectedToFail(
            value = "the trial of the keys ends before the job has loaded",
            withExceptions = AssertionError.class)
    void aJarThatLoadsSlowlyMayNotSpellKeysAnewEither() throws Exception {
        Cli patch = SetUp.resultOf(() -> {
            try (TestCluster cluster =
                    TestCluster.of(3, Settings.of(List.of(2L), 8, 1, 1, 1)).start()) {
                cluster.done("patch", "v1", "--jar", cluster.jar(PrefixesKeys.class), "--set", "prefix=vm-");
                new HttpUser(cluster.api()).awaitLogTime(Instant.now().plusSeconds(4));
                assertThat(invoiceAfterSetting(cluster, 4)).contains("vcpus");
                return cluster.run("patch", "v1", "--set", "prefix=VM-", "--set", "load_ms=12000");
            }
        });

        patch.exits(1);
    }

    private static String invoiceAfterSetting(TestCluster cluster, int vcpus) {
        Instant time = Instant.now();
        new HttpUser(cluster.api())
                .sendNew(List.of(HttpUser.event("acme", "vm", time, Map.of("id", "1", "value", vcpus))));
        Window next = Window.containing(2, time.getEpochSecond() + 2);
        return cluster.run("export", "--from", Biller.start(next), "--to", Biller.end(next), "--wait", "2m")
                .exits(0)
                .stdout();
    }
}
