package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.worker.WorkerReport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StuckStatusTest {
    private static final WorkerReport.Stuck NO_DESCRIPTORS = WorkerReport.Stuck.withoutEvent(
                    0, Instant.EPOCH, "12 free descriptors")
            .forLackOf(WorkerReport.Stuck.Lack.PROCESS);

    private final Rig rig = new Rig();

    @Test
    void aNodeThatCannotStartAWorkerIsStuckOnlyWhileItLeadsALog() {
        failOnN0(NO_DESCRIPTORS);
        assertThat(rig.status().stuck()).extracting(Status.Stuck::node).containsExactly("n0");

        drainN0();
        assertThat(rig.status().stuck()).isEmpty();
        assertThat(rig.status().warnings()).contains("v1 does not run on n0: " + NO_DESCRIPTORS.error());
    }

    /** It stops the build on every node, and `patch` learns from the status that it must recompute. */
    @Test
    void aLateAdditionIsStuckWhoeverLeads() {
        drainN0();
        failOnN0(WorkerReport.Stuck.withoutEvent(0, Instant.EPOCH, "too late").asLateUse());

        assertThat(rig.status().stuck()).extracting(Status.Stuck::node).containsExactly("n0");
    }

    @Test
    void aLateAdditionShowsOnlyOnceTheLedgerRefusesItsInvoices() {
        addLateWhileTheLedgerIsSilent();
        assertThat(rig.status().stuck()).isEmpty();
        assertThat(rig.status().warnings()).noneMatch(warning -> warning.contains("too late"));

        rig.ledgerUp = true;
        rig.run(1);
        assertThat(rig.status().stuck()).hasSize(1);
    }

    @Test
    void aLedgerThatIsDownDoesNotHideALateAddition() {
        addLateWhileTheLedgerIsSilent();
        rig.runUntil(() -> rig.status().degraded() != null);

        assertThat(rig.status().stuck()).hasSize(1);
    }

    private void addLateWhileTheLedgerIsSilent() {
        rig.run(1);
        rig.ledgerUp = false;
        rig.lateUses.put("n0", Map.of(rig.state.config().builds().get("v1").id(), "too late"));
        failOnN0(WorkerReport.Stuck.withoutEvent(0, Instant.EPOCH, "too late").asLateUse());
    }

    private void failOnN0(WorkerReport.Stuck cause) {
        rig.worker = (node, ok) ->
                node.equals("n0") ? new WorkerReport(ok.lane(), ok.build(), false, null, 0, List.of(cause), 0) : ok;
        rig.run(1);
    }

    private void drainN0() {
        rig.done(new Command.Drain("n0"));
        rig.runUntil(() -> rig.ledBy("n0").isEmpty());
        rig.run(1);
    }
}
