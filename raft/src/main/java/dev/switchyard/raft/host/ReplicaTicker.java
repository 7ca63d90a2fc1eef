package dev.switchyard.raft.host;

import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.gate.Gate;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica's periodic duties. The host's ticker calls it, so it never blocks. */
final class ReplicaTicker {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTicker.class);

    /** A replica is current if it has applied what was committed this many ticks ago. */
    private static final int LAG_TICKS = 5;

    private static final int TICKS_BETWEEN_APPLIES = 3;
    private static final int FIRST_TICKS = 10;

    /** A node that is busy catching up may not get to its leader's calls for this long. */
    private static final int LEADER_PATIENCE_MS = 5_000;

    private static final int QUICK_ROUNDS = 25;
    private static final int TICKS_BETWEEN_SLOW_ROUNDS = 5;
    /** Longer than an election takes, since a leader fills a log without closing it. */
    private static final int TICKS_BETWEEN_REFILLS = 5_000 / RatisSettings.TICK_MS;

    private static final String UNWITNESSED = "only one member has data, and the group may have moved on without it."
            + " If the cluster runs on other nodes, start this one with --join. If two disks were lost, put one back,"
            + " or run `switchyard declare-current` for this node, which can lose accepted events";

    private static final String MOVED_ON = "a machine that `declare-current` did without has begun a second history,"
            + " and the group now lacks entries that only this disk has. Copy this node's data, then wipe it."
            + " Check all usage since that command against its source";

    private final Engine engine;
    private final RatisReplica replica;
    private final Succession succession;
    private final Takeover takeover;
    private final Abdication abdication;
    private final Deque<Long> recentCommits = new ArrayDeque<>();
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile List<String> newestNodes = List.of();
    private volatile List<String> answering = List.of();
    private volatile boolean inStep;

    private volatile boolean holdsLog;
    private @Nullable ReplicaStatus logged;
    private int ticksInDoubt;
    private long ticks;

    ReplicaTicker(Engine engine) {
        this.engine = engine;
        replica = engine.replica();
        succession = new Succession(engine);
        takeover = new Takeover(engine);
        abdication = new Abdication(engine);
    }

    void tick() {
        engine.appenders().forEach(Appender::tick);
        boolean leader = engine.division().getInfo().isLeader();
        abdication.tick(leader);
        if (!leader) {
            engine.inbound().silence().tick();
            standIfLeaderIsSilent();
        }
        succession.tick();
        replica.rollCall().tick(engine);
        replica.fetcher().tick(engine);
        forgetEntries();
        // Groups take turns, so that what falls due in all of them at one log time is spread out.
        if (Math.floorMod(ticks++ + replica.group().value(), TICKS_BETWEEN_APPLIES) == 0) {
            engine.applier().deliver();
        }
        replica.promises().review(replica.gate(), engine.term());
        replica.troubles().noteWhile(replica.gate().isUnwitnessed(), Troubles.Task.REJOIN, UNWITNESSED);
        boolean inTouch = replica.gate().isCaughtUp()
                && engine.isMember()
                && (leader || engine.inbound().hearsLeader());
        inStep = inTouch && keepsUp(leader);
        holdsLog = inTouch
                && !recentCommits.isEmpty()
                && engine.division().getRaftLog().getFlushIndex() >= recentCommits.getFirst();
        if (inStep && isLoaded()) {
            replica.troubles().endCatchingUp();
        }
        logChanges();
        if (leader && !recentCommits.isEmpty()) {
            long committed = recentCommits.getFirst();
            engine.setLaggards(engine.appenders().stream()
                    .anyMatch(appender -> appender.getFollower().getMatchIndex() < committed));
        }
        if (inTouch) {
            ticksInDoubt = 0;
            if (ticks % TICKS_BETWEEN_SLOW_ROUNDS == 0
                    && (replica.isPlacedElsewhere() || !replica.promises().knowsAll(engine.members()))) {
                askPeers();
            }
            return;
        }
        recentCommits.clear();
        if (ticksInDoubt++ < QUICK_ROUNDS || ticksInDoubt % TICKS_BETWEEN_SLOW_ROUNDS == 0) {
            askPeers();
        }
        if (ticksInDoubt % TICKS_BETWEEN_REFILLS == 0
                && !leader
                && !engine.inbound().hearsLeader()
                && replica.refiller().couldHelp(newestNodes)) {
            replica.refiller().begin(engine, answering);
        }
    }

    /** Whether it is behind a leader, or has only just started to look for one. Only the ticker may ask. */
    boolean isCatchingUp() {
        return !inStep && (engine.inbound().silentMs() < LEADER_PATIENCE_MS || ticks < FIRST_TICKS);
    }

    boolean hasMemberBehind() {
        return !inStep || !engine.loading().isDone() || engine.hasLaggards();
    }

    ReplicaStatus status() {
        DivisionInfo info = engine.division().getInfo();
        RaftPeerId leader = info.getLeaderId();
        boolean loaded = isLoaded();
        return new ReplicaStatus(
                replica.group(),
                replica.leadingTerm() != 0,
                leader == null ? null : ReplicaId.of(leader).node(),
                info.getCurrentTerm(),
                info.getLastAppliedIndex(),
                engine.memberNodes(),
                replica.rollCall().waitingFor(),
                inStep && loaded && !replica.rollCall().isUnsettled(),
                holdsLog && !(inStep && loaded),
                replica.gate().isLost(),
                troubles(),
                replica.rollCall().votedOut());
    }

    /** One that makes do with a damaged snapshot is no good copy. */
    private boolean isLoaded() {
        return engine.loading().isDone() && engine.snapshots().damagedFile() == null;
    }

    private List<String> troubles() {
        String damaged = engine.snapshots().damagedFile();
        Stream<String> snapshot = Stream.ofNullable(damaged)
                .map(
                        file -> "waits for a peer's snapshot, since " + file + " is damaged in its own. If no peer has"
                                + " a sound one, stop the node and put back a good copy of that file, or restore a backup into a new cluster");
        return Stream.concat(snapshot, replica.troubles().all().stream()).toList();
    }

    private boolean keepsUp(boolean leader) {
        long commit = leader
                ? engine.division().getRaftLog().getLastCommittedIndex()
                : engine.inbound().leaderCommit();
        if (commit < 0 || (leader && replica.leadingTerm() == 0)) {
            return false;
        }
        recentCommits.addLast(commit);
        if (recentCommits.size() > LAG_TICKS) {
            recentCommits.removeFirst();
        }
        return engine.division().getInfo().getLastAppliedIndex() >= recentCommits.getFirst();
    }

    /** Followers that are more than a second behind are served from the disk. */
    private void forgetEntries() {
        engine.log().forgetApplied(recentCommits.isEmpty() ? Long.MAX_VALUE : recentCommits.getFirst());
    }

    private void standIfLeaderIsSilent() {
        if (!replica.runs(engine) || engine.inbound().hasGivenUpLeader()) {
            return;
        }
        long leftMs = engine.inbound().silence().leftMs();
        if (leftMs == 0) {
            giveUpLeader();
        } else if (leftMs < RatisSettings.TICK_MS) {
            replica.host().timer().schedule(this::standIfLeaderIsSilent, leftMs, TimeUnit.MILLISECONDS);
        }
    }

    void giveUpLeader() {
        takeover.giveUpLeader();
    }

    private void logChanges() {
        ReplicaStatus now = status();
        if (logged != null
                && logged.term() == now.term()
                && Objects.equals(logged.leader(), now.leader())
                && logged.current() == now.current()
                && logged.loading() == now.loading()) {
            return;
        }
        logged = now;
        String state = now.current() ? "current" : now.loading() ? "voting, and loading" : "behind";
        if (now.leader() == null) {
            LOG.info("{} has no leader", now.group());
        } else {
            LOG.info("{} is led by {} in term {}; this replica is {}", now.group(), now.leader(), now.term(), state);
        }
    }

    /** One round of reports: it feeds the gate, and tells a replica without a leader whether it has been removed. */
    void askPeers() {
        if (!asking.compareAndSet(false, true)) {
            return;
        }
        Set<String> nodes = new HashSet<>(ReplicaId.nodesOf(engine.members()));
        nodes.addAll(ReplicaId.nodesOf(replica.identity().members()));
        nodes.addAll(newestNodes);
        nodes.addAll(replica.hints());
        nodes.remove(replica.host().node());
        Gate gate = replica.gate();
        // From before the questions, so that two replicas cannot each find that they go first.
        Report before = engine.report();
        replica.host()
                .peers()
                .reports(replica.fence().question(), nodes)
                .thenAccept(reports -> {
                    weigh(reports, gate);
                    takeover.standIfNobodyLeads(before, reports);
                })
                .whenComplete((done, failure) -> asking.set(false));
    }

    /** A tombstone tells no era, and a replica that has not caught up may have forgotten it. */
    private void leaveUnlessForked(Report proof, List<Report> answers, Report own) {
        if (proof.replica() == null
                || Report.latestEra(answers) >= own.exclusion().era()) {
            replica.removedBy(proof);
        } else if (proof.caughtUp()) {
            replica.troubles().begin(Troubles.Task.LEAVE, MOVED_ON);
        }
    }

    private void weigh(List<Report> answers, Gate gate) {
        if (!replica.runs(engine)) {
            return; // The gate may have closed since, and this one would vouch for the next incarnation.
        }
        // A second history uses the same terms, so its entries would seem to fit this log.
        long era = replica.promises().voteOut().exclusion().era();
        answering = ReplicaId.nodesOf(answers.stream()
                .filter(peer -> !peer.exclusion().stands() || peer.exclusion().era() >= era)
                .map(Report::replica)
                .filter(Objects::nonNull)
                .toList());
        List<Report> reports = new ArrayList<>(answers);
        Report own = engine.report();
        reports.add(own);
        Report.newest(reports).ifPresent(newest -> newestNodes = ReplicaId.nodesOf(newest.members()));
        Report.newest(reports.stream()
                        .filter(report -> report.excludes(replica.id()))
                        .toList())
                .ifPresentOrElse(proof -> leaveUnlessForked(proof, answers, own), () -> {
                    if (replica.refiller().precedesGate(answering, answers)) {
                        replica.refiller().begin(engine, answering);
                        return;
                    }
                    replica.promises().weigh(answers, own, gate);
                    replica.promises().review(gate, own.term());
                });
    }
}
