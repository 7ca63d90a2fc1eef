package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchyard.protocol.Window;
import java.io.IOException;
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
        Window large = restoreAfterAPlainPatch();
        Object[] export = {"export", "--from", Biller.start(large), "--to", Biller.end(large)};
        assertThat(cluster.run(export).exits(1).stderr()).contains("before a patch", "--abandon");
        cluster.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--abandon");
        cluster.run(export).exits(0);
    }

    @Test
    @ExpectedToFail(
            value = "an archive has neither a replaced build nor its unsealed rows",
            withExceptions = AssertionError.class)
    void suchAWindowKeepsThePriceOfItsEarlierEvents() throws IOException {
        String billed;
        try {
            Window large = restoreAfterAPlainPatch();
            billed = user().get(large, "?tenant=acme").at("/totals/0/sum").asText();
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
        assertThat(billed).isEqualTo("7");
    }

    private Window restoreAfterAPlainPatch() throws IOException {
        Window large = foundAndAwaitLarge();
        sendAndAwaitSealed();
        cluster.done("patch", "v1", "--set", "scale=10");
        assumeTrue(restore() < large.endS(), "the window must be open at the loss");
        user().awaitSealed(large);
        return large;
    }

    private Window foundAndAwaitLarge() throws IOException {
        found(40, 1);
        Window large = Window.containing(40, nowS() + 39);
        user().awaitLogTime(Biller.start(large));
        return large;
    }
}
