package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clusters are lost, and restored from the state in their archives. See {@link Disasters}. */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DisastersTest {
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());
    private static final int SLOW_BACKFILLS = 125;

    /** One after another, so that a planted mistake ends it soon. */
    @Test
    void everyPromiseOutlastsTheClusterInThirtySeeds() {
        for (long seed = 1; seed <= 30; seed++) {
            assertThat(Simulator.run(Simulator.Story.DISASTERS, seed).failure())
                    .as("simulator/simulate --lose-cluster %d", seed)
                    .isNull();
        }
    }

    @Test
    void aLedgerThatAwaitsABackupIsInNoCut() {
        Settings settings = Settings.of(List.of(2L), 4, 1, 1, 1);
        LedgerState ledger = new LedgerState(settings, GroupId.LEDGER, true, new MemorySealedStore(), alarm -> {});

        assertThat(Reading.of(0, GroupId.LEDGER, ledger.reads(), settings).objection())
                .contains("awaits a restore");
    }

    @Test
    @Tag("long")
    void everyPromiseOutlastsTheClusterInTwoHundredMore() {
        assertThat(problemsOf(31, 231)).isEmpty();
    }

    @Test
    @Tag("long")
    void aLargeResendBecomesAdjustmentsInTime() {
        assertThat(problemsOf(SLOW_BACKFILLS, SLOW_BACKFILLS + 1)).isEmpty();
    }

    private static List<String> problemsOf(int firstSeed, int endSeed) {
        return Simulator.run(Simulator.Story.DISASTERS, firstSeed, endSeed - firstSeed, THREADS)
                .problems("--lose-cluster ");
    }
}
