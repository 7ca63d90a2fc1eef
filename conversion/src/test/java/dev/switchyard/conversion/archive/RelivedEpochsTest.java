package dev.switchyard.conversion.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.DefinedLevels;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelivedEpochsTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 1);
    private static final Epoch FIRST = Epoch.first("v1");

    @Test
    void theWindowsThatHadSealedAtAWaiverKeepTheirGuard() {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 0, List.of());
        Epoch guarded = new Epoch(2, 3600, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null);
        LedgerOrder waiver = LedgerOrder.waive("v2", 9000, new LedgerOrder.Waiver(Map.of("v2", 7200L), List.of()));

        Routing relived =
                relived(Set.of(), FIRST, guarded, new Epoch(3, 9060, guarded.owners(), Map.of(), null, waiver, null));

        assertThat(relived.guardOf(new Window(3600, 3600))).isEqualTo(guard);
        assertThat(relived.guardOf(new Window(3600, 7200))).isNull();
    }

    @ParameterizedTest
    @CsvSource({"4000, 3600", "3000, 3000", "0, 0"})
    void aPatchedBuildDefinesTheLevelsOfAllThatItComputesAgain(long patchedS, long definedFromS) {
        assertThat(relived(Set.of("v1"), FIRST, patchAt(patchedS)).levels())
                .containsExactly(patchAt(definedFromS).levels());
    }

    @Test
    void aRecomputeGivesItsLevelsOnlyToTheWindowsThatItReached() {
        LedgerOrder replace = LedgerOrder.hold(
                        "v1", 6000, "v1-b1", null, 0L, new LedgerOrder.Reach(0, 0, true, 0, null))
                .replacement(6001, Map.of("v1", 6000L));

        DefinedLevels defined = new DefinedLevels(
                relived(
                        Set.of(),
                        FIRST,
                        patchAt(6000),
                        new Epoch(3, 6060, FIRST.owners(), Map.of(), null, replace, null)),
                SETTINGS);

        assertThat(List.of(new Window(60, 3600), new Window(60, 5400), new Window(3600, 3600)))
                .map(window -> defined.of(window, "v1").firstEntry().getValue())
                .containsExactly(List.of(), List.of("cpu"), List.of("cpu"));
    }

    private static Routing relived(Set<String> repriced, Epoch... old) {
        RelivedEpochs relived = new RelivedEpochs(
                new Routing(List.of(old)), 3600, number -> number, levels -> true, repriced, Set.of());
        return new Routing(Stream.of(old).map(relived::of).toList());
    }

    private static Epoch patchAt(long timeS) {
        LevelMeters cpu = new LevelMeters("v1", "v1-b1", timeS, List.of(new LevelSource("cpu", "vm", "id, value")));
        return new Epoch(2, 6060, FIRST.owners(), Map.of(), null, null, null, null, false, cpu, null);
    }
}
