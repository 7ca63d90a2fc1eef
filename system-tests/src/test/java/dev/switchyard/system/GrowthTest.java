package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Three nodes become six, and their three logs six too. That spreads each tenant from one log over two. */
@Tag("long")
class GrowthTest {
    private static final Settings SETTINGS =
            TestCluster.SMALL.withPartitions(192).withSpread(4, 3);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, SETTINGS, Retention.defaults(SETTINGS), false);

    @Test
    void logsSplitUnderLoadAndAGuardThoughANodeDiesAndNoEventCountsTwice() throws Exception {
        HttpUser user = new HttpUser(CLUSTER.api());
        try (Load load = Load.start(
                CLUSTER.endpoints(), new LoadPlan(new Shape().prefix("load").tenants(500)).rate(2000))) {
            CLUSTER.done("deploy", "v2");
            CLUSTER.done("ramp", "start", "v2", "--steps", "50,100");
            Instant before = Instant.ofEpochSecond(user.sendNow("first", 200));
            await("the first step", () -> CLUSTER.status().ramp().percent() > 0);

            CLUSTER.local().startAll(6, Map.of());
            await("the logs split", () -> logs().size() == 6);
            Instant during = CLUSTER.status().logTime();
            String victim = logs().get(5).replicas().get(0).node();
            CLUSTER.local().kill(victim);

            assertThat(user.send(HttpUser.events("first", 200, before))).containsOnly("duplicate");
            assertThat(user.send(HttpUser.events("first", 200, CLUSTER.status().logTime())))
                    .containsOnly("duplicate");
            user.sendNew(HttpUser.events("second", 200, CLUSTER.status().logTime()));
            CLUSTER.local().start(victim);
            await("every node has a share of the logs", GrowthTest::isSpread);
            load.finish(Load.Until.SEALED, Duration.ofMinutes(1)).requireExact();

            assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Status.Phase.RAMPING);
            for (Instant time : List.of(before, during)) {
                assertThat(user.get(Window.containing(10, time.getEpochSecond()), "/audit")
                                .get("differing")
                                .asInt())
                        .isZero();
            }
            Window first = Window.containing(10, before.getEpochSecond());
            Instant until = Instant.ofEpochSecond(
                    Window.containing(10, during.getEpochSecond()).endS());
            CLUSTER.done("restate", "--from", Instant.ofEpochSecond(first.startS()), "--to", until, "--with", "v1");
            assertThat(user.get("/v1/adjustments").get("adjustments")).isEmpty();
        }
    }

    private static List<Status.Group> logs() {
        return CLUSTER.status().groups().stream()
                .filter(group -> group.group().isPartition())
                .toList();
    }

    private static boolean isSpread() {
        Status status = CLUSTER.status();
        return status.caughtUp() && status.nodes().stream().allMatch(node -> node.replicas() == 4);
    }
}
