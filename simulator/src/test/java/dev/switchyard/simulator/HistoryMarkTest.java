package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The mark by which nodes know that their copies of sealed windows are void. */
class HistoryMarkTest {
    private static final long NOW_S = 1_800_000_000;
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 1, 1, 1);
    private static final Revise DECLARED = new Revise.GiveUp(Flaw.ofDeclaredDisk(NOW_S, SETTINGS));
    private static final Revise CONFIRMED = new Revise.ConfirmRestore(List.of(Flaw.Cause.DECLARED_DISK));

    @Test
    void itChangesWithEachDeclaredDiskAndOutlastsTheFlawAndARestart() {
        MemorySealedStore disk = new MemorySealedStore();
        long once = markAfter(ClusterVersion.THIRD, NOW_S, disk, DECLARED, CONFIRMED);

        assertThat(once).isNotZero();
        assertThat(ledgerOn(disk).reads().historyMark()).isEqualTo(once);
        assertThat(markAfter(ClusterVersion.THIRD, NOW_S, new MemorySealedStore(), DECLARED, DECLARED))
                .isNotIn(0L, once);
    }

    @Test
    void aDiskThatLacksAnEarlierMarkDoesNotRepeatIt() {
        assertThat(markAfter(ClusterVersion.THIRD, NOW_S + 1, new MemorySealedStore(), DECLARED))
                .isNotEqualTo(markAfter(ClusterVersion.THIRD, NOW_S, new MemorySealedStore(), DECLARED));
    }

    @Test
    void noneIsStoredWhileANodeMayStepBack() {
        assertThat(markAfter(ClusterVersion.SECOND, NOW_S, new MemorySealedStore(), DECLARED))
                .isZero();
    }

    private static long markAfter(int clusterVersion, long timeS, MemorySealedStore disk, Revise... steps) {
        LedgerState ledger = ledgerOn(disk);
        Timeline timeline = Timeline.founding("v1", false, clusterVersion).withTick(timeS);
        ledger.apply(new LedgerEntry(
                        0,
                        timeline.after(0, 0),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        List.of(),
                        List.of(steps))
                .encode());
        return ledger.reads().historyMark();
    }

    private static LedgerState ledgerOn(MemorySealedStore disk) {
        return new LedgerState(SETTINGS, GroupId.LEDGER, false, disk, alarm -> {
            throw new AssertionError(alarm);
        });
    }
}
