package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/**
 * Confirms a leader for a read: one round of questions for the followers' terms, which touches no disk. Ratis's own skips the round for a commit index that
 * it has confirmed before, so a leader that is cut off goes on answering.
 */
final class QuorumCheck {
    private static final long FIRST_ALONE_MS = 2;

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

    /**
     * With the leader, one follower is a majority. So the one that was quicker last time is asked first, and the others once it
     * is late. That takes a timer, which only an event loop has without waking a thread.
     */
    private void ask() {
        List<Appender> others = new ArrayList<>(engine.appenders());
        Appender first = engine.quickestToConfirm();
        ScheduledExecutorService loop = Network.connectingLoop();
        if (loop == null || first == null || !others.remove(first)) {
            failAfter(others.stream().map(this::ask));
            return;
        }
        CompletableFuture<Void> late = new CompletableFuture<>();
        Future<?> timer = loop.schedule(() -> late.complete(null), FIRST_ALONE_MS, TimeUnit.MILLISECONDS);
        CompletableFuture<Void> answer = ask(first);
        answer.runAfterEither(late, () -> {
            timer.cancel(false);
            if (!majority.isDone()) {
                failAfter(Stream.concat(Stream.of(answer), others.stream().map(this::ask)));
            }
        });
    }

    private CompletableFuture<Void> ask(Appender appender) {
        return appender.isFollowedIn(term).thenAccept(followed -> {
            if (followed && !majority.isDone()) {
                engine.setQuickestToConfirm(appender);
                count(appender.getFollowerId());
            }
        });
    }

    private void failAfter(Stream<CompletableFuture<Void>> answers) {
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).whenComplete((done, failure) -> {
            if (!majority.isDone()) {
                majority.completeExceptionally(notLeader());
            }
        });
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
        int count = 0;
        for (RaftPeer member : members) {
            count += agreed.contains(member.getId()) ? 1 : 0;
        }
        return 2 * count > members.size();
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
