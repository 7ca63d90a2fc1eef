package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A guarded window that is open when its cluster is lost. */
class RestoredGuardTest extends ArchivedCluster {
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 2", "false, 3"})
    void aPlainPatchOfAGuardsBaseAfterItsPlanRepricesNothing(boolean archivedInTime, int version) throws IOException {
        clusterVersion = version;
        Window planned = LargeWindow.startingIn(45, 76);
        foundWithoutArchive(planned.sizeS(), 1);
        if (archivedInTime) {
            beginArchive();
        }
        cluster.done("deploy", "v2");
        Window large = LargeWindow.awaitApproach(planned, cluster);
        Instant step = Biller.start(large).minusSeconds(SMALL_S);
        cluster.done("ramp", "start", "v2", "--steps", "100", "--over", "2s", "--at", step);
        TestCluster.await("the window opens", () -> {
            new Biller(cluster).backfill(List.of(Biller.event("other", Instant.ofEpochSecond(nowS()), 1)));
            return nowS() >= large.startS();
        });
        sendAndAwaitSealed();
        TestCluster.await("the plan completes", () -> cluster.status().ramp().phase() == Status.Phase.COMPLETE);
        user().awaitLogTime(Biller.start(large).plusSeconds(18));
        cluster.done("patch", "v1", "--set", "scale=10");

        if (!archivedInTime) {
            beginArchive();
        }
        assertThat(restore()).as("the time of the loss").isLessThan(large.endS());

        if (!archivedInTime && version < ClusterVersion.THIRD) {
            cluster.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--abandon");
        }
        String billed = cluster.run("export", "--from", Biller.start(large), "--to", Biller.end(large), "--wait", "8m")
                .exits(0)
                .stdout();
        assertThat(billed).contains("\"acme\",\"calls\",1,7,");
    }
}
