package dev.switchyard.raft.host;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.internals.RatisInternals;
import dev.switchyard.raft.message.AppendReply;
import dev.switchyard.raft.message.AppendRequest;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;

/**
 * Keeps one follower's log equal to its leader's. Unlike Ratis's own appenders it has no thread: whoever appends, or
 * receives a reply, sends what is next. Its {@link Pipeline} says how many requests with entries may be out.
 * The host's tick sends heartbeats, so those for one node leave together.
 */
final class Appender extends LogAppenderBase {
    private static final int REQUEST_BYTES = Replica.GATHERED_BYTES;
    private static final long QUIET_NS = TimeUnit.MILLISECONDS.toNanos(RatisSettings.TICK_MS * 4L / 5);

    private final Engine engine;
    private final HostContext host;
    private final FollowerInfo follower;
    private final ReplicaId followerId;
    private final AtomicReference<Timestamp> ratisAnswerTime;

    private final long term;
    private final Committer committer;
    private final Pipeline pipeline = new Pipeline();
    private volatile boolean running;

    /** Whether it is unknown where the follower's log matches ours, so that entries would likely be wasted. */
    private boolean probing;

    private int openHeartbeats;
    private long lastSentNs;
    private volatile long lastAnsweredNs = System.nanoTime();
    private volatile boolean onceQuick;
    private volatile int lateTicks;
    private volatile boolean diskLow;

    Appender(Engine engine, RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        super(division, leader, follower);
        this.engine = engine;
        this.follower = follower;
        ratisAnswerTime = RatisInternals.answerTime(follower);
        host = engine.replica().host();
        followerId = ReplicaId.of(follower.getId());
        term = division.getInfo().getCurrentTerm();
        committer = new Committer(engine, leader, follower);
    }

    @Override
    public void start() {
        running = true;
        // Ratis waits for this before it admits a newcomer. Here a follower gets a snapshot only if it needs one.
        follower.setAttemptedToInstallSnapshot();
        reassureRatis();
        engine.appenders().add(this);
        notifyLogAppender();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        running = false;
        engine.appenders().remove(this);
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public boolean isRunning() {
        return running && getRaftLog().isOpened();
    }

    ReplicaId followerId() {
        return followerId;
    }

    boolean isAnswering() {
        return unansweredMs() < RatisSettings.QUORUM_SILENCE_MS;
    }

    /** A leader cannot tell a stall from a cut. It need not hurry, since the others elect without it. */
    boolean isGivenUp() {
        return unansweredMs() >= LeaderSilence.MOST_MS;
    }

    /**
     * Dates an answer ahead, to when the follower would be {@linkplain #isGivenUp given up}. Renewing it with each tick would not
     * do: after a pause, Ratis may look before the ticker has run.
     */
    private void reassureRatis() {
        ratisAnswerTime.set(Timestamp.currentTime().addTimeMs(LeaderSilence.MOST_MS));
    }

    long unansweredMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastAnsweredNs);
    }

    /** Whether a new entry could be committed only with a follower whose disk is low. */
    static boolean lackRoom(Engine leader) {
        boolean anyLow = false;
        for (Appender each : leader.appenders()) {
            anyLow |= each.diskLow;
        }
        if (!anyLow) {
            return false;
        }
        List<ReplicaId> members = leader.members();
        long roomy = leader.appenders().stream()
                .filter(each -> !each.diskLow && each.isAnswering() && members.contains(each.followerId))
                .count();
        return 2 * (1 + roomy) <= members.size();
    }

    boolean wasOnceQuick() {
        return onceQuick;
    }

    /** Whether no answer has come in good time for a while. */
    boolean isLate() {
        return lateTicks >= OwnLink.SLOW_TICKS;
    }

    /** Asks now. A follower without a higher term has promised no later leader anything. */
    CompletableFuture<Boolean> isFollowedIn(long leaderTerm) {
        if (!isRunning() || term != leaderTerm) {
            return CompletableFuture.completedFuture(false);
        }
        Encoder question = new Encoder(48).putSigned(engine.replica().group().value());
        question.putString(followerId.node()).putVarint(followerId.since());
        question.putString(engine.replica().id().toString());
        return engine.replica()
                .fence()
                .call(engine, followerId, Peers.TERM, Peers.PROMPT, question.bytes())
                .handle((reply, failure) -> failure == null && new Decoder(reply).getVarint() <= term);
    }

    synchronized void tick() {
        if (!isRunning()) {
            return;
        }
        lateTicks = Math.min(lateTicks, OwnLink.SLOW_TICKS) + 1;
        // An answer to entries waits for a sync, so only a heartbeat can tell a slow link from a slow disk.
        if (System.nanoTime() - lastSentNs > QUIET_NS || lateTicks > 2) {
            triggerHeartbeat();
        }
        // Makes the leader review a newcomer. By itself it gives up on a dead one only when the group is idle.
        // And if the machine's loop is stuck, entries still commit, so that the replica is seen to be behind.
        if (getLeaderState().isFollowerBootstrapping(follower) || mayCommitMore()) {
            committer.leaveToRatis();
        }
    }

    @Override
    public synchronized void triggerHeartbeat() {
        if (!isRunning() || openHeartbeats > Peers.PROMPT.toMillis() / RatisSettings.TICK_MS) {
            return;
        }
        heartbeat();
    }

    private void heartbeat() {
        if (pipeline.isEmpty() && !isInLog(follower.getNextIndex())) {
            // The follower holds our snapshot only if it has the entry that the snapshot ends with.
            follower.setNextIndex(engine.snapshots().last().index() + 1);
            probing = true;
        }
        openHeartbeats++;
        send(follower.getNextIndex(), List.of());
    }

    @Override
    public synchronized void notifyLogAppender() {
        long next = pipeline.nextToSend(follower.getNextIndex());
        if (probing || next < 0 || !isRunning() || next > lastToSend() || !isInLog(next)) {
            return;
        }
        pipeline.begin();
        if (engine.log().isCached(next)) {
            sendEntries(next);
        } else {
            host.workers().execute(() -> host.bulk().catchUp(followerId.node(), () -> sendEntries(next)));
        }
    }

    /** A member that is joining or leaving gets only what another follower holds. */
    private long lastToSend() {
        long last = getRaftLog().getNextIndex() - 1;
        if (!followerId.equals(engine.trailing())) {
            return last;
        }
        return engine.appenders().stream()
                .filter(other -> !other.followerId.equals(followerId))
                .mapToLong(other -> other.follower.getMatchIndex())
                .reduce(getRaftLog().getLastCommittedIndex(), Math::max);
    }

    /** Not on this thread, or two appenders could wait for each other's locks. */
    private void wakeTrailing() {
        ReplicaId trailing = engine.trailing();
        if (trailing != null && !trailing.equals(followerId)) {
            host.workers().execute(() -> engine.appenders().forEach(Appender::notifyLogAppender));
        }
    }

    private boolean isInLog(long next) {
        long start = getRaftLog().getStartIndex();
        boolean held =
                (start >= 0 && next >= start) || engine.stored().archive().find(next) != null;
        return next > engine.snapshots().last().index() || (held && (next == 0 || engine.positionOf(next - 1) != null));
    }

    private CompletableFuture<?> sendEntries(long next) {
        try {
            // Ratis appends a change of members a moment before it takes effect, and so before it is known who trails.
            long inEffect = engine.division().getRaftConf().getLogEntryIndex();
            long last = lastToSend();
            List<LogEntryProto> entries = next > last ? List.of() : engine.entries(next, last, REQUEST_BYTES);
            if (entries.isEmpty() || holdsChangeAfter(inEffect, entries)) {
                onFailure(true);
                return CompletableFuture.completedFuture(null);
            }
            return send(next, entries);
        } catch (IOException | RuntimeException trimmedOrClosed) {
            onFailure(true);
            return CompletableFuture.completedFuture(null);
        }
    }

    private static boolean holdsChangeAfter(long index, List<LogEntryProto> entries) {
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() > index && entry.getConfigurationEntry().getOldPeersCount() > 0) {
                return true;
            }
        }
        return false;
    }

    private synchronized CompletableFuture<?> send(long next, List<LogEntryProto> entries) {
        Position previous = engine.positionOf(next - 1);
        // Ratis takes a missing predecessor to be entry 0, and would commit one entry more than it has compared.
        long commit =
                Math.min(getRaftLog().getLastCommittedIndex(), previous == null ? entries.size() - 1 : Long.MAX_VALUE);
        boolean hasEntries = !entries.isEmpty();
        // Checked after the log was read: a deposed leader's log may already hold its successor's entries.
        if (!running || (previous == null && next > 0)) {
            onFailure(hasEntries);
            return CompletableFuture.completedFuture(null);
        }
        RatisReplica self = engine.replica();
        boolean newcomer = getLeaderState().isFollowerBootstrapping(follower);
        var request = new AppendRequest(
                self.group(),
                self.id(),
                followerId,
                term,
                commit,
                previous,
                newcomer,
                engine.hasLaggards(),
                lackRoom(engine),
                entries);
        long sentNs = System.nanoTime();
        lastSentNs = sentNs;
        // Catching up from the disk stays within the limits on bulk copies.
        if (hasEntries && engine.log().isCached(next)) {
            pipeline.allowFrom(next + entries.size());
        }
        return self.fence()
                .call(engine, followerId, Peers.APPEND, hasEntries ? Peers.PATIENT : Peers.PROMPT, request.encode())
                .thenApply(AppendReply::decode)
                .whenComplete((reply, failure) -> {
                    if (failure == null) {
                        noteRoundTrip(System.nanoTime() - sentNs);
                        onReply(next, entries.size(), reply);
                    } else {
                        onFailure(hasEntries);
                    }
                });
    }

    private synchronized void noteRoundTrip(long ns) {
        pipeline.noteRoundTrip(ns);
        if (ns < OwnLink.QUICK_NS) {
            onceQuick = true;
        }
        if (ns < OwnLink.SLOW_NS) {
            lateTicks = 0;
            host.link().noteTimelyAnswer();
        }
    }

    private synchronized void onFailure(boolean hadEntries) {
        settle(hadEntries, false);
        probing = true;
    }

    private void settle(boolean hadEntries, boolean succeeded) {
        if (hadEntries) {
            pipeline.end(succeeded);
        } else {
            openHeartbeats--;
        }
    }

    private synchronized void onReply(long first, int count, AppendReply reply) {
        settle(count > 0, reply.result() == AppendResult.SUCCESS);
        diskLow = reply.diskLow();
        if (!isRunning()) {
            return;
        }
        if (reply.result() == AppendResult.NOT_LEADER) {
            // On another thread, since it takes Ratis's lock, whose holders call into this class.
            host.workers().execute(() -> onFollowerTerm(reply.term()));
            return;
        }
        reassureRatis();
        lastAnsweredNs = System.nanoTime();
        boolean addsEntries =
                count > 0 && reply.result() == AppendResult.SUCCESS && first + count > follower.getNextIndex();
        if (!addsEntries && (first != follower.getNextIndex() || (count == 0 && !pipeline.isEmpty()))) {
            return; // Other entries have overtaken it, or were to go before it.
        }
        if (reply.result() == AppendResult.SUCCESS) {
            onMatch(first, count, reply.commit());
        } else {
            onMismatch(first, reply);
        }
    }

    private void onMatch(long first, int count, long followerCommit) {
        probing = false;
        follower.setNextIndex(first + count);
        // A heartbeat shows that the logs match, but not how much the follower has synced.
        if (follower.updateMatchIndex(count > 0 ? first + count - 1 : Math.min(first - 1, followerCommit))) {
            tellOfMatch();
        }
        notifyLogAppender();
        wakeTrailing();
    }

    /** The leader has synced more of its own log. */
    void onOwnSync() {
        if (running && mayCommitMore()) {
            tellOfMatch();
        }
    }

    /** It takes two copies, of which the leader's need not be one. */
    private boolean mayCommitMore() {
        long committed = getRaftLog().getLastCommittedIndex();
        int copies = getRaftLog().getFlushIndex() > committed ? 1 : 0;
        for (Appender appender : engine.appenders()) {
            copies += appender.follower.getMatchIndex() > committed ? 1 : 0;
        }
        return copies >= 2 && follower.getMatchIndex() > committed;
    }

    /** It wakes no thread unless the match index is news. */
    private void tellOfMatch() {
        if (getLeaderState().isFollowerBootstrapping(follower) || engine.isHandingOver()) {
            committer.leaveToRatis();
        } else if (mayCommitMore()) {
            committer.commitSoon();
        }
    }

    private void onMismatch(long first, AppendReply reply) {
        long next = Math.min(
                Math.max(reply.nextIndex(), reply.commit() + 1), getRaftLog().getNextIndex());
        if (next <= follower.getMatchIndex()) {
            // It has lost entries that it once held. This is Ratis's only way to lower a match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        follower.setNextIndex(next);
        probing = true;
        Manifest snapshot = engine.snapshots().latest();
        if (!isInLog(next) && snapshot != null) {
            boolean damaged = engine.snapshots().damagedFile() != null;
            if (damaged && engine.loading().restored() != Restorer.Outcome.MAKING_DO) {
                return; // A peer may yet give it a sound one.
            }
            var offer = new Peers.SnapshotOffer(engine.replica().group(), followerId, host.node(), snapshot, damaged);
            host.peers().call(followerId.node(), Peers.OFFER_SNAPSHOT, Peers.PROMPT, Json.encode(offer));
        } else if (next != first) {
            triggerHeartbeat();
        }
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("this appender has no thread");
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }
}
