package dev.switchyard.system.connect;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With one log, one node may lead every group. */
@Tag("long")
class LoneLeaderTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 30, 5, 1, 1));

    @Test
    void itGivesWayIfItStuttersThoughOnlyJavaClientsSend() throws Exception {
        String lone = "node-1";
        List.of("node-2", "node-3").forEach(node -> CLUSTER.done("drain", node));
        TestCluster.await("one node leads all", () -> leaders().equals(List.of(lone)));
        List.of("node-2", "node-3").forEach(node -> CLUSTER.done("undrain", node));
        LoadPlan plan = new LoadPlan(new Shape().prefix("lone").tenants(20)).rate(500);
        try (Load load = Load.start(CLUSTER.endpoints(), plan)) {
            TestCluster.await("it is called stalling, and leads nothing", () -> {
                stutter(lone);
                return CLUSTER.status().warnings().toString().contains(lone + " keeps stalling")
                        && !leaders().contains(lone);
            });
            load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
        }
    }

    private static List<String> leaders() {
        return CLUSTER.status().groups().stream()
                .map(Status.Group::leader)
                .distinct()
                .toList();
    }

    private static void stutter(String node) {
        CLUSTER.local().signal(node, "STOP");
        LockSupport.parkNanos(Duration.ofMillis(230).toNanos());
        CLUSTER.local().signal(node, "CONT");
        LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    }
}
