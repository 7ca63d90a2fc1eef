package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.load.Load;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What an operator does to a cluster, under a load of stored acks whose every total is checked. */
@Tag("long")
class StoredAcksThroughChangesTest {
    private static final Settings GROWING =
            TestCluster.SMALL.withPartitions(192).withSpread(4, 3);

    @Test
    void logsSplitWhileANodeDiesAndThenEveryTenantIsWidened() throws Exception {
        try (TestCluster cluster =
                TestCluster.of(3, GROWING, Retention.defaults(GROWING), false).start()) {
            StoringUser user = new StoringUser(cluster);
            List<String> founders = cluster.local().names();
            try (Load load = user.startLoad()) {
                founders.forEach(node -> user.awaitStored(node, Instant.EPOCH));

                cluster.local().startAll(6, Map.of());
                await(
                        "the logs split",
                        () -> cluster.status().groups().stream()
                                        .filter(group -> group.group().isPartition())
                                        .count()
                                == 6);
                cluster.local().kill(founders.get(1));
                user.awaitStored(founders.get(0), Instant.now().plusSeconds(4));
                cluster.local().start(founders.get(1));
                Command widen = new Command.Widen(IntStream.range(0, Partitioner.BUCKETS)
                        .boxed()
                        .collect(Collectors.toMap(bucket -> bucket, bucket -> 4)));
                cluster.api().command(widen, JsonNode.class);
                user.awaitStored(founders.get(0), Instant.now().plusSeconds(6));

                load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
            }
        }
    }

    @Test
    void nodesRestartInTurnOneIsRemovedAndTheClusterCloses() throws Exception {
        try (TestCluster cluster = TestCluster.of(4, TestCluster.SMALL).start()) {
            StoringUser user = new StoringUser(cluster);
            List<String> nodes = cluster.local().names();
            try (Load load = user.startLoad()) {
                for (String node : nodes.subList(0, 3)) {
                    user.awaitStored(node, Instant.now());
                    cluster.local().stop(node);
                    cluster.local().start(node);
                    cluster.local().awaitReady();
                }
                String leaving = nodes.get(3);
                cluster.done("drain", leaving);
                await(
                        "it is drained",
                        () -> cluster.status().nodes().stream()
                                .anyMatch(node -> node.name().equals(leaving) && node.replicas() == 0));
                cluster.local().stop(leaving);
                await("it is removed", () -> cluster.run("remove", leaving).exitCode() == 0);
                user.awaitStored(nodes.get(0), Instant.now());
                load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
            }

            assertClosingKeepsEveryStoredEvent(cluster, nodes.get(0));
        }
    }

    private static void assertClosingKeepsEveryStoredEvent(TestCluster cluster, String node) {
        Instant from = Instant.ofEpochSecond(
                Window.containing(10, Instant.now().getEpochSecond()).startS());
        CompletableFuture<JsonNode> closing = CompletableFuture.supplyAsync(
                () -> cluster.done("backup", "--close", cluster.dir().resolve("last.backup")),
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        List<String> statuses = new ArrayList<>();
        while (!closing.isDone() && !statuses.contains("unknown")) {
            statuses.addAll(StoringUser.json(new StoringUser(cluster)
                            .post(node, List.of(HttpUser.event("last", "calls", Instant.now(), Map.of()))))
                    .findValuesAsText("status"));
        }
        Instant to = Instant.ofEpochSecond(
                Window.containing(10, Instant.now().getEpochSecond()).endS());
        closing.join();

        // Only the last is unknown, and it may or may not count.
        assertThat(statuses).contains("stored").isSubsetOf("stored", "accepted", "unknown");
        assertThat(cluster.api().usage("last", 2, from, to).windows().stream()
                        .flatMap(window -> Stream.ofNullable(window.totals()).flatMap(List::stream))
                        .mapToLong(row -> row.count())
                        .sum())
                .isBetween(statuses.size() - 1L, (long) statuses.size());
    }
}
