package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.raft.Replica;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a readers' loop, a leader asks one follower first. */
class QuorumCheckTest {
    @TempDir
    Path root;

    @Test
    void eitherFollowerConfirmsTheLeaderAndNeitherDoesNot() throws IOException {
        try (Hosts hosts = new Hosts(root).found();
                Network readers = new Network(1).withOwnConnections()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            String name = hosts.leader();
            Replica leader = hosts.machine(name).replica;
            confirm(leader, readers);

            // The first is asked alone once it has been the only one to answer.
            for (String silent : hosts.followers()) {
                hosts.delay(silent, 3_600_000);
                confirm(leader, readers);
                hosts.delay(silent, 0);
            }

            hosts.isolate(name);
            assertThatThrownBy(() -> confirm(leader, readers)).hasRootCauseInstanceOf(RpcException.class);
        }
    }

    private static void confirm(Replica leader, Network readers) {
        CompletableFuture.supplyAsync(leader::confirmLeading, readers.loops())
                .thenCompose(confirmed -> confirmed)
                .join();
    }
}
