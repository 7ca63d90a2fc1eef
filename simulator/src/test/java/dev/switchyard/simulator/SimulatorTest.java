package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());

    @Test
    void everyPromiseHoldsInTwoHundredSeeds() {
        assertThat(Simulator.run(1, 200, THREADS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {201, 401, 601, 801})
    @Tag("long")
    void everyPromiseHoldsInTheRestOfAThousandSeeds(int first) {
        assertThat(Simulator.run(first, 200, THREADS)).isEmpty();
    }

    /** A row with a key in doubt goes unchecked, so too much doubt would pass in silence. */
    @Test
    void levelsAreCheckedInManyOfSomeSeedsInvoices() {
        assertThat(LongStream.rangeClosed(1, 50)
                        .mapToObj(seed -> Simulation.of(seed, line -> {}).runAndMove(Simulator.TROUBLE_MS))
                        .anyMatch(run -> run.referee.invoices.checkedLevels() >= 10))
                .isTrue();
    }

    @Test
    void aSeedCommitsTheSameEntriesEveryTime() {
        assertThat(digest(7)).isEqualTo(digest(7)).isNotEqualTo(digest(8));
        assertThat(digest(Simulation.REAL_FILES_EVERY)).isEqualTo(digest(Simulation.REAL_FILES_EVERY));
    }

    @Test
    void everyPromiseHoldsOnAThousandNodes() {
        World world = new World(new SplittableRandom(1), Simulation.START_MS, line -> {});
        Settings settings = new Settings(List.of(2L, 6L), 6, 4, 1, 400, 4, 5);
        Simulation simulation = new Simulation(world, settings, new Retention(0, Map.of()), 1000);
        // Faults can keep the operator from ever starting a ramp, so one is under way before they begin.
        simulation.client.command(
                new Command.Deploy("early", null, Map.of("scale", "7")),
                deployed -> simulation.client.command(Command.RampSet.of("early", 50, Command.By.BUCKETS), set -> {}));
        world.runFor(5_000);
        simulation.run(25_000);
        assertThat(simulation.referee.events.count()).isGreaterThan(1000);
        assertThat(simulation.referee.decisions.state().timeline().routing().newestNumber())
                .isGreaterThan(1);
    }

    private static long digest(long seed) {
        return Simulation.of(seed, line -> {})
                .runAndMove(Simulator.TROUBLE_MS)
                .referee
                .digest();
    }
}
