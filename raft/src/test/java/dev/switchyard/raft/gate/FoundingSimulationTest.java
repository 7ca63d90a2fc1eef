package dev.switchyard.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.gate.FoundingSimulation.Mistake;
import dev.switchyard.raft.gate.Invariants.Name;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For more seeds, pass {@code -DgateSeeds=N}. */
class FoundingSimulationTest {
    private static final int SEEDS = Integer.getInteger("gateSeeds", 5_000);
    private static final int MOST_SEEDS_FOR_A_MISTAKE = 100_000;

    private static Optional<Name> brokenBy(long seed, Mistake mistake) {
        try {
            new FoundingSimulation(seed, mistake).run();
            return Optional.empty();
        } catch (Invariants.Broken broken) {
            return Optional.of(broken.name);
        }
    }

    @Test
    void aClusterIsFoundedOnceHoweverOftenItsFoundersAreToldTo() {
        for (long seed = 0; seed < SEEDS; seed++) {
            assertThat(brokenBy(seed, Mistake.NONE)).as("seed " + seed).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TAKES_SILENCE_FOR_NEW, NO_DISK_FOUNDS_A_CLUSTER_THAT_IS_OLDER",
        "TRUSTS_ONE_ROUND, NO_DISK_FOUNDS_A_CLUSTER_THAT_IS_OLDER",
        "FOUNDS_WITH_WHOEVER_HAS_FOUNDED, NO_DISK_FOUNDS_A_CLUSTER_THAT_IS_OLDER",
        "KEEPS_NO_DISKS, EVERY_FIRST_DISK_FOUNDS"
    })
    void aRuleThatIsBrokenOnPurposeIsCaught(Mistake mistake, Name invariant) {
        assertThat(LongStream.range(0, MOST_SEEDS_FOR_A_MISTAKE)
                        .anyMatch(seed -> brokenBy(seed, mistake).equals(Optional.of(invariant))))
                .isTrue();
    }
}
