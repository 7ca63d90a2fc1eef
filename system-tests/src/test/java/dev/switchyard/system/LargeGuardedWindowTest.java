package dev.switchyard.system;

import static dev.switchyard.system.GuardedBills.bill;
import static dev.switchyard.system.GuardedBills.start;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Guarded windows with so many rows that the ledger compares them on another thread. */
@Tag("long")
class LargeGuardedWindowTest {
    private static final int BATCH = 1000;
    private static final int TENANTS = Differences.MOST_ROWS_AT_ONCE + BATCH;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 20, 5, 1, 3));

    private final GuardedBills bills = new GuardedBills(CLUSTER);

    public static final class DoublesAllButCalls implements Job {
        @Override
        public void process(Event event, Meters meters) {
            meters.add(
                    event.meter().equals("calls")
                            ? event.value()
                            : event.value().multiply(BigDecimal.valueOf(2)));
        }
    }

    @Test
    void allowedDifferencesSealAndOneLateRowThatIsNotAllowedIsRepaired() {
        CLUSTER.done("deploy", "v2", "--jar", CLUSTER.jar(DoublesAllButCalls.class));
        CLUSTER.done(
                "ramp",
                "start",
                "v2",
                "--steps",
                "99.99,100",
                "--by",
                "buckets",
                "--last",
                "idle",
                "--allow-unseen",
                "--expect-diff",
                "bytes");
        bills.awaitUnderTraffic("the step", () -> CLUSTER.status().ramp().percent() > 0, "calls");
        bills.user().awaitLogTime(CLUSTER.status().ramp().steps().get(0).at());

        bills.user().awaitLogTime(bills.now().plusSeconds(2)); // Past the last window with calls.
        JsonNode allowed = bills.user().awaitSealed(filledWindow());
        assertThat(bill(allowed)).isEqualTo("v2: " + 2 * TENANTS);
        assertThat(CLUSTER.status().ramp().phase()).isEqualTo(Phase.RAMPING);

        Window spoiled = filledWindow();
        bills.user().awaitLogTime(start(spoiled).plusSeconds(3));
        bills.send(1, "exports", start(spoiled), Map.of("value", 7));

        assertThat(bill(bills.user().awaitSealed(spoiled))).isEqualTo("v2: " + (TENANTS + 7));
        assertThat(CLUSTER.status().ramp().reason()).contains("in 1 of", "meter exports");
    }

    /** One byte for each of many tenants, all of them the candidate's. */
    private Window filledWindow() {
        Window window = Window.containing(2, bills.now().getEpochSecond());
        List<Map<String, Object>> events = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "tenant-" + i)
                .filter(tenant -> Partitioner.bucket(tenant) != Partitioner.bucket("idle"))
                .limit(TENANTS)
                .map(tenant -> HttpUser.event(tenant, "bytes", start(window), Map.of("value", 1)))
                .toList();
        for (int from = 0; from < TENANTS; from += BATCH) {
            assertThat(bills.user().send(events.subList(from, from + BATCH))).isSubsetOf("accepted", "duplicate");
        }
        return window;
    }
}
