package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore from an archive decides nothing again about ramps and versions. */
class RestoredVersionsTest extends ArchivedCluster {
    /** With the longer lateness, the last guarded windows are unsealed at the loss. */
    @ParameterizedTest
    @CsvSource({"3, 2", "30, 2", "3, 3", "30, 3"})
    void aFinishedRampAndALaterPatchStay(int lateS, int version) throws IOException {
        clusterVersion = version;
        latenessS = lateS;
        found(OPEN_S, 2);
        cluster.done("deploy", "v2");
        cluster.done("ramp", "start", "v2", "--steps", "50,100", "--over", "4s", "--by", "buckets");
        TestCluster.await("the ramp completes", () -> {
            send(nowS());
            return cluster.status().ramp().phase() == Status.Phase.COMPLETE;
        });
        user().awaitLogTime(Instant.ofEpochSecond(nowS() + 4 * SMALL_S));
        cluster.done("patch", "v2", "--set", "scale=10");

        restore();

        assertThat(invoice(sendAndAwaitSealed())).isEqualTo("70");
        assertThat(cluster.status().ramp().phase()).isEqualTo(Status.Phase.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void aRetiredVersionStaysRetired(int version) throws IOException {
        clusterVersion = version;
        found(OPEN_S, 1);
        cluster.done("retention", "--remember", "3d");
        cluster.done("deploy", "v2", "--set", "scale=2");
        user().awaitLogTime(Instant.parse(
                cluster.done("ramp", "set", "v2", 100).get("effective_from").asText()));
        Window small = sendAndAwaitSealed();
        cluster.done("rollback");
        TestCluster.await("v2 retires", () -> cluster.run("retire", "v2").exitCode() == 0);

        restoreTwice();

        assertThat(backfill(small)).containsExactly("7 v1", "7 v1");
    }

    @Test
    void untilItHasEndedNeitherEventsNorABackupAreGiven() throws IOException {
        cluster = TestCluster.awaitingRestore(TestCluster.SMALL).start();
        long pastS = nowS() - 100;
        Epoch opening =
                new Epoch(cluster.status().epoch() + 1, 0, Epoch.first("v1").owners(), Map.of(), null, null, null);
        Command relive = new Command.Relive(
                new Past("backup", List.of(new Timeline.Run(pastS, pastS)), pastS),
                new Jobs(0, List.of(), null, Map.of(), Map.of()),
                List.of(opening));
        cluster.api().postRepeatable("/v1/restore/past", Json.encode(relive).copy(), JsonNode.class);

        Object[] events = {
            "events",
            "--tenant",
            "acme",
            "--from",
            Instant.ofEpochSecond(pastS),
            "--to",
            Instant.ofEpochSecond(pastS + 1)
        };
        for (Object[] read : List.of(events, new Object[] {"backup", folder.resolve("file")})) {
            TestCluster.await(
                    read[0] + " is refused", () -> cluster.run(read).stderr().contains("has not ended"));
        }
    }
}
