package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.gate.VoteOut;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.store.ExclusionFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the questions and stores the steps of a replica's {@link VoteOut}. A healthy group asks none: the leader begins when a
 * follower falls silent, and its questions make the other follower ask too.
 */
final class RollCall {
    private static final Logger LOG = LoggerFactory.getLogger(RollCall.class);

    /** With a second before it and a few rounds after, a silent member is out within 15 s. */
    static final int TICKS_TO_BE_MISSED = 8_000 / RatisSettings.TICK_MS;

    private static final int TICKS_BETWEEN_ROUNDS = 1_000 / RatisSettings.TICK_MS;
    private static final int TICKS_TO_JOIN_IN = 4 * TICKS_BETWEEN_ROUNDS;

    private static final String FORKED = "a machine that `declare-current` did without has begun a second history,"
            + " and only %1$s has what was accepted in the first. Stop this node and %2$s, and set the data of both aside."
            + " Then start them empty, and send again all that they have accepted";

    private final RatisReplica replica;
    private final VoteOut voteOut;
    private final ExclusionFile file;

    /** Each peer is asked by itself, so that a frozen one does not hold up the rounds with the other. */
    private final Set<ReplicaId> asked = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean storing = new AtomicBoolean();
    private final AtomicInteger ticksLeftToJoinIn = new AtomicInteger();
    private volatile boolean calling;
    private volatile boolean storeFails;
    private volatile boolean loaded;
    private volatile boolean canDecline;
    private long ticks;

    RollCall(RatisReplica replica, VoteOut voteOut) {
        this.replica = replica;
        this.voteOut = voteOut;
        file = new ExclusionFile(replica.folder(), replica.id());
    }

    /** Only once, since memory then knows better than a file that may be damaged. */
    void load() throws IOException {
        if (!loaded) {
            replica.promises().noteExclusion(file.read());
            loaded = true;
        }
    }

    void tick(Engine engine) {
        Exclusion exclusion = voteOut.exclusion();
        calling = exclusion.binds() || lacksAMember(engine);
        if (calling) {
            // A successor takes over a second to miss the member, and a pause in the asking would begin the count
            // again.
            ticksLeftToJoinIn.set(TICKS_TO_JOIN_IN);
        }
        boolean joinsIn = ticksLeftToJoinIn.updateAndGet(left -> Math.max(0, left - 1)) > 0;
        boolean asking = replica.gate().isOpen() && (calling || joinsIn);
        boolean unready = !exclusion.binds() && !canDecline;
        if (asking && unready) {
            storeAfter(this::prepareToDecline);
        }
        noteFork(exclusion);
        // Its partner would pledge, and could not take that back until this disk had room for the answer.
        voteOut.attendance()
                .tick(asking
                        && !unready
                        && !replica.host().headroom().isFull()
                        && !replica.writes().isHung());
        boolean underWay = exclusion.binds()
                ? exclusion.stage() != Exclusion.Stage.AGREED
                : asking && engine.report().missed().size() == 1;
        if (asking && (ticks++ % TICKS_BETWEEN_ROUNDS == 0 || underWay)) {
            askAll(engine);
        }
        storeWhatIsDue();
    }

    private void noteFork(Exclusion exclusion) {
        ReplicaId out = exclusion.out();
        ReplicaId partner = exclusion.partner();
        if (voteOut.isForked() && out != null && partner != null) {
            replica.troubles().begin(Troubles.Task.FORK, FORKED.formatted(out.node(), partner.node()));
        } else {
            replica.troubles().end(Troubles.Task.FORK);
        }
    }

    private void prepareToDecline() throws IOException {
        Exclusion exclusion = voteOut.exclusion();
        if (!exclusion.binds() && voteOut.due() == null) {
            replica.writes().during(() -> file.prepareToDecline(exclusion));
            canDecline = true;
        }
    }

    /** It does not wait for an election, nor share the patience of a cold start. */
    private static boolean lacksAMember(Engine engine) {
        if (!engine.division().getInfo().isLeader()) {
            return engine.isMember() && !engine.inbound().hearsLeader();
        }
        return engine.appenders().stream()
                .anyMatch(each -> each.isLate() && engine.members().contains(each.followerId()));
    }

    boolean isCalling() {
        return calling;
    }

    void hear(Peers.Question question) {
        if (question.callsTheRoll()) {
            ticksLeftToJoinIn.set(TICKS_TO_JOIN_IN);
        }
        boolean lacksRoom = storeFails || replica.waitsForRoom();
        if (lacksRoom && voteOut.shuns(question.asker()) && voteOut.exclusion().stands()) {
            storeAfter(voteOut::withdraw);
        } else if (lacksRoom && canDecline && question.callsTheRoll()) {
            storeAfter(voteOut::decline);
        }
    }

    /** Null unless its log is closed for lack of room. */
    @Nullable
    Report withdrawal() {
        return loaded && replica.waitsForRoom() ? replica.promises().withdrawal() : null;
    }

    /** The node that is out, once a reboot of either other one can do without it. */
    @Nullable
    String votedOut() {
        Exclusion exclusion = voteOut.exclusion();
        return exclusion.out() == null || exclusion.stage().compareTo(Exclusion.Stage.AGREED) < 0
                ? null
                : exclusion.out().node();
    }

    /** Whether it shuns a member, but could not yet let its partner through the gate. So it is not safe to restart that. */
    boolean isUnsettled() {
        Exclusion exclusion = voteOut.exclusion();
        return exclusion.binds() && !exclusion.vouches();
    }

    /** See {@code ReplicaStatus}. */
    List<String> waitingFor() {
        ReplicaId partner = voteOut.awaitedPartner();
        return partner == null || !replica.gate().isOpen() ? replica.gate().waitingFor() : List.of(partner.node());
    }

    private void askAll(Engine engine) {
        for (ReplicaId peer : engine.members()) {
            if (!peer.equals(replica.id()) && asked.add(peer)) {
                replica.host()
                        .peers()
                        .ask(replica.fence().question(), peer.node())
                        .thenApply(
                                answer -> answer.withdrawal() == null ? answer.reports() : List.of(answer.withdrawal()))
                        .exceptionally(silent -> List.of())
                        .thenAccept(reports -> {
                            if (replica.runs(engine)) {
                                replica.promises().weighExclusion(reports, engine.report(), replica.gate());
                                storeWhatIsDue();
                            }
                        })
                        .whenComplete((done, failure) -> asked.remove(peer));
            }
        }
    }

    private void storeWhatIsDue() {
        if (voteOut.due() != null) {
            storeAfter(() -> {});
        }
    }

    private void storeAfter(Disk.Step decision) {
        if (storing.compareAndSet(false, true)) {
            replica.host()
                    .runInBackground(() -> replica.unlessClosed(() -> {
                        decision.run();
                        store();
                    }))
                    .whenComplete((done, failure) -> storing.set(false));
        }
    }

    private void store() {
        Exclusion before = voteOut.exclusion();
        Exclusion due = voteOut.due();
        if (due == null) {
            return;
        }
        try {
            replica.writes().during(() -> file.write(due));
            storeFails = false;
            replica.troubles().end(Troubles.Task.VOTE_OUT);
        } catch (IOException e) {
            storeFails = true;
            replica.troubles().begin(Troubles.Task.VOTE_OUT, e);
            return;
        }
        canDecline = false;
        replica.promises().noteExclusion(due);
        if (due.stage() == Exclusion.Stage.AGREED) {
            LOG.warn("{} is voted out of {} until it answers again", due.out(), replica.group());
        } else if (before.binds() && !due.binds()) {
            LOG.info("{} is no longer voted out of {}", before.out(), replica.group());
        }
    }
}
