package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.leader.Status;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every event comes after its small window has turned final. */
class LateShadowTest {
    @ParameterizedTest
    @CsvSource({"1, RAMPING", "2, STOPPED"})
    void theShadowThenComparesLateEvents(String scale, Status.Phase outcome) {
        Bills bills = new Bills(1, 10);
        bills.done(new Command.Deploy("v2", null, Map.of("scale", scale)));
        bills.done(Command.RampStart.of("v2", List.of(50.0, 100.0), 3600, false));

        for (int second = 0; second < 60; second++) {
            bills.accept(bills.event("acme", "e", bills.nowS() - 6, 100));
            bills.run(1);
        }

        assertThat(bills.control().config().ramp().phase()).isEqualTo(outcome);
    }
}
