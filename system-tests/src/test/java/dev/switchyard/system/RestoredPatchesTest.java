package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of a large window that a patch fell into, if it is open when its cluster is lost. */
class RestoredPatchesTest extends ArchivedCluster {
    @Test
    void theBackfillsOfARecomputedWindowAreStillPutRight() throws IOException {
        Window large = foundAndAwaitLarge();
        backfill(sendAndAwaitSealed());
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");

        restore();

        user().awaitSealed(large);
        assertThat(invoice(large)).isEqualTo("42");
    }

    @Test
    void theInvoiceOfAWindowThatAPlainPatchFellIntoWaitsForAnOperator() throws IOException {
        Window small = restoreAfterAPlainPatch();
        String standing = "/v1/invoice-standing?from=" + Biller.start(small) + "&to=" + Biller.end(small);
        assertThat(user().get(standing).toString()).contains("before a patch", "--abandon");
        Window large = Window.containing(OPEN_S, small.startS());
        cluster.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--abandon");
        assertThat(user().get(standing).toString()).doesNotContain("before a patch");
    }

    @Test
    @ExpectedToFail(
            value = "an archive has neither a replaced build nor its unsealed rows",
            withExceptions = AssertionError.class)
    void suchAWindowKeepsThePriceOfItsEarlierEvents() throws IOException {
        String billed;
        try {
            Window small = restoreAfterAPlainPatch();
            billed = awaitFinal(small).at("/totals/0/sum").asText();
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
        assertThat(billed).isEqualTo("7");
    }

    @Test
    @ExpectedToFail(
            value = "a restored guard compares with its base's latest build",
            withExceptions = AssertionError.class)
    void aPlainPatchOfAGuardsBaseAfterItsPlanRepricesNothing() throws Exception {
        String billed = SetUp.resultOf(() -> {
            Window large = LargeWindow.startingIn(45, 76);
            found(large.sizeS(), 1);
            cluster.done("deploy", "v2");
            Instant step = Biller.start(large).minusSeconds(SMALL_S);
            cluster.done("ramp", "start", "v2", "--steps", "100", "--over", "2s", "--at", step);
            TestCluster.await("the window opens", () -> {
                new Biller(cluster).backfill(List.of(Biller.event("other", Instant.ofEpochSecond(nowS()), 1)));
                return nowS() >= large.startS();
            });
            sendAndAwaitSealed();
            TestCluster.await(
                    "the plan completes", () -> cluster.status().ramp().phase() == Status.Phase.COMPLETE);
            user().awaitLogTime(Biller.start(large).plusSeconds(18));
            cluster.done("patch", "v1", "--set", "scale=10");

            assertThat(restore()).as("the time of the loss").isLessThan(large.endS());

            return cluster.run("export", "--from", Biller.start(large), "--to", Biller.end(large), "--wait", "8m")
                    .exits(0)
                    .stdout();
        });
        assertThat(billed).contains("\"acme\",\"calls\",1,7,");
    }

    /** Returns a window that was final before the patch, and is not sealed. */
    private Window restoreAfterAPlainPatch() throws IOException {
        latenessS = 3600;
        found(OPEN_S, 1);
        Window small = Window.containing(SMALL_S, nowS());
        send(small.startS());
        TestCluster.await(
                "it has the event", () -> !awaitFinal(small).path("totals").isEmpty());
        cluster.done("patch", "v1", "--set", "scale=10");
        restore();
        return small;
    }

    private JsonNode awaitFinal(Window window) {
        return user().get(window, "?tenant=acme&wait=20s");
    }

    private Window foundAndAwaitLarge() throws IOException {
        found(40, 1);
        Window large = Window.containing(40, nowS() + 39);
        user().awaitLogTime(Biller.start(large));
        return large;
    }
}
