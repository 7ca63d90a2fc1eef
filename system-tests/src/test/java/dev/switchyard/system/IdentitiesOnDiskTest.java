package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.protocol.Settings;
import java.io.File;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes with so little memory that none is left for filters. A generation lasts a second. */
@Tag("long")
class IdentitiesOnDiskTest {
    private static final int LIMIT = 6000;
    private static final int BATCH = 500;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, new Settings(List.of(2L), 900, 1, 1, 1, 1, 1))
            .withJavaOptions("-Dswitchyard.mostIdentities=" + LIMIT);

    private final HttpUser user = new HttpUser(CLUSTER.api());

    @Test
    void eventsAreTakenUpToTheLimitAndEachIsKnownWithANewTime() {
        List<String> sent = new ArrayList<>();
        while (sent.size() * BATCH < LIMIT - 2 * BATCH) {
            sent.add("batch-" + sent.size());
            long sentS = user.sendNow(sent.get(sent.size() - 1), BATCH);
            user.awaitLogTime(Instant.ofEpochSecond(sentS + 1));
        }
        awaitIndexes(CLUSTER);
        for (String id : sent) {
            assertThat(user.send(HttpUser.events(id, BATCH, CLUSTER.status().logTime())))
                    .hasSize(BATCH)
                    .containsOnly("duplicate");
        }

        int refusals = 0;
        for (int batch = 0; refusals < 4; batch++) {
            assertThat(batch).as("batches before it stays full").isLessThan(60);
            Instant now = CLUSTER.api().status().logTime();
            refusals = isTurnedAway("more-" + batch, now) ? refusals + 1 : 0;
            user.awaitLogTime(now.plusSeconds(1));
        }
    }

    static void awaitIndexes(TestCluster cluster) {
        for (String node : cluster.local().names()) {
            File folder =
                    cluster.local().data(node).resolve("identities/partition-0").toFile();
            TestCluster.await(
                    node + " has an index",
                    () -> Stream.ofNullable(folder.list())
                            .flatMap(Stream::of)
                            .anyMatch(name -> name.startsWith("index-")));
        }
    }

    private static boolean isTurnedAway(String id, Instant time) {
        try {
            CLUSTER.api().post("/v1/events", HttpUser.events(id, BATCH, time), JsonNode.class);
            return false;
        } catch (ApiException e) {
            return e.status() == 429;
        }
    }
}
