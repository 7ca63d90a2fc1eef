package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes with little memory search their disks for every event, as they do by default. A generation lasts a second. */
@Tag("long")
class IdentitiesOnDiskTest {
    private static final int LIMIT = 1000;
    private static final int BATCH = 500;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, new Settings(List.of(2L), 900, 1, 1, 1, 1, 1))
            .withJavaOptions("-Dswitchyard.mostIdentities=" + LIMIT);

    private final HttpUser user = new HttpUser(CLUSTER.api());

    @Test
    void eventsAreTakenFarPastTheMemoryForThemUntilTheyAreRefusedAndEachIsKnownWithANewTime() {
        List<String> sent = new ArrayList<>();
        while (sent.size() * BATCH < 5 * LIMIT) {
            sent.add("batch-" + sent.size());
            long sentS = user.sendNow(sent.get(sent.size() - 1), BATCH);
            user.awaitLogTime(Instant.ofEpochSecond(sentS + 1));
        }
        for (String id : sent) {
            assertThat(user.send(HttpUser.events(id, BATCH, CLUSTER.status().logTime())))
                    .hasSize(BATCH)
                    .containsOnly("duplicate");
        }

        // A refusal that is only waiting for the next volume to leave memory ends with that generation.
        int refusals = 0;
        for (int batch = 0; refusals < 4; batch++) {
            assertThat(batch).as("batches before it stays full").isLessThan(60);
            Instant now = CLUSTER.api().status().logTime();
            refusals = isTurnedAway("more-" + batch, now) ? refusals + 1 : 0;
            user.awaitLogTime(now.plusSeconds(1));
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
