package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.simulator.check.Usage;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What ramps weigh their steps by. */
class TrafficTest {
    private final Script script = new Script(2);

    @Test
    void eachEventWeighsOneHoweverManyRowsItFeedsAndVersionsComputeIt() {
        script.order(new Command.Deploy("v2", null, Map.of("gauges", "on", "free", "exports")));
        script.order(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
        script.until(65); // The minute is now v2's, and the hour still v1's.
        script.accept(65, 1);
        script.until(100);
        script.accept(100, 1);
        Usage usual = script.event(100, 1);
        script.send(new Usage(new Usage.Identity("free rider", "exports", "edge", "e"), usual.timeNanos(), null));
        script.until(130);

        long[] traffic = script.ledger().traffic();

        assertThat(traffic[Partitioner.bucket("acme")]).isEqualTo(2);
        assertThat(traffic[Partitioner.bucket("free rider")]).isEqualTo(1);
        assertThat(Arrays.stream(traffic).sum()).isEqualTo(3);
    }
}
