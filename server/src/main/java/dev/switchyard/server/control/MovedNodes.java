package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that are not where the roster says. Only a leader of control can change the roster, and its election may
 * need such a node. So that node keeps telling the others where it is, and they call it there until the roster has changed.
 *
 * <p>No vote rests on this: if two processes answer to one name, replicas heed only the later.
 */
final class MovedNodes {
    private static final Logger LOG = LoggerFactory.getLogger(MovedNodes.class);
    static final long ANNOUNCE_EVERY_MS = 1_000;
    static final long BELIEVED_MS = 15_000;
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ANNOUNCE_TIMEOUT = CHECK_TIMEOUT.multipliedBy(2);

    private record Move(Member from, Member to, long untilMs) {}

    private final Member self;
    private final Rpc rpc;
    private final Supplier<List<Member>> roster;
    private final BooleanSupplier hearsControl;
    private final LongSupplier nowMs;
    private final Map<String, Move> moves = new ConcurrentHashMap<>();
    /** The seeds, and where others have found moved nodes. Two that have both moved meet that way. */
    private final Set<String> leads = ConcurrentHashMap.newKeySet();

    private volatile long acceptedUntilMs = Long.MIN_VALUE;

    MovedNodes(
            Member self,
            List<String> seeds,
            Rpc rpc,
            Supplier<List<Member>> roster,
            BooleanSupplier hearsControl,
            LongSupplier nowMs) {
        this.self = self;
        this.rpc = rpc;
        this.roster = roster;
        this.hearsControl = hearsControl;
        this.nowMs = nowMs;
        leads.addAll(seeds);
    }

    /** Where to call a member of the roster. This node's address is its own, whoever holds its name. */
    String addressOf(Member seated) {
        if (seated.name().equals(self.name())) {
            return self.peerAddress();
        }
        Move move = moveOf(seated);
        return (move == null ? seated : move.to).peerAddress();
    }

    private @Nullable Move moveOf(Member seated) {
        Move move = moves.get(seated.name());
        return move != null && move.from.equals(seated) && nowMs.getAsLong() < move.untilMs ? move : null;
    }

    /** Does nothing unless the roster has this node elsewhere. */
    void announce() {
        if (seatLeftBy(self) == null) {
            return;
        }
        Stream.concat(leads.stream(), roster.get().stream().map(this::addressOf))
                .distinct()
                .filter(peer -> !peer.equals(self.peerAddress()))
                .forEach(peer -> rpc.call(peer, Methods.MOVED, ANNOUNCE_TIMEOUT, Methods.pack(self))
                        .thenAccept(reply -> learn(List.of(Methods.unpack(reply, String[].class)))));
    }

    private void learn(List<String> found) {
        leads.addAll(found);
        if (found.contains(self.peerAddress())) {
            acceptedUntilMs = nowMs.getAsLong() + BELIEVED_MS;
        }
    }

    /** Whether a peer has lately found nobody at this node's seat, and calls it here instead. */
    boolean isAccepted() {
        return nowMs.getAsLong() < acceptedUntilMs;
    }

    /** Takes an announcement, and answers with the addresses of all that have moved. */
    CompletableFuture<Bytes> serve(Bytes request) {
        return hear(Methods.unpack(request, Member.class))
                .thenApply(heard -> Methods.pack(roster.get().stream()
                        .map(this::moveOf)
                        .filter(Objects::nonNull)
                        .map(move -> move.to.peerAddress())
                        .toList()));
    }

    private CompletableFuture<Void> hear(Member moved) {
        Member seated = seatLeftBy(moved);
        // A leader decides who holds a name. But it may lead only through the moves that are known, so those go on.
        if (seated == null || (hearsControl.getAsBoolean() && moveOf(seated) == null)) {
            return CompletableFuture.completedFuture(null);
        }
        return runsAtItsSeat(seated).thenAccept(held -> {
            if (held) {
                moves.remove(seated.name());
                return;
            }
            if (moveOf(seated) == null) {
                LOG.info(
                        "{} is not at {}, and says it is at {}",
                        seated.name(),
                        seated.peerAddress(),
                        moved.peerAddress());
            }
            moves.put(seated.name(), new Move(seated, moved, nowMs.getAsLong() + BELIEVED_MS));
        });
    }

    private @Nullable Member seatLeftBy(Member node) {
        return roster.get().stream()
                .filter(seated -> seated.name().equals(node.name())
                        && !seated.peerAddress().equals(node.peerAddress()))
                .findAny()
                .orElse(null);
    }

    private CompletableFuture<Boolean> runsAtItsSeat(Member seated) {
        return rpc.call(seated.peerAddress(), Methods.REPORT, CHECK_TIMEOUT, Bytes.EMPTY)
                .handle((reply, silent) -> silent == null
                        && Methods.unpack(reply, Heartbeat.class)
                                .member()
                                .name()
                                .equals(seated.name()));
    }
}
