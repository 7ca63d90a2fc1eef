package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Seeds that are crowded with what inboxes must get right: events at the bounds, splits, widenings, ramps and gaps in time. */
class StoredAcksUnderFaultsTest {
    @Test
    void everyStoredEventCountsOnceAndInTime() {
        assertThat(LongStream.rangeClosed(1, 40)
                        .map(seed -> run(seed, line -> {}))
                        .sum())
                .as("stored events that were checked")
                .isGreaterThan(40 * 100);
    }

    @Test
    @Tag("long")
    void alsoInMoreSeeds() {
        assertThat(LongStream.rangeClosed(41, 300)
                        .map(seed -> run(seed, line -> {}))
                        .sum())
                .as("stored events that were checked")
                .isGreaterThan(260 * 100);
    }

    /** Returns how many stored events were seen to count. */
    static int run(long seed, Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        World world = new World(random, Simulation.START_MS + random.nextInt(60_000), trace);
        int logs = world.between(1, 3);
        Settings settings = new Settings(
                List.of(2L, 6L),
                world.between(2, 7),
                world.between(1, 5),
                world.between(0, 2),
                8 * logs,
                1,
                1,
                1,
                logs);
        Simulation simulation = new Simulation(world, settings, new Retention(600, Map.of()), world.between(3, 5));
        StoredAcks stored = new StoredAcks(simulation);
        simulation.stored = stored;
        Traffic traffic = new Traffic(world, settings, simulation.client, new ArrayList<>());
        traffic.sendThrough(stored);
        boolean[] troubled = {true};
        for (int senders = 0; senders < 4; senders++) {
            traffic.start(() -> troubled[0]);
        }
        Faults faults = new Faults(simulation);
        faults.start(simulation.client.machine, () -> troubled[0]);
        stored.startTrouble(() -> troubled[0], true);
        new Operator(world, settings, simulation.client, simulation.referee.decisions).start(() -> troubled[0], false);
        simulation.client.machine.every(world.between(7_000, 15_000), () -> troubled[0], simulation.cluster::split);
        simulation.client.machine.every(world.between(3_000, 9_000), () -> troubled[0], traffic::widen);
        try (var unusedScripts = world.scripts) {
            world.runFor(40_000);
            troubled[0] = false;
            faults.heal();
            simulation.await("log time", () -> world.realMs() / 1000 - simulation.referee.decisions.timeS() <= 1);
            stored.demandDelivery();
        } catch (RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e, e);
        }
        return stored.promises.kept();
    }
}
