package dev.switchyard.system;

import static dev.switchyard.system.GuardedBills.bill;
import static dev.switchyard.system.GuardedBills.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a guarded plan needs before it steps, and what it lets through. */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExpectedDiffTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    private final GuardedBills bills = new GuardedBills(CLUSTER);

    /** Halves storage on purpose. By mistake, it can halve egress too, and it misreads a unit. */
    public static final class Discount implements Job {
        private boolean careless;

        @Override
        public void configure(Map<String, String> settings) {
            careless = settings.containsKey("careless");
        }

        @Override
        public void process(Event event, Meters meters) {
            if (event.data().containsKey("unit")) {
                meters.add(event.value().movePointRight(3));
                return;
            }
            boolean halved = event.meter().equals("storage")
                    || (careless && event.meter().equals("egress"));
            meters.add(halved ? event.value().multiply(new BigDecimal("0.5")) : event.value());
        }
    }

    @Test
    @Order(1)
    void aPlanOnAQuietClusterWaitsForRowsAndNeverBillsAThousandfold() {
        CLUSTER.done("deploy", "kilo", "--set", "scale=1000");
        CLUSTER.done("ramp", "start", "kilo", "--steps", "100");
        bills.user().awaitLogTime(bills.now().plusSeconds(18));
        assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Phase.SHADOW);
        assertThat(CLUSTER.run("status").exits(0).stdout()).contains("no rows are compared yet");

        Window window = sendOneOnTime();
        bills.awaitPhase(Phase.STOPPED);
        bills.awaitFinal(window, "v1: 5");
    }

    /** A shadow sees a window as of its close. An event that misses that on a busy machine is followed by one in a later window. */
    private Window sendOneOnTime() {
        while (true) {
            Window window = Window.containing(2, bills.now().getEpochSecond() + 2);
            bills.send(1, "calls", start(window), Map.of("value", 5));
            if (bills.now().getEpochSecond() < window.endS()) {
                return window;
            }
        }
    }

    @Test
    @Order(2)
    void expectDiffLetsOneMeterChangeAndStillGuardsTheOthers() {
        CLUSTER.done("deploy", "v2", "--jar", CLUSTER.jar(Discount.class), "--set", "careless=yes");
        Window large = bills.rampUntilItOwnsALargeWindow("v2", "--expect-diff", "storage");
        bills.send(1, "storage", start(large), Map.of("value", 104.5));
        bills.awaitFinal(GuardedBills.firstSmall(large), "v2: 52.25");
        TestCluster.await(
                "the difference is listed",
                () -> CLUSTER.run("diff", "--meter", "storage").stdout().contains("storage (allowed)"));
        assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Phase.RAMPING);

        bills.send(1, "egress", start(large).plusSeconds(4), Map.of("value", 74));
        bills.awaitPhase(Phase.ROLLED_BACK);
        assertThat(CLUSTER.status().ramp().reason()).contains("meter egress");
        assertThat(bill(bills.awaitSealed(large))).isEqualTo("v2: 178.5");
    }

    @Test
    @Order(3)
    void aPriceOutsideItsBoundsIsRolledBackAndNeverSeals() {
        CLUSTER.done("deploy", "v3", "--jar", CLUSTER.jar(Discount.class));
        Window large = bills.rampUntilItOwnsALargeWindow(
                "v3", "--expect-diff", "storage=-50%..0%", "--expect-diff", "egress=-50%..0%");
        bills.send(1, "storage", start(large), Map.of("value", 100));
        bills.awaitFinal(GuardedBills.firstSmall(large), "v3: 50");
        assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Phase.RAMPING);

        // With a meter of its own, it differs by as much in whichever size the guard compares first.
        bills.send(1, "egress", start(large).plusSeconds(6), Map.of("value", 2, "unit", "kB"));
        bills.awaitPhase(Phase.ROLLED_BACK);
        assertThat(CLUSTER.status().ramp().reason()).contains("meter egress: 2000 against 2)");
        assertThat(bill(bills.awaitSealed(large))).isEqualTo("v3: 102");
    }
}
