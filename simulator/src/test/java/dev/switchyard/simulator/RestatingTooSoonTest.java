package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.Node;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestatingTooSoonTest {
    private final Bills bills = new Bills();

    @Test
    void aVersionThatIsStillLoadingIsRefusedBeforeAnyWorkBegins() {
        Window window = bills.nextWindow();
        bills.accept(bills.event("acme", "e", window.startS(), 1));
        bills.seal(window);
        ApiCall call = ApiCall.to("/v1/restate")
                .between(window.startS(), window.endS())
                .with("with", "v2")
                .with("no_wait", true)
                .with("log_time", Instant.ofEpochSecond(bills.control().timeS() - 1));
        Node node = bills.simulation.cluster.nodes.get(0);
        bills.simulation.cluster.nodes.forEach(each -> each.deadWorkers.add("v2"));
        bills.simulation.client.command(new Command.Deploy("v2", null, Map.of("scale", "10")), outcome -> {});
        bills.await(() -> node.builds().containsKey("v2"));

        CompletableFuture<ApiCall.Reply> reply = new CompletableFuture<>();
        node.handle(call, reply::complete);
        bills.await(reply::isDone);

        assertThat(reply.join().status()).isEqualTo(409);
        assertThat(reply.join().toString()).contains("v2 is still loading");
        assertThat(bills.simulation.referee.ledger().reads().corrections().drafts())
                .isEmpty();
    }
}
