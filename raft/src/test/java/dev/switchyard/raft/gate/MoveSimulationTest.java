package dev.switchyard.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.gate.Invariants.Name;
import dev.switchyard.raft.gate.MoveSimulation.Mistake;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For more seeds, pass {@code -DgateSeeds=N}. */
class MoveSimulationTest {
    private static final int SEEDS = Integer.getInteger("gateSeeds", 1_000);
    private static final int MOST_SEEDS_FOR_A_MISTAKE = 10_000;

    static Optional<Name> brokenBy(long seed, Mistake mistake) {
        try {
            new MoveSimulation(seed, mistake).run();
            return Optional.empty();
        } catch (Invariants.Broken broken) {
            return Optional.of(broken.name);
        }
    }

    @Test
    void aMovingGroupLosesNothingAndOutlivesItsLeader() {
        LongStream.range(-SEEDS, SEEDS)
                .parallel()
                .forEach(seed -> assertThat(brokenBy(seed, Mistake.NONE))
                        .as("seed " + seed)
                        .isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void withoutEitherRuleAGroupCanElectNobody(Mistake mistake) {
        assertThat(LongStream.range(0, MOST_SEEDS_FOR_A_MISTAKE)
                        .anyMatch(
                                seed -> brokenBy(seed, mistake).equals(Optional.of(Name.THREE_LIVE_REPLICAS_RECOVER))))
                .isTrue();
    }
}
