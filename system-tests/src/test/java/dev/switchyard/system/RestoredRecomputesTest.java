package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.local.Poll;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backfills of a large window that was recomputed, and is open when its cluster is lost. */
class RestoredRecomputesTest extends ArchivedCluster {
    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void theBackfillsOfARecomputedWindowAreStillPutRight(int version) throws IOException {
        clusterVersion = version;
        Window large = foundAndAwaitLarge();
        backfill(sendAndAwaitSealed());
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");

        restore();

        user().awaitSealed(large);
        assertThat(invoice(large)).isEqualTo("42");
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void aPlainPatchAfterARecomputeRepricesNoBackfill(int version) throws IOException {
        clusterVersion = version;
        Window large = LargeWindow.startingIn(20, 150);
        found(large.sizeS(), 1);
        user().awaitLogTime(Biller.start(large));
        Window small = Window.containing(SMALL_S, nowS());
        user().awaitSealed(small);
        backfill(small);
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");
        awaitArchived();
        cluster.done("patch", "v1", "--set", "scale=10");
        backfill(small);

        assertThat(restore()).as("the time of the loss").isLessThan(large.endS());

        assertThat(Poll.until(
                        Duration.ofMinutes(5),
                        () -> user().get(large, "").path("sealed").asBoolean()))
                .isTrue();
        assertThat(invoice(large)).isEqualTo("91");
    }

    private Window foundAndAwaitLarge() throws IOException {
        found(40, 1);
        Window large = Window.containing(40, nowS() + 39);
        user().awaitLogTime(Biller.start(large));
        return large;
    }
}
