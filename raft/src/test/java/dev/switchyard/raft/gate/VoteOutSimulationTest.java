package dev.switchyard.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.gate.Invariants.Name;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gate's simulation with outages so long that members are voted out. For more seeds, pass {@code -DgateSeeds=N}. */
class VoteOutSimulationTest {
    private static final int SEEDS = Integer.getInteger("gateSeeds", 300);
    private static final int MOST_SEEDS_FOR_A_FLAW = 10_000;

    static Optional<Name> brokenBy(long seed, Flaw flaw) {
        return brokenBy(() -> new GateSimulation(seed, flaw, true).movingCuts().faultsBesideAMachineThatIsOut());
    }

    private static Optional<Name> brokenWithFullDisks(long seed, Flaw flaw) {
        return brokenBy(() -> new GateSimulation(seed, flaw, true)
                .withDisksThatFill()
                .movingCuts()
                .fullDiskBesideAMachineThatIsOut());
    }

    private static Optional<Name> brokenBy(Runnable simulation) {
        try {
            simulation.run();
            return Optional.empty();
        } catch (Invariants.Broken broken) {
            return Optional.of(broken.name);
        }
    }

    @Test
    void votingOutLosesNothingAndLetsAnyDiskGoOn() {
        LongStream.range(-SEEDS, SEEDS)
                .parallel()
                .forEach(seed ->
                        assertThat(brokenBy(seed, Flaw.NONE)).as("seed " + seed).isEmpty());
    }

    @Test
    void aFullDiskLosesNothingAndKeepsNobodyOut() {
        LongStream.range(-SEEDS, SEEDS)
                .parallel()
                .forEach(seed -> assertThat(brokenWithFullDisks(seed, Flaw.NONE))
                        .as("seed " + seed)
                        .isEmpty());
    }

    @Test
    void aWithdrawalThatIsNotStoredIsCaught() {
        assertThat(LongStream.range(0, MOST_SEEDS_FOR_A_FLAW)
                        .anyMatch(seed -> brokenWithFullDisks(seed, Flaw.WITHDRAWS_ONLY_IN_MEMORY)
                                .equals(Optional.of(Name.NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE))))
                .isTrue();
    }

    @Test
    void aReplacedProcessVouchesNoMoreOnceItHasHeardOfItsSuccessor() {
        assertThat(brokenBy(-24_540, Flaw.NONE)).isEmpty();
    }

    @Test
    void anOldDiskWithAPledgeThatNobodyHeardOfGoesOn() {
        assertThat(brokenBy(-9_438, Flaw.NONE)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "SHUNS_NOBODY, NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE",
        "VOUCHES_WITHOUT_THE_LOG, A_LEADER_HOLDS_ALL_THAT_WAS_COMMITTED",
        "READMITS_WITHOUT_ITS_PARTNER, NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE",
        "TRUSTS_ANY_EXCLUSION_ON_DISK, NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE"
    })
    void ruleThatIsBrokenOnPurposeIsCaught(Flaw flaw, Name invariant) {
        assertThat(LongStream.range(0, MOST_SEEDS_FOR_A_FLAW)
                        .anyMatch(seed -> brokenBy(seed, flaw).equals(Optional.of(invariant))))
                .isTrue();
    }
}
