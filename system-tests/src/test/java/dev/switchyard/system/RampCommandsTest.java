package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The ramp's commands, as a pipeline runs them. */
@Tag("long")
class RampCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @BeforeAll
    static void deploy() {
        CLUSTER.done("deploy", "v2");
    }

    @AfterEach
    void rollBack() {
        CLUSTER.done("rollback");
    }

    @Test
    void aNameThatIsNoTenantsIsRefusedUnlessTheOperatorInsists() {
        HttpUser user = new HttpUser(CLUSTER.api());
        Instant now = Instant.now();
        user.send(List.of("a", "b", "Acme, Inc.").stream()
                .map(tenant -> HttpUser.event(tenant, "calls", now, Map.of("value", 1)))
                .toList());
        user.get(Window.containing(2, now.getEpochSecond()), "?wait=60s");
        long epoch = CLUSTER.status().epoch();

        assertThat(CLUSTER.run("ramp", "set", "v2", "99", "--last", "a,b")
                        .exits(2)
                        .stderr())
                .contains("'a,b'", "repeat the option");
        assertThat(CLUSTER.run("ramp", "start", "v2", "--first", "a", "--last", "B")
                        .exits(2)
                        .stderr())
                .contains("usage of 'B'.", "--allow-unseen");
        Map<String, ?> plan = Map.of("command", "ramp_start", "version", "v2", "last", List.of("a", "typo"));
        for (String path : List.of(
                "/v1/ramp/preview", "/v1/commands?revision=" + CLUSTER.status().revision())) {
            assertThatThrownBy(() -> CLUSTER.api().post(path, plan, JsonNode.class))
                    .hasMessageContainingAll("usage of 'typo'.", "allow_unseen=true");
        }
        assertThat(CLUSTER.status().epoch()).isEqualTo(epoch);

        new Biller(CLUSTER).backfill(List.of(Biller.event("backfilled", now.minusSeconds(86_400), 1)));
        new Biller(CLUSTER).awaitAdjustments("backfilled", 1);
        CLUSTER.done("ramp", "plan", "v2", "--first", "backfilled");
        CLUSTER.done("ramp", "plan", "v2", "--first", "new", "--allow-unseen");
        CLUSTER.done("ramp", "set", "v2", "5", "--last", "a", "--last", "Acme, Inc.");
        CLUSTER.done("ramp", "set", "v2", "10", "--last", "new", "--allow-unseen");
    }

    @Test
    void aFileNamesTenantsThePlanCountsTheirNeighboursAndAStepWaitsForItsTime() throws IOException {
        List<String> together = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "tenant-" + i)
                .filter(name -> Partitioner.bucket(name) == 7)
                .limit(3)
                .toList();
        HttpUser user = new HttpUser(CLUSTER.api());
        Instant now = Instant.now();
        user.send(together.stream()
                .map(tenant -> HttpUser.event(tenant, "calls", now, Map.of("value", 1)))
                .toList());
        user.get(Window.containing(2, now.getEpochSecond()), "?wait=60s");
        String file = "@" + Files.writeString(CLUSTER.dir().resolve("first.txt"), together.get(0) + "\r\n");

        assertThat(CLUSTER.run("ramp", "plan", "v2", "--first", file).exits(0).stdout())
                .contains("buckets of --first: 2.");

        Instant tomorrow = now.truncatedTo(ChronoUnit.HOURS).plusSeconds(86_400);
        CLUSTER.done("ramp", "set", "v2", "1", "--first", file, "--at", tomorrow);
        assertThat(CLUSTER.run("status").exits(0).stdout()).contains("at 0%", "goes to 1% at " + tomorrow);
        CLUSTER.run("ramp", "status", "--watch", "--timeout", "1s").exits(3);
        assertThat(CLUSTER.run("ramp", "set", "v2", "1", "--at", "noon")
                        .exits(2)
                        .stderr())
                .contains("noon");
    }

    @Test
    @Timeout(60)
    void aWatchEndsAtItsTimeoutOrOnceAStepByHandHasEndedThePlan() {
        CLUSTER.done("ramp", "start", "v2", "--over", "10m");
        CLUSTER.run("ramp", "status", "--watch", "--timeout", "1s").exits(3);

        CLUSTER.done("ramp", "set", "v2", "0");
        assertThat(CLUSTER.run("ramp", "status", "--watch").exits(1).stdout()).contains("set by hand");
    }
}
