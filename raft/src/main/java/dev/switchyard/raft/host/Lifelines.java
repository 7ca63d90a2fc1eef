package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.message.Peers;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one call open to each node that leads a replica here. The kernel closes a dead process's connections, so the call
 * fails at once, long before the leader's silence would tell.
 */
final class Lifelines {
    private static final long HOLD_MS = 10_000;
    /** Entries that the dead leader had sent may still arrive, and make it look alive. */
    private static final long AGAIN_MS = 40;

    private final HostContext host;
    private final Collection<RatisReplica> replicas;
    private final Set<String> held = ConcurrentHashMap.newKeySet();

    private final Set<String> pinged = ConcurrentHashMap.newKeySet();

    Lifelines(HostContext host, Collection<RatisReplica> replicas) {
        this.host = host;
        this.replicas = replicas;
    }

    /** The other end. */
    static CompletableFuture<Bytes> serve(HostContext host) {
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        host.timer().schedule(() -> reply.complete(Bytes.EMPTY), HOLD_MS, TimeUnit.MILLISECONDS);
        return reply;
    }

    void tick() {
        for (RatisReplica replica : replicas) {
            String leader = replica.followedNode();
            if (leader != null && held.add(leader)) {
                hold(leader);
            }
        }
    }

    /** Finds out whether it is this node that hears nobody. */
    void pingNeighbours() {
        replicas.stream()
                .flatMap(replica -> replica.status().nodes().stream())
                .filter(node -> !node.equals(host.node()) && pinged.add(node))
                .forEach(node -> host.peers()
                        .call(node, Peers.PING, Peers.PROMPT, Bytes.EMPTY)
                        .whenComplete((reply, failure) -> {
                            if (failure == null) {
                                host.hearing().heard();
                            }
                            pinged.remove(node);
                        }));
    }

    private void hold(String node) {
        host.peers().call(node, Peers.HOLD, Peers.PATIENT).whenComplete((reply, failure) -> {
            List<RatisReplica> following = replicas.stream()
                    .filter(replica -> node.equals(replica.followedNode()))
                    .toList();
            if (failure != null) {
                following.forEach(RatisReplica::giveUpLeader);
            }
            if (following.isEmpty()) {
                held.remove(node);
            } else {
                host.timer().schedule(() -> hold(node), failure == null ? 0 : AGAIN_MS, TimeUnit.MILLISECONDS);
            }
        });
    }
}
