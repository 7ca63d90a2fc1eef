package dev.switchyard.server.control;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.balance.CallTails;
import dev.switchyard.core.control.balance.Complaints;
import dev.switchyard.core.control.balance.LongWaits;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.detour.Forwarded;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times the calls that this node makes anyway, and tells control whom it waits for or cannot reach. While all is well, it sends nothing. */
public final class Complainant {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

    /** A stall of a fifth of the time leaves a node less than this. */
    private static final double OVERWORKED_CPU = 0.85;

    private final String node;
    private final Predicate<String> hasDetour;
    private final CallTails followers = CallTails.ofFollowers();
    private final CallTails leaders = CallTails.ofLeaders();

    /** Apart, since a ping is quicker than any commit, and would make those look late. */
    private final CallTails pinged = CallTails.ofLeaders();

    /**
     * What else there is to tell.
     *
     * @param detours the addresses that this node reaches only through a third
     * @param ownCpu the share of its cores that its own process has lately used
     */
    public record Circumstances(Set<String> detours, boolean clientsDetour, double ownCpu) {}

    /** @param hasDetour by address. A wait on a detour may be the fault of the node between, so it is not counted. */
    public Complainant(String node, Predicate<String> hasDetour) {
        this.hasDetour = hasDetour;
        this.node = node;
    }

    public Rpc timing(Rpc rpc) {
        return new Rpc() {
            @Override
            public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
                return timed(address, method, () -> rpc.call(address, method, timeout, body));
            }

            @Override
            public CompletableFuture<Bytes> callOnThisLoop(
                    String address, int method, Duration timeout, Bytes... body) {
                return timed(address, method, () -> rpc.callOnThisLoop(address, method, timeout, body));
            }

            @Override
            public void close() {
                rpc.close();
            }
        };
    }

    private CompletableFuture<Bytes> timed(String address, int method, Supplier<CompletableFuture<Bytes>> call) {
        CallTails tails = tailsOf(method);
        long sentMs = Loops.nowMs();
        CompletableFuture<Bytes> reply = call.get();
        if (tails != null && !hasDetour.test(address)) {
            reply.thenRun(() -> {
                long nowMs = Loops.nowMs();
                tails.answered(address, nowMs - sentMs, nowMs);
            });
        }
        return reply;
    }

    /** Only these are always answered as soon as can be, and by the callee alone. */
    private @Nullable CallTails tailsOf(int method) {
        return switch (method) {
            case Peers.APPEND -> followers;
            case IngestProtocol.SUBMIT, IngestProtocol.CLIENT_SUBMIT -> leaders;
            case Forwarded.PING -> pinged;
            default -> null;
        };
    }

    /** Makes a call only to time it. */
    public static void ping(Rpc timed, @Nullable String address) {
        if (address != null) {
            timed.call(address, Forwarded.PING, PING_TIMEOUT);
        }
    }

    /** Call it once a second, in a cluster whose version has complaints. */
    public void complain(Circumstances now, Supplier<List<Member>> members, GroupCaller caller) {
        long nowMs = Loops.nowMs();
        List<LongWaits> lateFollowers = followers.endSecond(nowMs);
        List<LongWaits> lateToPings = pinged.endSecond(nowMs);
        List<LongWaits> lateToEvents = leaders.endSecond(nowMs);
        List<LongWaits> lateLeaders = lateToPings.isEmpty() ? lateToEvents : lateToPings;
        boolean overworked = now.ownCpu >= OVERWORKED_CPU;
        if (lateFollowers.isEmpty()
                && lateLeaders.isEmpty()
                && now.detours.isEmpty()
                && !now.clientsDetour
                && !overworked) {
            return;
        }
        Map<String, String> names = new HashMap<>();
        members.get().forEach(member -> names.put(member.peerAddress(), member.name()));
        Complaints said = Complaints.newBuilder()
                .setNode(node)
                .addAllLateFollowers(named(lateFollowers, names))
                .addAllLateLeaders(named(lateLeaders, names))
                .addAllDetours(now.detours.stream()
                        .filter(names::containsKey)
                        .map(names::get)
                        .limit(CallTails.MOST_NAMED)
                        .toList())
                .setClientsDetour(now.clientsDetour)
                .setOverworked(overworked)
                .build();
        // One that is lost is said again a second later.
        caller.call(GroupId.CONTROL, Methods.COMPLAIN, TIMEOUT, Messages.bytes(said));
    }

    private static List<LongWaits> named(List<LongWaits> byAddress, Map<String, String> names) {
        return byAddress.stream()
                .filter(waits -> names.containsKey(waits.getNode()))
                .map(waits -> waits.toBuilder()
                        .setNode(names.getOrDefault(waits.getNode(), ""))
                        .build())
                .toList();
    }
}
