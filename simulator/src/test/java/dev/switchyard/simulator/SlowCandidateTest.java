package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A candidate that owns the tenant stops getting through its events, for good. */
class SlowCandidateTest {
    private final Script script = new Script(2);

    private Config config() {
        return script.simulation.referee.decisions.state().config();
    }

    private long nowS() {
        return script.world.realMs() / 1000 - Script.START_S;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsWindowIsFinalWithinTenSecondsOfTheRollback(boolean allowDiff) {
        script.order(new Command.Deploy("v2", null, Map.of("scale", allowDiff ? "1000" : "1.0")));
        script.order(new Command.RampStart(
                "v2",
                List.of(50.0, 100.0),
                36_000L,
                Command.By.BUCKETS,
                allowDiff,
                0.0,
                List.of(),
                List.of("acme"),
                List.of()));
        while (config().ramp().step().percent() == 0) {
            script.accept(nowS(), 1);
            script.world.runFor(10_000);
        }
        long startS = (nowS() / 60 + 1) * 60;
        script.until(startS + 50.0);
        script.accept(nowS(), 3);
        String slow = config().builds().get("v2").id();
        script.cluster.nodes.forEach(node -> node.slowBuilds.add(slow));
        script.accept(nowS(), 4);
        script.await(() -> config().ramp().phase() == Phase.ROLLED_BACK);
        Window window = new Window(60, Script.START_S + startS);
        assertThat(script.read(window)).isEqualTo("pending");

        script.world.runFor(10_000);

        assertThat(script.read(window)).endsWith("v2 counts 2 and sums 7");
    }
}
