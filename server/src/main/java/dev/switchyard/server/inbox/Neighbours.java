package dev.switchyard.server.inbox;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls by which a node stores in another's inbox. They go no further than that node. */
public record Neighbours(String self, ClusterLink link, Rpc peers) {
    private static final int STORE = 163;
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    static void serve(RpcRegistry peerPort, InboxService inboxes) {
        peerPort.register(STORE, run -> inboxes.storeHere(run).thenApply(Receipt::encode));
    }

    /** None while no node can have an inbox. */
    List<String> addresses() {
        return link.timeline().routing().clusterVersion() < ClusterVersion.THIRD
                ? List.of()
                : link.members().stream()
                        .filter(member -> !member.name().equals(self))
                        .map(Member::peerAddress)
                        .toList();
    }

    /** The run must end with its pieces. It fails if the node does not answer. */
    CompletableFuture<Receipt> store(String address, Bytes run) {
        return peers.call(address, STORE, PATIENCE, run).thenApply(Receipt::decode);
    }

    static Receipt receiptAfter(Throwable failure) {
        return Failures.of(failure).kind() == RpcException.Kind.UNREACHABLE ? Receipt.nothing() : Receipt.doubt();
    }
}
