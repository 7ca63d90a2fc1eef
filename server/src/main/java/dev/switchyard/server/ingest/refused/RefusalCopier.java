package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends this node's refusals to the next two members that answer, so that they outlive this node. */
final class RefusalCopier {
    private static final int COPIES = 2;
    private static final int MOST_PEERS_TRIED = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    /** So that a peer that is frozen holds little memory here, and delays no copy to another. */
    private static final long MAX_UNANSWERED_BYTES = 4L << 20;

    private final String self;
    private final Rpc peers;
    private final Supplier<List<Member>> members;
    private final Map<String, AtomicLong> unansweredBytes = new ConcurrentHashMap<>();

    RefusalCopier(String self, Rpc peers, Supplier<List<Member>> members) {
        this.self = self;
        this.peers = peers;
        this.members = members;
    }

    /** Completes normally, once one peer has the batch or none will. */
    CompletableFuture<Void> copy(RefusalBatch batch) {
        Queue<Member> untried = nextMembers();
        CompletableFuture<Void> first = new CompletableFuture<>();
        CompletableFuture<?>[] copies = new CompletableFuture<?>[COPIES];
        Arrays.setAll(copies, copy -> sendToNext(batch, untried, first));
        CompletableFuture.allOf(copies).thenRun(() -> first.complete(null));
        return first;
    }

    /** Completes normally, once every member that answers has the batch, this one included. */
    CompletableFuture<Void> copyToAll(RefusalBatch batch) {
        return CompletableFuture.allOf(members.get().stream()
                .map(member -> peers.call(member.peerAddress(), IngestProtocol.COPY_REFUSALS, TIMEOUT, batch.message())
                        .exceptionally(failure -> Bytes.EMPTY))
                .toArray(CompletableFuture<?>[]::new));
    }

    private Queue<Member> nextMembers() {
        List<Member> all = members.get();
        int own = all.stream().map(Member::name).toList().indexOf(self);
        return IntStream.rangeClosed(1, all.size())
                .mapToObj(step -> all.get((own + step) % all.size()))
                .filter(member -> !member.name().equals(self))
                .limit(MOST_PEERS_TRIED)
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    }

    private CompletableFuture<Void> sendToNext(
            RefusalBatch batch, Queue<Member> untried, CompletableFuture<Void> taken) {
        Member peer = untried.poll();
        if (peer == null) {
            return CompletableFuture.completedFuture(null);
        }
        AtomicLong unanswered = unansweredBytes.computeIfAbsent(peer.name(), name -> new AtomicLong());
        if (unanswered.get() > MAX_UNANSWERED_BYTES) {
            return sendToNext(batch, untried, taken);
        }
        int bytes = batch.message().length();
        unanswered.addAndGet(bytes);
        return peers.call(peer.peerAddress(), IngestProtocol.COPY_REFUSALS, TIMEOUT, batch.message())
                .whenComplete((reply, failure) -> unanswered.addAndGet(-bytes))
                .thenRun(() -> taken.complete(null))
                .exceptionallyCompose(failure -> sendToNext(batch, untried, taken));
    }
}
