package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.revision.Target;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** v1 owns the window, and v2 bills ten times as much. */
class WhoBillsABackfillTest {
    private static final Map<String, String> TENFOLD = Map.of("scale", "10");
    private static final String NEIGHBOUR = TestBook.neighbourOf("acme");

    private Bills bills;
    private Window window;

    WhoBillsABackfillTest() {
        begin(new Bills());
    }

    private void begin(Bills cluster) {
        bills = cluster;
        window = bills.nextWindow();
        bills.accept(bills.event("acme", "e", window.startS(), 1), bills.event(NEIGHBOUR, "e", window.startS(), 1));
        bills.done(new Command.Deploy("v2", null, TENFOLD));
        bills.seal(window);
    }

    @Test
    void itsWindowsOwnerDoesAndNotTodays() {
        bills.done(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
        bills.nextWindow();

        assertThat(afterBackfilling2("acme")).isEqualByComparingTo("3");
    }

    @Test
    void theBuildThatRestatedItsWindowDoesThoughItsVersionIsPatched() {
        restate(null);
        bills.done(new Command.Patch("v2", null, Map.of("scale", "1000"), null));

        assertThat(afterBackfilling2("acme")).isEqualByComparingTo("30");
    }

    @Test
    void theBuildThatRestatedItsWindowDoesThoughItsVersionIsRetired() {
        restate(null);
        bills.done(new Command.Retire("v2"));

        assertThat(afterBackfilling2("acme")).isEqualByComparingTo("30");
    }

    @Test
    void oneTenantsRestatementLeavesTheRestOfItsBucketToTheOwner() {
        restate("acme");

        assertThat(bills.invoice(NEIGHBOUR, window)).isEqualByComparingTo("1");
        assertThat(afterBackfilling2(NEIGHBOUR)).isEqualByComparingTo("3");
        assertThat(afterBackfilling2("acme")).isEqualByComparingTo("30");
    }

    /** Its logs cannot be told to pass over the neighbours' events. */
    @Test
    void soItDoesInAClusterThatHasYetToBeUpgraded() {
        begin(Bills.atTheFirstClusterVersion());

        oneTenantsRestatementLeavesTheRestOfItsBucketToTheOwner();
    }

    private void restate(@Nullable String tenant) {
        Target target = new Target(window.startS(), window.endS(), tenant);
        var attempt = bills.simulation.referee.books.restatements.began(target, "v2", TENFOLD);
        ApiCall call = ApiCall.to("/v1/restate")
                .between(window.startS(), window.endS())
                .with("with", "v2")
                .with("log_time", Instant.ofEpochSecond(bills.control().timeS()));
        CompletableFuture<ApiCall.Reply> reply = new CompletableFuture<>();
        bills.simulation.client.call(tenant == null ? call : call.with("tenant", tenant), reply::complete);
        bills.await(reply::isDone);
        assertThat(reply.join()).matches(ApiCall.Reply::isOk);
        attempt.done(List.of());
    }

    private BigDecimal afterBackfilling2(String tenant) {
        bills.run(5);
        bills.backfill(bills.event(tenant, "e", window.startS(), 2));
        return bills.invoice(tenant, window);
    }
}
