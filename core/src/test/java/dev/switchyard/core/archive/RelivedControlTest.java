package dev.switchyard.core.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.job.LevelSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelivedControlTest {
    @ParameterizedTest
    @CsvSource({"4000, 3600", "3000, 3000", "0, 0"})
    void aPatchedBuildDefinesTheLevelsOfAllThatItComputesAgain(long patchedS, long definedFromS) {
        Epoch first = Epoch.first("v1");
        Epoch patch =
                new Epoch(2, 4020, first.owners(), Map.of(), null, null, null, null, false, cpuFrom(patchedS), null);

        Epoch relived = RelivedControl.relived(
                patch, new Routing(List.of(first, patch)), 3600, number -> number, levels -> true);

        assertThat(relived.levels()).isEqualTo(cpuFrom(definedFromS));
    }

    private static LevelMeters cpuFrom(long timeS) {
        return new LevelMeters("v1", "v1-b1", timeS, List.of(new LevelSource("cpu", "vm", "id, value")));
    }
}
