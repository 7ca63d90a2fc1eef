package dev.switchyard.server.ingest;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcHandler;
import dev.switchyard.transport.RpcServer;
import dev.switchyard.transport.detour.Forwarded;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node's part in the detours of others. It passes a call on once, directly, and only to a member. A client's call can
 * reach nothing but what a client port serves.
 */
public final class Forwarder {
    private static final RpcHandler PONG = body -> CompletableFuture.completedFuture(Bytes.EMPTY);

    private final Supplier<List<Member>> members;
    private final BooleanSupplier allowed;

    /** @param allowed whether the cluster's version has detours */
    public Forwarder(Supplier<List<Member>> members, BooleanSupplier allowed) {
        this.members = members;
        this.allowed = allowed;
    }

    /** @param direct takes no detour itself */
    public void servePeers(RpcServer peerPort, Rpc direct) {
        peerPort.register(Forwarded.PING, PONG);
        peerPort.register(Forwarded.FORWARD, request -> {
            Forwarded call = Forwarded.decode(request);
            return direct.call(peerAddress(call, Member::peerAddress), call.method(), call.timeout(), call.body());
        });
    }

    /**
     * Call it once the client port listens, so that a node which keeps clients away while it catches up gets none this way.
     * Their calls go to the peer port, since whatever keeps a client from the other may keep nodes from it too.
     */
    public void serveClients(RpcServer clientPort, RpcServer peerPort, Rpc direct, ClientReach reach) {
        clientPort.register(Forwarded.PING, PONG);
        clientPort.register(Forwarded.FORWARD, request -> {
            Forwarded call = Forwarded.decode(request);
            return direct.call(peerAddress(call, Member::clientAddress), Forwarded.DELIVER, call.timeout(), request);
        });
        peerPort.register(Forwarded.DELIVER, request -> {
            Forwarded call = Forwarded.decode(request);
            if (call.method() != Forwarded.PING) {
                reach.delivered(call.body().length());
            }
            return clientPort.callHere(call.method(), call.body());
        });
    }

    private String peerAddress(Forwarded call, Function<Member, String> port) {
        if (!allowed.getAsBoolean()) {
            throw refusal("detours begin with `switchyard upgrade finalize`");
        }
        if (call.method() == Forwarded.FORWARD) {
            throw refusal("a detour has only one node between");
        }
        return members.get().stream()
                .filter(member -> port.apply(member).equals(call.address()))
                .map(Member::peerAddress)
                .findAny()
                .orElseThrow(() -> refusal(call.address() + " is no member's address"));
    }

    private static RpcException refusal(String why) {
        return new RpcException(RpcException.Kind.UNREACHABLE, why);
    }
}
