package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Each event comes at a moment when one safeguard alone keeps its total right. */
class NarrowMomentsTest {
    private static final Window SECOND_MINUTE = new Window(60, Script.START_S + 60);

    @Test
    void aParkedEventOutlastsItsWorker() {
        Script script = new Script(1);
        script.accept(200, 7);
        script.until(150);
        script.leader().machine.crash();
        script.until(245);

        assertThat(script.read(new Window(60, Script.START_S + 180))).isEqualTo("version 1: v1 counts 1 and sums 7");
    }

    @Test
    void aParkedEventCountsThoughOneTickOpensAndSealsItsWindow() {
        Script script = new Script(1);
        script.accept(100, 7);
        script.cluster.nodes.forEach(node -> node.machine.crash());
        script.until(1200);
        script.cluster.nodes.forEach(node -> node.machine.start(false));
        script.await(() -> script.ledger().isSealed(SECOND_MINUTE));

        assertThat(script.read(SECOND_MINUTE)).isEqualTo("version 1: v1 counts 1 and sums 7");
    }

    @Test
    void aBackfillIsADuplicateUnderTheNextLeader() {
        Script script = new Script(1);
        Usage late = script.event(-3600, 7);
        Supplier<Verdict> backfill = () -> script.answer(
                reply -> script.simulation.client.send(List.of(late), true, (same, verdict) -> reply.accept(verdict)));
        assertThat(backfill.get()).isEqualTo(Verdict.ADJUSTED);

        script.leader().machine.crash();

        assertThat(backfill.get()).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void aRecomputeOfAFinalWindowRaisesItsVersion() {
        Script script = new Script(1);
        script.accept(5, 7);
        script.until(70);
        script.order(new Command.Patch("v1", null, Map.of("scale", "10"), null, true));
        script.until(90);

        assertThat(script.read(Script.FIRST_MINUTE)).isEqualTo("version 2: v1 counts 1 and sums 70");
    }

    @Test
    void theGuardRepairsAWindowWhileTheFoundingJarIsUploadedAgain() {
        Bills bills = new Bills();
        bills.done(new Command.Deploy("v2", null, Map.of("surcharge_on", "dear")));
        bills.ramp(0);
        Window window = bills.nextWindow();
        bills.simulation.client.upload(new ControlEntry.JarChunk(Simulation.FIRST_JOB.jarSha256(), 0, 2));
        bills.run(1);
        bills.accept(bills.event("acme", "dear", bills.nowS(), 7));

        assertThat(bills.invoice("acme", window)).isEqualByComparingTo("7");
    }

    @Test
    void aBackfillThatIsStuckForLongerThanTheLogIsKeptIsBilledAfterAPatch() {
        Bills bills = new Bills();
        bills.done(new Command.SetRetention(0L, Map.of()));
        bills.done(new Command.Patch("v1", null, Map.of("fails_on", "calls"), null));
        Window window = bills.nextWindow();
        bills.seal(window);
        bills.backfill(bills.event("acme", "e", window.startS(), 7));
        bills.run(300);
        bills.done(new Command.Patch("v1", null, Map.of("fails_on", ""), null));

        assertThat(bills.invoice("acme", window)).isEqualByComparingTo("7");
    }

    @Test
    void theGuardRepairsAnEventThatCameAfterAllItsWindowsHadClosed() {
        Bills bills = new Bills(1, 10);
        bills.done(new Command.Deploy("v2", null, Map.of("surcharge_on", "dear")));
        bills.ramp(0);
        Window window = bills.nextWindow();
        bills.run(window.endS() + 5 - bills.nowS());
        bills.accept(bills.event("acme", "dear", window.endS() - 1, 7));

        assertThat(bills.invoice("acme", window)).isEqualByComparingTo("7");
    }
}
