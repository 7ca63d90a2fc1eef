package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A tenant begins in one of four logs. The referee also fails a `too_late` that denies an event which has counted. */
class WidenedTenantTest {
    /** With no log to look a forgotten event up in. */
    private final Script script = new Script(4, 0);

    private final Partitioner narrow = script.simulation.settings.partitioner();

    @Test
    void aResendIsADuplicateWhicheverWidthAcceptedIt() {
        List<Usage> sent = new ArrayList<>(acceptSome());
        widen(2);
        sent.addAll(acceptSome());
        widen(4);

        assertThat(sent.stream().map(script::send)).containsOnly(Verdict.DUPLICATE);
    }

    @Test
    void anEventThatItsFormerLogHasForgottenIsNotBackfilled() {
        List<Usage> sent = acceptSome();
        script.until(2000); // No replica remembers for over 1,000 s past lateness.
        widen(2);
        for (int attempt = 0; attempt < 2; attempt++) { // By the second, the former log is no longer asked.
            assertThat(sent.stream().map(this::backfill)).containsOnly(Verdict.TOO_LATE);
        }
    }

    @Test
    void anInvoiceWaitsForABackfillInALogThatTheTenantHasGained() {
        widen(2);
        script.cluster.nodes.forEach(node -> node.deadWorkers.add("v1"));
        Window past = new Window(60, Script.START_S - 3600);
        Partitioner wide = narrow.with(
                script.simulation.referee.decisions.state().timeline().routing().widths());
        Usage moved = Stream.generate(() -> script.event(-3600, 1))
                .filter(event -> logOf(event, wide) != logOf(event, narrow))
                .findFirst()
                .orElseThrow();
        assertThat(backfill(moved)).isEqualTo(Verdict.ADJUSTED);

        ApiCall.Reply usage = script.answer(reply -> script.simulation.client.call(LevelsRig.usage(past), reply));
        assertThat(usage).asString().startsWith("503").contains("are not adjustments yet");
    }

    private Verdict backfill(Usage event) {
        return script.answer(
                reply -> script.simulation.client.send(List.of(event), true, (same, verdict) -> reply.accept(verdict)));
    }

    private static int logOf(Usage event, Partitioner partitioner) {
        EventReader reader = new EventReader(Usage.encode(List.of(event)));
        reader.next();
        return partitioner.log(reader);
    }

    private List<Usage> acceptSome() {
        List<Usage> some = Stream.generate(() -> script.event(5, 1)).limit(40).toList();
        assertThat(some.stream().map(script::send)).containsOnly(Verdict.ACCEPTED);
        return some;
    }

    private void widen(int width) {
        script.order(new Command.Widen(Map.of(Partitioner.bucket("acme"), width)));
        script.world.runFor(5_000);
    }
}
