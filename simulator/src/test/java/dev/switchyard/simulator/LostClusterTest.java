package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup lacks is never billed as nothing. */
class LostClusterTest {
    private final Bills bills = new Bills();
    private final Simulation old = bills.simulation;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackfillThatWasNoAdjustmentYetKeepsItsWindowFromAnInvoice(boolean logsAreSilent) {
        Window window = bills.nextWindow();
        bills.seal(window);
        old.cluster.nodes.forEach(node -> node.deadWorkers.add("v1"));
        bills.backfill(bills.event("acme", "e", window.startS(), 7));
        if (logsAreSilent) {
            old.cluster.silentToBackups.addAll(List.of(0, 1));
        }
        Mover.File file = backUp();

        assertThat(usageAfterRestoring(file, found(file), window))
                .startsWith("410")
                .contains("backfill");
    }

    @Test
    void soDoesAnEventThatTheOldClusterAcceptedAfterTheNewOneWasFounded() {
        Mover.File file = backUp();
        Simulation fresh = found(file);
        bills.run(30);
        Window window = Window.containing(2, bills.nowS());
        bills.accept(bills.event("acme", "e", window.startS(), 7));

        assertThat(usageAfterRestoring(file, fresh, window)).startsWith("410");
    }

    private Mover.File backUp() {
        CompletableFuture<Mover.File> taken = new Mover(old).backUp(any -> true);
        bills.await(taken::isDone);
        bills.run(2);
        return taken.join();
    }

    private Simulation found(Mover.File file) {
        Simulation fresh = new Simulation(
                bills.world, old.settings, old.cluster.charter.retention(), 3, Map.of(), old, file.origin());
        bills.await(() -> fresh.referee.ledger().timeS() > 0);
        return fresh;
    }

    private String usageAfterRestoring(Mover.File file, Simulation fresh, Window window) {
        old.cluster.nodes.forEach(node -> node.machine.destroy());
        new Mover(fresh).restore(file, false);
        bills.run(30);
        CompletableFuture<ApiCall.Reply> reply = new CompletableFuture<>();
        fresh.client.call(LevelsRig.usage(window), reply::complete);
        bills.await(reply::isDone);
        return reply.join().toString();
    }
}
