package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.ledger.LedgerClient;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class LostDecisionsTest {
    private final Charter charter = ControlPlaneTest.charter("a");
    private final ControlState state = ControlState.founding(charter);
    private final CompletableFuture<Void> confirmed = new CompletableFuture<>();
    private final Replica replica = answering(Replica.class);
    private ControlLeaderHost host;

    @BeforeEach
    void lead(@TempDir Path folder) throws IOException {
        host = new ControlLeaderHost(
                this,
                charter,
                state,
                new ClusterClock(charter.settings()),
                replica,
                answering(LedgerClient.class),
                new ChunkShelf(folder));
    }

    @AfterEach
    void close() {
        host.close();
    }

    @Test
    void aLeaderThatKnowsLessThanANodeRefusesCommandsAndSaysWhy() throws Exception {
        confirmed.complete(null);
        pollFromANodeThatIsAhead();

        Outcome outcome = Methods.unpack(host.execute(rollback()).get(), Outcome.class);
        assertThat(outcome.kind()).isEqualTo(Outcome.Kind.REFUSED);
        assertThat(outcome.message()).contains("has lost decisions");
        assertThat(Methods.unpack(host.status().get(), Status.class).degraded()).contains("has lost decisions");
    }

    @Test
    void oneThatMayOnlyBeDeposedSendsCommandsOnAndRaisesNoAlarm() throws Exception {
        pollFromANodeThatIsAhead();

        assertThatThrownBy(() -> host.execute(rollback())).hasMessageContaining("does not lead");
        assertThat(Methods.unpack(host.status().get(), Status.class).degraded()).doesNotContain("lost");
    }

    @Test
    void aNewLeaderTakesNoCommandBeforeAnotherNodeHasSaidWhatItKnows() {
        assertThatThrownBy(() -> host.execute(rollback())).hasMessageContaining("does not lead");
    }

    @Test
    void replicasAreLookedAfterButNoPlanGoesOn() {
        LostDecisions lost = new LostDecisions(replica);
        View.Position own = new View.Position(3, 0, 0, 2);
        lost.compare(own, "n0", own);
        lost.compare(own, "n1", new View.Position(3, 9, 9, 2));
        assertThat(lost.forbid(new Change.Finish(3))).isFalse();

        lost.compare(own, "n2", new View.Position(3, 0, 0, 3));
        assertThat(lost.forbid(new Change.Finish(3))).isTrue();
        assertThat(lost.forbid(new Change.Born(1))).isFalse();
    }

    private void pollFromANodeThatIsAhead() throws Exception {
        var beat = new Heartbeat(charter.founders().get(0), 0, null, 0, List.of(), List.of());
        var has = new View.Position(state.config().revision() + 1, 0, 0, 0);
        host.poll(Methods.pack(new Methods.Poll(has, beat))).get();
    }

    private static Bytes rollback() {
        return Methods.pack(new Request("r", "ana", new Command.Rollback()));
    }

    /** It never answers anything but whether it leads. */
    private <T> T answering(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) ->
                        method.getName().equals("confirmLeading") ? confirmed : new CompletableFuture<>()));
    }
}
