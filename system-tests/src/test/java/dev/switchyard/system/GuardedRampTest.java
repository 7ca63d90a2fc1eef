package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Three bad candidates and a good one, under one load whose every window is checked. */
class GuardedRampTest {
    private static final int EVENTS_PER_S = 3000;
    private static final String RARE_TENANT = "rare";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    public static final class Crashing implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.tenant().equals(RARE_TENANT)) {
                throw new IllegalStateException("no price list for this tenant");
            }
            meters.addAsSent();
        }
    }

    /** Each of the three partitions gets an event a millisecond. */
    public static final class Slow implements Job {
        @Override
        public void process(Event event, Meters meters) {
            LockSupport.parkNanos(10_000_000);
            meters.addAsSent();
        }
    }

    @Test
    void badCandidatesAreStoppedWithNoOperatorAndAGoodOneOutlivesItsLeader() throws Exception {
        LoadPlan plan = new LoadPlan(new Shape().tenants(500).huge(0.3)).rate(EVENTS_PER_S);
        try (Load load = Load.start(CLUSTER.endpoints(), plan)) {
            wrongTotalsAreStoppedInShadow();
            aCrashIsRolledBackAndPatched();
            aSlowCandidateIsStopped();
            aGoodCandidateFinishesThoughControlsLeaderDies();
            LoadReport report =
                    load.finish(Load.Until.FINAL, Duration.ofMinutes(1)).requireExact();
            assertThat(report.verified().get("2s")).containsOnlyKeys("v1", "crashing", "good");
        }
    }

    private static void wrongTotalsAreStoppedInShadow() {
        CLUSTER.done("deploy", "wrong", "--set", "scale=1000");
        CLUSTER.done("ramp", "start", "wrong", "--over", "10s");
        assertThat(ended(Phase.STOPPED).reason()).contains("totals differ");
        CLUSTER.done("retire", "wrong");
    }

    private static void aCrashIsRolledBackAndPatched() {
        CLUSTER.done("deploy", "crashing", "--jar", CLUSTER.jar(Crashing.class));
        CLUSTER.done("ramp", "start", "crashing", "--steps", "25,100", "--first", RARE_TENANT, "--allow-unseen");
        await("the first step is in effect", () -> {
            Status status = CLUSTER.status();
            Status.Step first = status.ramp().steps().get(0);
            return first.done() && !status.logTime().isBefore(first.at());
        });
        Instant time = CLUSTER.status().logTime();
        Map<String, Object> rare = Map.of(
                "specversion",
                "1.0",
                "id",
                "e1",
                "source",
                "test",
                "subject",
                RARE_TENANT,
                "type",
                "calls",
                "time",
                time,
                "data",
                Map.of("value", 7));
        CLUSTER.api().post("/v1/events", rare, JsonNode.class);

        assertThat(ended(Phase.ROLLED_BACK).reason()).contains("event e1", "no price list");
        assertThat(rareUsage(time).totals()).isNull();
        assertThat(CLUSTER.status().stuck())
                .extracting(Status.Stuck::fix)
                .containsOnly("switchyard patch crashing --like v1");
        CLUSTER.done("patch", "crashing", "--like", "v1");
        await("the held window is final", () -> rareUsage(time).totals() != null);
        assertThat(rareUsage(time).totals()).containsExactly(new Usage.MeterTotal("calls", 1, BigDecimal.valueOf(7)));
    }

    private static void aSlowCandidateIsStopped() {
        CLUSTER.done("deploy", "slow", "--jar", CLUSTER.jar(Slow.class));
        CLUSTER.done("ramp", "start", "slow", "--over", "10s");
        assertThat(ended(Phase.STOPPED).reason()).contains("too slow");
        CLUSTER.done("retire", "slow");
    }

    private static void aGoodCandidateFinishesThoughControlsLeaderDies() {
        CLUSTER.done("deploy", "good");
        CLUSTER.done("ramp", "start", "good", "--steps", "1,25,100", "--over", "8s");
        await("the first step", () -> CLUSTER.status().ramp().percent() > 0);
        CLUSTER.local().kill(CLUSTER.status().groups().get(0).leader());
        assertThat(ended(Phase.COMPLETE).steps()).allMatch(Status.Step::done).hasSize(3);
        assertThat(CLUSTER.status().ramp().percent()).isEqualTo(100);
    }

    private static Status.Ramp ended(Phase expected) {
        await(
                "the plan has ended",
                () -> !Set.of(Phase.SHADOW, Phase.RAMPING)
                        .contains(CLUSTER.status().ramp().phase()));
        Status.Ramp ramp = CLUSTER.status().ramp();
        assertThat(ramp.phase()).as("%s", ramp).isEqualTo(expected);
        return ramp;
    }

    private static Usage rareUsage(Instant time) {
        Instant start = Instant.ofEpochSecond(
                Window.containing(2, time.getEpochSecond()).startS());
        return CLUSTER.api().usage(RARE_TENANT, 2, start, start.plusSeconds(2));
    }
}
