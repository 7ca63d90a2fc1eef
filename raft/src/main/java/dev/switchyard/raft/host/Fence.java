package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.gate.Promises;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets only the latest process of each replica vote, lead and acknowledge. A machine that was cut off or frozen may still run
 * after another has taken its name, and its gate is open. So each such call and its reply name their sender's incarnation.
 * A member that is voted out is refused in the same places.
 */
final class Fence {
    private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

    /** @param calleeAtLeast the latest incarnation of the callee that the caller knows */
    record Call(long caller, long calleeAtLeast, Bytes body) {
        static Call decode(Bytes request) {
            Decoder in = new Decoder(request);
            return new Call(in.getFixed(), in.getFixed(), in.getRest());
        }
    }

    private final RatisReplica replica;
    private final ReplicaFolder folder;
    private final Promises promises;
    private volatile Map<String, Long> stored = Map.of();
    private boolean loaded;
    private boolean storeFails;

    Fence(RatisReplica replica, ReplicaFolder folder, Promises promises) {
        this.replica = replica;
        this.folder = folder;
        this.promises = promises;
    }

    CompletableFuture<Bytes> call(Engine from, ReplicaId to, int method, Duration timeout, Bytes... body) {
        Bytes[] parts = new Bytes[1 + body.length];
        parts[0] = new Encoder(2 * Long.BYTES)
                .putFixed(promises.actingAs())
                .putFixed(promises.peers().of(to))
                .bytes();
        System.arraycopy(body, 0, parts, 1, body.length);
        // Checked second, so that a run which has ended never speaks in the next one's incarnation.
        if (!replica.runs(from)) {
            return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, replica.group() + " has closed"));
        }
        // A member that is out would take the entries, though it may have gone on with others.
        if (promises.voteOut().shuns(to)) {
            return CompletableFuture.failedFuture(votedOut(to));
        }
        return replica.host().peers().call(to.node(), method, timeout, parts).thenApply(reply -> {
            Decoder in = new Decoder(reply);
            requireVoter(to, in.getFixed());
            return in.getRest();
        });
    }

    CompletableFuture<Bytes> serve(ReplicaId from, Call call, Function<Inbound, CompletableFuture<Bytes>> handler) {
        if (replica.writes().isHung()) {
            // Its leader then calls the roll, and no thread piles up behind the write.
            throw new RpcException(
                    Kind.UNREACHABLE, "the disk of " + replica.host().node() + " hangs");
        }
        long own = promises.actingAs();
        if (isOutdatedBy(call.calleeAtLeast())) {
            throw replaced(replica.id());
        }
        requireVoter(from, call.caller());
        return handler.apply(replica.serving().inbound()).thenApply(reply -> {
            // A successor that has asked meanwhile may have got a report without what this call did.
            requireVoter(from, call.caller());
            return new Encoder(Long.BYTES + reply.length())
                    .putFixed(own)
                    .putRaw(reply)
                    .bytes();
        });
    }

    /** For the gate. */
    Peers.Question question() {
        return new Peers.Question(
                replica.group(),
                replica.id(),
                promises.incarnation(),
                replica.host().peers().addresses().apply(replica.host().node()),
                promises.peers().all(),
                replica.rollCall().isCalling());
    }

    /** Completes when the question may be answered. */
    CompletableFuture<Void> hear(Peers.Question question) {
        isOutdatedBy(question.known().getOrDefault(replica.id().toString(), 0L));
        replica.rollCall().hear(question);
        ReplicaId asker = question.asker();
        Long incarnation = question.incarnation();
        if (asker == null || incarnation == null) {
            return CompletableFuture.completedFuture(null);
        }
        // A replaced machine that starts again must not push out the process that holds the name.
        String address = replica.host().peers().addresses().apply(asker.node());
        if (address == null || address.equals(question.address())) {
            promises.notePeer(asker, incarnation);
        } else if (incarnation > promises.peers().of(asker)) {
            noteUnlessHeld(asker, incarnation);
        }
        // As with a full disk, its peers must not wait at their gates for one that hangs.
        return promises.peers().all().equals(stored) || replica.writes().isHung()
                ? CompletableFuture.completedFuture(null)
                : replica.host().runInBackground(this::store);
    }

    /** A node that has only moved may be needed to elect the leader of control that gives it its seat. Its next round counts. */
    private void noteUnlessHeld(ReplicaId asker, long incarnation) {
        replica.host().peers().reports(replica.group(), List.of(asker.node())).thenAccept(reports -> {
            if (reports.stream().noneMatch(report -> asker.equals(report.replica()))) {
                promises.notePeer(asker, incarnation);
            }
        });
    }

    /**
     * Only a process that peers still call goes back behind the gate, to draw a later incarnation. If the other one did too,
     * the two would take turns for ever.
     */
    private boolean isOutdatedBy(long known) {
        if (known <= promises.actingAs()) {
            return false;
        }
        if (replica.gate().isOpen()) {
            Engine engine = replica.serving();
            replica.reopen(
                    engine, "another process has since run under this name", () -> replica.forgetPromises(engine));
        }
        return true;
    }

    private void requireVoter(ReplicaId peer, long incarnation) {
        if (promises.voteOut().shuns(peer)) {
            throw votedOut(peer);
        }
        if (promises.voteOut().isSuperseded()) {
            throw new RpcException(Kind.UNREACHABLE, replica.group() + " has gone on without " + replica.id());
        }
        if (!promises.peers().admits(peer, incarnation)) {
            throw replaced(peer);
        }
    }

    private RpcException votedOut(ReplicaId id) {
        return new RpcException(Kind.UNREACHABLE, id + " is voted out of " + replica.group());
    }

    private RpcException replaced(ReplicaId id) {
        return new RpcException(Kind.UNREACHABLE, "a later process holds " + id + " in " + replica.group());
    }

    synchronized void load() throws IOException {
        stored = folder.incarnations();
        promises.learn(stored);
        loaded = true;
    }

    /** A question that is still being answered must not write into a folder that is being deleted. */
    synchronized void close() {
        loaded = false;
    }

    /** A replaced process may outlast a reboot of both its peers. Blocks. */
    synchronized void store() {
        Map<String, Long> known = promises.peers().all();
        if (!loaded || known.equals(stored)) {
            return;
        }
        try {
            replica.writes().during(() -> folder.storeIncarnations(known));
            stored = known;
            storeFails = false;
        } catch (IOException e) {
            // A full disk must not keep its peers at their gates. Memory and the other peer know it meanwhile.
            if (!storeFails) {
                LOG.warn(
                        "Cannot store who runs the replicas of {}, and will try again: {}",
                        replica.group(),
                        e.toString());
            }
            storeFails = true;
        }
    }
}
