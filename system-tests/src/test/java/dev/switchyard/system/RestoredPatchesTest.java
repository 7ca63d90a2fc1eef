package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a large window that a patch fell into, if it is open when its cluster is lost. */
class RestoredPatchesTest extends ArchivedCluster {
    @Test
    void theInvoiceOfAWindowWaitsForAnOperatorIfItsArchiveNeverSawTheReplacedBuild() throws IOException {
        clusterVersion = ClusterVersion.SECOND;
        latenessS = 3600;
        foundWithoutArchive(OPEN_S, 1);
        Window small = sendAndPatch(10);
        beginArchive();
        restore();
        String standing = "/v1/invoice-standing?from=" + Biller.start(small) + "&to=" + Biller.end(small);
        assertThat(user().get(standing).toString()).contains("before a patch", "--abandon");
        Window large = Window.containing(OPEN_S, small.startS());
        cluster.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--abandon");
        assertThat(user().get(standing).toString()).doesNotContain("before a patch");
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 2", "2, 3"})
    void aWindowThatAPlainPatchFellIntoKeepsThePriceOfItsEarlierEvents(int shards, int version) throws IOException {
        clusterVersion = version;
        latenessS = 3600;
        found(OPEN_S, shards);
        List<Window> windows = List.of(sendAndPatch(10), sendAndPatch(100), sendAndPatch(1000));

        for (int round = 0; round < 2; round++) {
            restore();
            assertThat(windows)
                    .map(small -> awaitFinal(small).at("/totals/0/sum").asText())
                    .containsExactly("7", "70", "700");
        }
    }

    /** Returns a window that was final before the patch, and is not sealed. */
    private Window sendAndPatch(int price) {
        Window small = Window.containing(SMALL_S, nowS());
        send(small.startS());
        TestCluster.await(
                "it has the event", () -> !awaitFinal(small).path("totals").isEmpty());
        if (cluster.status().retention().archive() != null) {
            awaitArchived();
        }
        cluster.done("patch", "v1", "--set", "scale=" + price);
        return small;
    }

    private JsonNode awaitFinal(Window window) {
        return user().get(window, "?tenant=acme&wait=20s");
    }
}
