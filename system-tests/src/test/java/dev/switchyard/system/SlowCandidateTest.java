package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.leader.Status;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class SlowCandidateTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    /** Once the file is there, each second of the load takes it minutes. */
    public static final class TurnsSlow implements Job {
        private Path signal = Path.of("");

        @Override
        public void configure(Map<String, String> settings) {
            signal = Path.of(settings.get("signal"));
        }

        @Override
        public void process(Event event, Meters meters) {
            if (Files.exists(signal)) {
                LockSupport.parkNanos(200_000_000);
            }
            meters.addAsSent();
        }
    }

    @Test
    void itsWindowsTurnFinalAndExactWithNoOperator(@TempDir Path folder) throws Exception {
        Path signal = folder.resolve("slow");
        try (Load load = Load.start(CLUSTER.endpoints(), new LoadPlan(new Shape().tenants(500)).rate(3000))) {
            CLUSTER.done("deploy", "v2", "--jar", CLUSTER.jar(TurnsSlow.class), "--set", "signal=" + signal);
            CLUSTER.done("ramp", "start", "v2", "--steps", "50,100", "--over", "1h");
            await("the first step is in effect", () -> {
                Status status = CLUSTER.status();
                Status.Step first = status.ramp().steps().get(0);
                return first.done() && status.logTime().isAfter(first.at());
            });
            Files.createFile(signal);
            await("the guard rolls back", () -> CLUSTER.status().ramp().phase() == Status.Phase.ROLLED_BACK);

            assertThat(CLUSTER.status().ramp().reason()).contains("too slow");
            assertThat(load.finish(Load.Until.FINAL, Duration.ofMinutes(1))
                            .requireExact()
                            .verified()
                            .get("2s"))
                    .containsOnlyKeys("v1", "v2");
        }
    }
}
