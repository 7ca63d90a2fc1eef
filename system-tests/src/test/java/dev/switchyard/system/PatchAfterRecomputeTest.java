package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("long")
@Timeout(600)
class PatchAfterRecomputeTest {
    @Test
    void aPlainPatchLeavesEarlierBackfillsAtTheRecomputedPrice() throws Exception {
        String invoice = SetUp.resultOf(() -> {
            Window large = LargeWindow.startingIn(20, 70);
            try (TestCluster cluster = TestCluster.of(3, Settings.of(List.of(2L, large.sizeS()), 3, 1, 1, 3))
                    .start()) {
                Biller biller = new Biller(cluster);
                Instant from = Biller.start(large);
                biller.user().awaitLogTime(from);
                Window small = Window.containing(2, cluster.status().logTime().getEpochSecond());
                biller.backfill(List.of(Biller.event("acme", Biller.start(small), 100)));
                biller.user().awaitSealed(small);
                biller.user().backfillNew(List.of(Biller.event("acme", Biller.start(small), 1000)));
                biller.awaitAdjustments("acme", 2);

                cluster.done("patch", "v1", "--set", "scale=2", "--recompute");
                cluster.done("patch", "v1", "--set", "scale=5");

                assertThat(cluster.status().logTime()).isBefore(Biller.end(large));
                return cluster.run("export", "--from", from, "--to", Biller.end(large), "--wait", "8m")
                        .exits(0)
                        .stdout();
            }
        });
        assertThat(invoice).contains("\"acme\",\"calls\",2,2200,");
    }
}
