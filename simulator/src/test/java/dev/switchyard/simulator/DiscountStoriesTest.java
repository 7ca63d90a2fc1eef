package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random traffic and invoices through two long ramps under a tolerance, for the referee to check. Among faults and random
 * commands, a ramp seldom lasts until its windows get backfills.
 */
class DiscountStoriesTest {
    private boolean busy = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyRowIsBilledByTheBuildThatTheManualNames(long seed) {
        Bills bills = new Bills(seed, 4);
        Simulation simulation = bills.simulation;
        bills.done(new Command.Deploy("v2", null, Map.of("scale", "0.9")));
        bills.ramp(40);
        Window guarded = bills.nextWindow();
        new Traffic(bills.world, simulation.settings, simulation.client, List.of(guarded)).start(() -> busy);
        bills.run(30);
        bills.backfill(bills.event("acme", "e", guarded.startS(), bills.world.between(1, 5000)));
        bills.done(new Command.Patch("v2", null, Map.of("scale", "0.8"), null, true));
        bills.done(new Command.Rollback());
        bills.seal(guarded);
        bills.run(20);
        new Accountant(simulation).readUsage(new Accountant.Wanted("acme", guarded, null, false));
        bills.run(5);

        bills.done(new Command.Patch("v2", null, Map.of("surcharge_on", Traffic.LATE_ID + "e"), null));
        bills.run(15);
        bills.ramp(40);
        bills.run(20);
        bills.execute(new Command.Waive("v2"));
        bills.run(15);
        busy = false;
        new Recovery(simulation).demand();

        assertThat(simulation.referee.invoices.checked()).isPositive();
    }
}
