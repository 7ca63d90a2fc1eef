package dev.switchyard.server.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Brings the plan to a node that has only the charter's file: one that joins after the restore, or has a new disk. The restored nodes refuse
 * that charter's secret between peers, so it asks at their port for clients.
 */
public final class PlanNews {
    public static final long ASK_EVERY_MS = 500;

    private static final int PLAN = 207;
    private static final Duration CALL = Duration.ofSeconds(2);

    private final NodeConfig founded;
    private final NodeRestores restores;
    private final Bytes secret;

    public PlanNews(RestoreFolder folder, NodeRestores restores) {
        founded = folder.founded();
        this.restores = restores;
        secret = Bytes.utf8(founded.charter().peerSecret());
    }

    /** Whether the port for clients is to let in a caller with this token, besides senders. */
    public boolean admits(String token) {
        return restores.restoredBy() != null && isSecret(Bytes.utf8(token));
    }

    /** Any sender can call it, and the plan has the key of the fingerprints. So the call shows the secret again. */
    public void serve(RpcRegistry clientPort) {
        clientPort.register(PLAN, body -> {
            RestorePlan plan = restores.restoredBy();
            if (plan == null || !isSecret(body)) {
                throw new RpcException(RpcException.Kind.DENIED, "that is for the nodes of a restored cluster");
            }
            return CompletableFuture.completedFuture(Messages.bytes(plan));
        });
    }

    private boolean isSecret(Bytes shown) {
        return MessageDigest.isEqual(secret.copy(), shown.copy());
    }

    /** Call it every {@link #ASK_EVERY_MS}. Only a node that awaits a restore and is out of touch asks, and one node each time. */
    public void askIfLeftBehind(ClusterLink link, Rpc rpc) {
        if (founded.charter().awaitsRestore() && restores.restoredBy() == null && !link.isInTouch()) {
            List<String> ports = Stream.concat(
                            founded.charter().founders().stream().map(Member::peerAddress), founded.seeds().stream())
                    .map(PlanNews::portBefore)
                    .toList();
            var unused = rpc.call(ports.get(ThreadLocalRandom.current().nextInt(ports.size())), PLAN, CALL, secret)
                    .thenAccept(restores::join);
        }
    }

    private static String portBefore(String peerAddress) {
        int colon = peerAddress.lastIndexOf(':') + 1;
        return peerAddress.substring(0, colon) + (Integer.parseInt(peerAddress.substring(colon)) - 1);
    }
}
