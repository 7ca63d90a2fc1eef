package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.load.Load;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Senders who ask for stored acks outlast a log that is down or full. */
@Tag("long")
class StoredAcksOutageTest {
    private static final Settings SIX_LOGS = Settings.of(List.of(2L, 10L), 10, 5, 1, 6);

    /** Past the lateness, and past what a home takes ahead of its time. */
    private static final int OUTAGE_S = 15;

    @Test
    void everyOtherNodeStoresWhileALogAndItsInboxesHaveLostTwoNodesAtOnce() throws Exception {
        try (TestCluster cluster = TestCluster.of(6, SIX_LOGS).start()) {
            StoringUser user = new StoringUser(cluster);
            try (Load load = user.startLoad()) {
                cluster.local().names().forEach(node -> user.awaitStored(node, Instant.EPOCH));
                List<String> lost = pairOfALog(cluster);

                lost.forEach(cluster.local()::kill);

                Instant late = Instant.now().plusSeconds(OUTAGE_S);
                others(cluster, lost).forEach(node -> user.awaitStored(node, late));
                lost.forEach(cluster.local()::start);
                load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
            }
        }
    }

    @Test
    void whileALogAloneIsDownInboxesKeepOnlyItsEventsAlsoThroughARestart() throws Exception {
        try (TestCluster cluster = TestCluster.of(6, SIX_LOGS)
                .withJavaOptions("-Dswitchyard.inboxSiftAfterS=2")
                .start()) {
            StoringUser user = new StoringUser(cluster);
            List<String> lost = pairOfALog(cluster);
            try (Load load = user.startLoad()) {
                cluster.local().kill(lost.get(0));
                await(
                        "no inbox is on " + lost.get(0),
                        () -> cluster.run("remove", lost.get(0)).stderr().contains("holds replicas"));
                List<String> others = others(cluster, lost);
                others.forEach(node -> user.awaitStored(node, Instant.now()));
                cluster.local().kill(lost.get(1));

                await(
                        "snapshots have leftovers",
                        () -> others.stream()
                                        .filter(node -> hasLeftovers(cluster, node))
                                        .count()
                                >= 3);
                String restarted = others.stream()
                        .filter(node -> hasLeftovers(cluster, node))
                        .findFirst()
                        .orElseThrow();
                cluster.local().stop(restarted);
                cluster.local().start(restarted);
                lost.forEach(cluster.local()::start);

                load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
                await("the leftovers are gone", () -> others.stream().noneMatch(node -> hasLeftovers(cluster, node)));
            }
        }
    }

    @Test
    void logsWithNoMemoryForMoreIdentitiesTakeStoredEventsUpToALimitAndThenSendersGet429() throws Exception {
        try (TestCluster cluster = TestCluster.small()
                .withJavaOptions("-Dswitchyard.mostIdentities=500", "-Dswitchyard.overdraftBytes=300000")
                .start()) {
            StoringUser user = new StoringUser(cluster);
            String node = cluster.local().names().get(0);
            user.awaitStored(node, Instant.EPOCH);
            user.post(node, HttpUser.events("filling", 1000, Instant.now()));
            await(
                    "memory is full",
                    () -> cluster.status().warnings().stream().anyMatch(warning -> warning.contains("has no memory")));

            Instant sent = Instant.now();
            for (int second = 1; second <= 4; second++) {
                Instant time = sent.plusSeconds(second);
                new HttpUser(cluster.api()).awaitLogTime(time);
                assertThat(user.post(node, HttpUser.events("over-" + second, 100, time))
                                .statusCode())
                        .isEqualTo(202);
            }

            await(
                    "senders are refused",
                    () -> user.post(node, HttpUser.events("" + System.nanoTime(), 1000, Instant.now()))
                                    .statusCode()
                            == 429);
            assertThat(new HttpUser(cluster.api())
                            .awaitSealed(Window.containing(2, sent.getEpochSecond() + 2))
                            .findValuesAsText("count"))
                    .hasSizeGreaterThanOrEqualTo(100);
        }
    }

    @Test
    void anInboxThatIsGoneIsNamedAndGivingItUpMarksItsSpan() throws IOException {
        try (TestCluster cluster = TestCluster.small().start()) {
            String node = cluster.local().names().get(0);
            new StoringUser(cluster).awaitStored(node, Instant.EPOCH);
            Instant stored = Instant.now();
            cluster.local().killAll();
            for (String each : cluster.local().names()) {
                for (File replica : inboxesOf(cluster, each).toList()) {
                    Folders.delete(replica.toPath());
                }
                cluster.local().start(each);
            }

            HttpUser user = new HttpUser(cluster.api());
            Window window = Window.containing(2, stored.getEpochSecond());
            Matcher named = Pattern.compile("(inbox-\\d+) may have stored").matcher("");
            await(
                    "status names it",
                    () -> named.reset(cluster.run("status", "--json").stdout()).find());
            assertThat(cluster.run("give-up-inbox", named.group(1)).exits(1).stderr())
                    .contains("LOSES");
            JsonNode done = cluster.done("give-up-inbox", named.group(1), "--yes");
            assertThat(Instant.parse(done.get("resend_from").asText())).isBefore(stored);
            await("no other inbox is named, and the window seals", () -> {
                if (named.reset(cluster.run("status", "--json").stdout()).find()) {
                    cluster.run("give-up-inbox", named.group(1), "--yes");
                }
                return user.get(window, "?tenant=-").path("sealed").asBoolean();
            });

            Window large = Window.containing(10, stored.getEpochSecond());
            String standing = "/v1/invoice-standing?from=%s&to=%s"
                    .formatted(Instant.ofEpochSecond(large.startS()), Instant.ofEpochSecond(large.endS()));
            assertThat(user.get(standing).toString()).contains("may lack stored events");
            cluster.done("confirm-restore", "--corrections");
            assertThat(user.get(standing).toString()).doesNotContain("may lack");
            new StoringUser(cluster).awaitStored(node, Instant.now());
        }
    }

    /** Two nodes of one log, without which control goes on. */
    private static List<String> pairOfALog(TestCluster cluster) {
        List<Status.Group> groups = cluster.status().groups();
        List<String> ofControl = groups.stream()
                .filter(group -> group.group().equals(GroupId.CONTROL))
                .flatMap(group -> group.replicas().stream().map(Status.ReplicaHealth::node))
                .toList();
        return groups.stream()
                .filter(group -> group.group().isPartition())
                .map(group -> group.replicas().stream()
                        .map(Status.ReplicaHealth::node)
                        .filter(node -> !ofControl.contains(node))
                        .limit(2)
                        .toList())
                .filter(pair -> pair.size() == 2)
                .findFirst()
                .orElseThrow();
    }

    private static List<String> others(TestCluster cluster, List<String> lost) {
        List<String> others = new ArrayList<>(cluster.local().names());
        others.removeAll(lost);
        return others;
    }

    private static Stream<File> inboxesOf(TestCluster cluster, String node) {
        return filesIn(cluster.local().data(node).resolve("logs").toFile())
                .filter(file -> file.getName().startsWith("inbox-"));
    }

    private static boolean hasLeftovers(TestCluster cluster, String node) {
        return inboxesOf(cluster, node).anyMatch(StoredAcksOutageTest::hasLeftovers);
    }

    private static boolean hasLeftovers(File file) {
        return file.getName().startsWith("left-") || filesIn(file).anyMatch(StoredAcksOutageTest::hasLeftovers);
    }

    private static Stream<File> filesIn(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }
}
