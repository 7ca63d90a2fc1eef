package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Sends this node's refusals to the next two keepers that answer, so that they outlive this node. */
final class RefusalCopier {
    private static final int COPIES = 2;
    private static final int MOST_PEERS_TRIED = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    /** So that a peer that is frozen holds little memory here, and delays no copy to another. */
    private static final long MAX_UNANSWERED_BYTES = 4L << 20;
    /** A peer that is told reads this node's whole lists, and in a flood it misses copies all the time. */
    private static final long TELL_EVERY_MS = 30_000;

    private static final long TELL_RETRY_MS = 1_000;

    private final String self;
    private final Rpc peers;
    private final ClusterLink link;
    private final Map<String, AtomicLong> unansweredBytes = new ConcurrentHashMap<>();
    /** The peers that may lack some of this node's refusals, and have yet to be told. */
    private final Set<String> missed = ConcurrentHashMap.newKeySet();

    private final Map<String, Long> quietUntilMs = new ConcurrentHashMap<>();

    RefusalCopier(String self, Rpc peers, ClusterLink link) {
        this.self = self;
        this.peers = peers;
        this.link = link;
    }

    /**
     * How far a batch has got. Both complete normally, at the latest once no more peers will take it.
     *
     * @param first whether one peer has it
     * @param both whether two have it
     */
    record Copies(CompletableFuture<Boolean> first, CompletableFuture<Boolean> both) {}

    /** Whether some peer would be sent a batch now. */
    boolean hasRoom() {
        return nextMembers().stream().anyMatch(peer -> unanswered(peer).get() <= MAX_UNANSWERED_BYTES);
    }

    private AtomicLong unanswered(Member peer) {
        return unansweredBytes.computeIfAbsent(peer.name(), name -> new AtomicLong());
    }

    Copies copy(RefusalBatch batch) {
        Queue<Member> untried = nextMembers();
        AtomicInteger taken = new AtomicInteger();
        Copies progress = new Copies(new CompletableFuture<>(), new CompletableFuture<>());
        Runnable onTaken = () -> {
            taken.incrementAndGet();
            progress.first.complete(true);
        };
        CompletableFuture<?>[] copies = new CompletableFuture<?>[COPIES];
        Arrays.setAll(copies, copy -> sendToNext(batch, untried, onTaken));
        CompletableFuture.allOf(copies).thenRun(() -> {
            progress.first.complete(false);
            progress.both.complete(taken.get() == COPIES);
        });
        return progress;
    }

    /** Completes normally, once every member that answers has the batch, this one included. */
    CompletableFuture<Void> copyToAll(RefusalBatch batch) {
        return CompletableFuture.allOf(link.members().stream()
                .map(member -> peers.call(member.peerAddress(), IngestProtocol.COPY_REFUSALS, TIMEOUT, batch.message())
                        .exceptionally(failure -> Bytes.EMPTY))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** What the peers missed before this node started is forgotten, so they are told as if they had. */
    void assumeMissed() {
        nextMembers().stream().limit(COPIES).forEach(peer -> missed.add(peer.name()));
    }

    /** Has each peer that missed a copy fetch this node's lists. */
    void tellOfMissed() {
        long nowMs = Loops.nowMs();
        for (Member peer : link.members()) {
            String name = peer.name();
            if (nowMs >= quietUntilMs.getOrDefault(name, 0L) && missed.remove(name)) {
                quietUntilMs.put(name, nowMs + TELL_EVERY_MS);
                Bytes message = RefusalWire.start().putString(self).bytes();
                peers.call(peer.peerAddress(), IngestProtocol.FETCH_REFUSALS, TIMEOUT, message)
                        .exceptionally(failure -> {
                            quietUntilMs.put(name, Loops.nowMs() + TELL_RETRY_MS);
                            missed.add(name);
                            return Bytes.EMPTY;
                        });
            }
        }
    }

    private Queue<Member> nextMembers() {
        return Origins.following(self, link.keepers()).stream()
                .limit(MOST_PEERS_TRIED)
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    }

    private CompletableFuture<Void> sendToNext(RefusalBatch batch, Queue<Member> untried, Runnable taken) {
        Member peer = untried.poll();
        if (peer == null) {
            return CompletableFuture.completedFuture(null);
        }
        AtomicLong unanswered = unanswered(peer);
        if (unanswered.get() > MAX_UNANSWERED_BYTES) {
            missed.add(peer.name());
            return sendToNext(batch, untried, taken);
        }
        int bytes = batch.message().length();
        unanswered.addAndGet(bytes);
        return peers.call(peer.peerAddress(), IngestProtocol.COPY_REFUSALS, TIMEOUT, batch.message())
                .whenComplete((reply, failure) -> unanswered.addAndGet(-bytes))
                .thenRun(taken)
                .exceptionallyCompose(failure -> {
                    missed.add(peer.name());
                    return sendToNext(batch, untried, taken);
                });
    }
}
