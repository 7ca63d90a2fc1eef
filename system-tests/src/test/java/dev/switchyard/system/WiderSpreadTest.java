package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.Destinations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The grid is on, so that real relays carry what the logs turn away too. */
@Tag("long")
class WiderSpreadTest {
    private static final int LOGS = 6;
    private static final int IDS = 100;
    private static final Settings SETTINGS = Settings.of(List.of(2L), 12, 1, 1, LOGS);

    @TempDir
    Path folder;

    @Test
    void aLargeTenantIsSpreadFurtherByItselfAndItsResendsStayDuplicatesThroughARestartAndAMove()
            throws IOException, InterruptedException {
        Path backup = folder.resolve("backup");
        try (TestCluster old = TestCluster.of(3, SETTINGS)
                .withJavaOptions("-Dswitchyard.widenFromEventsPerS=1", "-Dswitchyard.mostDirectNodes=0")
                .start()) {
            Instant began = old.status().logTime();
            send(old, "before");
            AtomicInteger batches = new AtomicInteger(1);
            TestCluster.await("the tenant is spread", () -> {
                send(old, "more" + batches.getAndIncrement());
                return isSpread(old);
            });
            send(old, "after");

            assertResendsAreDuplicates(old);
            assertThat(countListed(old, began)).isEqualTo(IDS * (batches.get() + 1));
            old.local().killAll();
            old.local().up();
            assertResendsAreDuplicates(old);
            old.done("backup", backup, "--close");
        }
        try (TestCluster next = TestCluster.awaitingRestore(SETTINGS).start()) {
            next.done("restore", backup, "--nothing-lost");
            assertResendsAreDuplicates(next);
            TestCluster.await("the tenant is spread here too", () -> isSpread(next));
        }
    }

    private static boolean isSpread(TestCluster cluster) {
        return cluster.api()
                        .get("/v1/destinations", Destinations.class)
                        .groups()
                        .size()
                > LOGS;
    }

    /** With new times, and also from a client that has yet to learn of the spread. */
    private static void assertResendsAreDuplicates(TestCluster cluster) throws InterruptedException {
        assertThat(send(cluster, "before")).containsOnly("duplicate");
        assertThat(send(cluster, "after")).containsOnly("duplicate");
        EventBatch batch = new EventBatch();
        Instant now = cluster.status().logTime();
        IntStream.range(0, IDS)
                .forEach(id -> batch.add(UsageEvent.of("tenant-0", "calls", "test", "before-" + id, now, 1)));
        try (SwitchyardClient client = SwitchyardClient.builder()
                .url(cluster.endpoints().urls().get(0).toString())
                .token(cluster.endpoints().token())
                .connect()) {
            BatchResult result = client.send(batch).join();
            assertThat(IntStream.range(0, IDS).mapToObj(result::verdict)).containsOnly(Verdict.DUPLICATE);
        }
    }

    private static int countListed(TestCluster cluster, Instant from) {
        String path = "/v1/tenants/tenant-0/events?limit=10000&from=" + from + "&to="
                + cluster.status().logTime().plusSeconds(1);
        JsonNode page = cluster.api().get(path, JsonNode.class);
        int count = page.get("events").size();
        while (page.has("next")) {
            page = cluster.api().get(path + "&after=" + page.get("next").asText(), JsonNode.class);
            count += page.get("events").size();
        }
        return count;
    }

    private static List<String> send(TestCluster cluster, String prefix) {
        Instant now = cluster.status().logTime();
        return new HttpUser(cluster.api())
                .send(IntStream.range(0, IDS)
                        .mapToObj(
                                id -> HttpUser.events(prefix + "-" + id, 1, now).get(0))
                        .toList());
    }
}
