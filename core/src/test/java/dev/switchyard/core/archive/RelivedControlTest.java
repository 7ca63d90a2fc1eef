package dev.switchyard.core.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelivedControlTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 1);

    @ParameterizedTest
    @CsvSource({"7200, true", "7140, false"})
    void anEpochKeepsItsGuardIfAllItsWindowsHadSealedAtTheWaiver(long sealedUntilS, boolean kept) {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 0, List.of());
        Epoch guarded = new Epoch(2, 3600, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        LedgerOrder waiver = LedgerOrder.waive("v2", 9000, new LedgerOrder.Waiver(sealedUntilS, List.of()));
        Routing old = new Routing(List.of(
                Epoch.first("v1"),
                guarded,
                new Epoch(3, 3660, guarded.owners(), Map.of(), null, null, null),
                new Epoch(4, 9060, guarded.owners(), Map.of(), null, waiver, null)));

        Epoch relived = RelivedControl.relived(guarded, old, SETTINGS, 7200, number -> number, levels -> true);

        assertThat(relived.guard()).isEqualTo(kept ? guard : null);
    }

    @ParameterizedTest
    @CsvSource({"4000, 3600", "3000, 3000", "0, 0"})
    void aPatchedBuildDefinesTheLevelsOfAllThatItComputesAgain(long patchedS, long definedFromS) {
        Epoch first = Epoch.first("v1");
        Epoch patch =
                new Epoch(2, 4020, first.owners(), Map.of(), null, null, null, null, false, cpuFrom(patchedS), null);

        Epoch relived = RelivedControl.relived(
                patch, new Routing(List.of(first, patch)), SETTINGS, 3600, number -> number, levels -> true);

        assertThat(relived.levels()).isEqualTo(cpuFrom(definedFromS));
    }

    private static LevelMeters cpuFrom(long timeS) {
        return new LevelMeters("v1", "v1-b1", timeS, List.of(new LevelSource("cpu", "vm", "id, value")));
    }
}
