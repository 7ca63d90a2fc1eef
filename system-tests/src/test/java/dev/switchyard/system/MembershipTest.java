package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.storage.Folders;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class MembershipTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    @Test
    void totalsStayExactWhileNodesJoinDrainAndDie() throws Exception {
        try (Load load = Load.start(CLUSTER.endpoints(), new LoadPlan(new Shape().tenants(500)).rate(2000))) {
            CLUSTER.local().startAll(4, Map.of());
            awaitReplicas(
                    "the new node has its share",
                    counts -> counts.size() == 4 && Collections.max(counts.values()) == 4);

            CLUSTER.done("drain", "node-1");
            awaitReplicas("the drained node is empty", counts -> counts.get("node-1") == 0);

            CLUSTER.done("replace-after", "5s");
            CLUSTER.local().kill("node-2");
            CLUSTER.done("undrain", "node-1");
            awaitReplicas("the dead node is replaced", counts -> counts.get("node-2") == 0);
            CLUSTER.done("remove", "node-2");

            // What is left of every group is now on replicas that were copied, not founded.
            CLUSTER.local().kill("node-3");
            Thread.sleep(2000);
            load.finish(Load.Until.FINAL, Duration.ofMinutes(1)).requireExact();
        }

        CLUSTER.local().start("node-3");
        CLUSTER.local().start("node-2");
        await(
                "the removed node says why it stays out",
                () -> contentOf(CLUSTER.local().log("node-2").toFile()).contains("node-2 was removed"));
        assertThat(CLUSTER.status().nodes()).hasSize(3);

        CLUSTER.local().kill("node-2");
        Folders.delete(CLUSTER.local().data("node-2"));
        CLUSTER.local().start("node-2");
        await("an empty one takes its name", () -> CLUSTER.status().nodes().size() == 4);
    }

    private static void awaitReplicas(String what, Predicate<Map<String, Integer>> holds) {
        await(what, () -> {
            Status status = CLUSTER.status();
            return status.caughtUp()
                    && holds.test(status.nodes().stream()
                            .collect(Collectors.toMap(Status.Node::name, Status.Node::replicas)));
        });
    }
}
