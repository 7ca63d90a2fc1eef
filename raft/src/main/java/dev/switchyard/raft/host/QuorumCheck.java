package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/**
 * Confirms a leader for a read: one round of questions for the followers' terms, which touches no disk. Ratis's own skips the round for a commit index that
 * it has confirmed before, so a leader that is cut off goes on answering.
 */
final class QuorumCheck {
    private final Engine engine;
    private final long term;
    private final RaftConfiguration configuration;
    private final Set<RaftPeerId> agreed = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> majority = new CompletableFuture<>();

    private QuorumCheck(Engine engine) {
        this.engine = engine;
        term = engine.replica().leadingTerm();
        configuration = engine.division().getRaftConf();
        agreed.add(engine.server().getId());
    }

    /** See {@code Replica#confirmLeading}. */
    static CompletableFuture<Void> run(Engine engine) {
        QuorumCheck check = new QuorumCheck(engine);
        check.ask();
        return check.majority.thenRun(check::requireSameTerm);
    }

    /** See {@code Replica#vouch}. */
    static Bytes vouch(RatisReplica replica) {
        try {
            Voucher voucher = Voucher.of(replica);
            return voucher == null ? Bytes.EMPTY : voucher.encode();
        } catch (RpcException closedOrBehindItsGate) {
            return Bytes.EMPTY;
        }
    }

    /** See {@code Replica#isConfirmedBy}. */
    static boolean isPassedWith(Bytes encoded, RatisReplica replica) {
        if (encoded.isEmpty()) {
            return false;
        }
        try {
            QuorumCheck check = new QuorumCheck(replica.running());
            Voucher voucher = Voucher.decode(encoded);
            if (voucher.upholds(replica, check.term)) {
                check.count(RaftPeerId.valueOf(voucher.follower().toString()));
            }
            check.requireSameTerm();
            return check.majority.isDone();
        } catch (RpcException notLeading) {
            return false;
        }
    }

    private void ask() {
        List<CompletableFuture<Void>> answers = engine.appenders().stream()
                .map(appender -> appender.isFollowedIn(term).thenAccept(followed -> {
                    if (followed) {
                        count(appender.getFollowerId());
                    }
                }))
                .toList();
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> majority.completeExceptionally(notLeader()));
    }

    /** While members change, it takes a majority of the old and of the new. */
    private void count(RaftPeerId follower) {
        agreed.add(follower);
        Collection<RaftPeer> previous = configuration.getPreviousPeers();
        if (isMajorityOf(configuration.getCurrentPeers()) && (previous.isEmpty() || isMajorityOf(previous))) {
            majority.complete(null);
        }
    }

    private boolean isMajorityOf(Collection<RaftPeer> members) {
        return 2
                        * members.stream()
                                .map(RaftPeer::getId)
                                .filter(agreed::contains)
                                .count()
                > members.size();
    }

    /** A replica counts as leading only once it has applied all entries of earlier terms. */
    private void requireSameTerm() {
        if (term == 0 || engine.replica().leadingTerm() != term) {
            throw notLeader();
        }
    }

    private RpcException notLeader() {
        return new RpcException(
                Kind.NOT_LEADER,
                "no majority follows this replica of " + engine.replica().group());
    }
}
