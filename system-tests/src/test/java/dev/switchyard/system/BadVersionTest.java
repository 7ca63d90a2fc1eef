package dev.switchyard.system;

import static dev.switchyard.system.GuardedBills.bill;
import static dev.switchyard.system.GuardedBills.firstSmall;
import static dev.switchyard.system.GuardedBills.start;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status.Phase;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Candidates that pass the shadow phase and then bill wrongly, on a sharded ledger that keeps no log. */
@Tag("long")
class BadVersionTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(2L, 10L), 10, 5, 1, 4).withLedgerShards(2);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, SETTINGS, new Retention(0, Map.of()), false);

    private final GuardedBills bills = new GuardedBills(CLUSTER);

    public static final class WrongOnARareField implements Job {
        @Override
        public void process(Event event, Meters meters) {
            meters.add(event.data().containsKey("promo") ? event.value().multiply(BigDecimal.TEN) : event.value());
        }
    }

    public static final class WrongWhenLate implements Job {
        @Override
        public void process(Event event, Meters meters) {
            boolean late = event.time().isBefore(Instant.now().minusSeconds(5))
                    && event.tenant().equals("acme");
            meters.add(late ? event.value().multiply(BigDecimal.TEN) : event.value());
        }
    }

    @Test
    void aCandidateThatIsWrongOnARareFieldIsRolledBackAndItsLargeWindowSealsRight() {
        CLUSTER.done("deploy", "rare", "--jar", CLUSTER.jar(WrongOnARareField.class));
        Window large = bills.rampUntilItOwnsALargeWindow("rare");
        Map<String, ?> promo = Map.of("value", 100, "promo", true);
        bills.send(1, "calls", start(large), promo);

        bills.awaitPhase(Phase.ROLLED_BACK);
        assertThat(CLUSTER.status().ramp().reason()).contains("totals differ", "tenant acme, meter calls");
        assertThat(CLUSTER.run("retire", "rare").exits(1).stderr()).contains("not sealed");
        bills.send(2, "calls", start(large).plusSeconds(5), promo);

        JsonNode sealed = bills.awaitSealed(large);
        assertThat(bill(sealed)).isEqualTo("rare: 300");
        assertThat(sealed.at("/builds/rare")).hasSize(2);
        JsonNode small = bills.awaitSealed(firstSmall(large));
        assertThat(bill(small)).isEqualTo("rare: 100");
        assertThat(small.get("version").asInt()).isEqualTo(2);
        assertThat(CLUSTER.run("trail").exits(0).stdout()).contains("like v1", "recomputed");
    }

    @Test
    void aCandidateThatIsWrongOnlyOnLateEventsIsSeenByDiffAndSealsRight() {
        CLUSTER.done("deploy", "late", "--jar", CLUSTER.jar(WrongWhenLate.class));
        Window large = bills.rampUntilItOwnsALargeWindow("late");
        bills.send(12, "bytes", start(large), Map.of("value", 1000));
        bills.awaitFinal(firstSmall(large), "late: 12000");
        bills.user().awaitLogTime(start(large).plusSeconds(6));
        bills.send(12, "bytes", start(large), Map.of("value", 1000));

        bills.awaitPhase(Phase.ROLLED_BACK);
        assertThat(CLUSTER.run("diff", "late", "--meter", "bytes", "--tenant", "acme")
                        .exits(0)
                        .stdout())
                .contains("132000", "24000");
        assertThat(CLUSTER.run("diff", "late", "--tenant", "other").exits(0).stdout())
                .contains("No such row");
        assertThat(bill(bills.awaitSealed(firstSmall(large)))).isEqualTo("late: 24000");
        assertThat(bill(bills.awaitSealed(large))).isEqualTo("late: 24000");
    }
}
