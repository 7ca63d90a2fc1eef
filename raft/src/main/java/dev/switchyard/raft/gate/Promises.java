package dev.switchyard.raft.gate;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest term and the last entry that a replica has answered for, noted before each vote and acknowledgement in
 * memory that outlives the process. A restart that finds that entry on its disk has forgotten nothing, and need not wait at
 * the {@link Gate} for a peer that is down.
 *
 * <p>That holds only if the replica has not run elsewhere since. So each start without such proof draws a new
 * <i>incarnation</i>, which all its peers hear before its gate opens, and a proof counts once any peer knows no later one.
 * Incarnations grow, so that a dead process's last question cannot undo a later one. The clock only saves a round.
 *
 * <p>The earlier process may still run, with an open gate. So votes and entries carry incarnations too, and peers refuse all
 * but the latest; see {@link Incarnations}. An incarnation changes only behind a closed gate.
 */
public final class Promises {
    /** The low bits of an incarnation, which keep apart two that are drawn at one time. */
    private static final int RANDOM_BITS = 20;

    private enum Stage {
        /** It has a record from an earlier run, which no peer has borne out yet. */
        CLAIMING,
        /** A peer has, but the disk lacks the term that the record has. */
        PROVEN,
        /** It cannot tell what it has promised, and so keeps no record. */
        SUSPECT,
        RECORDING
    }

    /** What a replica's files say while its log is closed. */
    private record Stored(long term, Position last, List<ReplicaId> members) {}

    private final ReplicaId self;
    private final BootRecord record;
    private final LongSupplier clockMs;
    private final RandomGenerator random;
    private final VoteOut voteOut;
    private final Incarnations peers = new Incarnations();
    private Stage stage = Stage.SUSPECT;
    private volatile long incarnation;
    private long term;
    private long exclusionDigest = Exclusion.NONE.digest();
    private Position last = Position.START;
    private List<ReplicaId> membersAtClose = List.of();
    private @Nullable Stored stored;

    public Promises(
            ReplicaId self, BootRecord record, LongSupplier clockMs, RandomGenerator random, Attendance attendance) {
        this.self = self;
        this.record = record;
        this.clockMs = clockMs;
        this.random = random;
        voteOut = new VoteOut(self, attendance);
        drawAfter(0);
        Decoder in = record.read();
        if (in != null && in.getString().equals(self.toString())) {
            stage = Stage.CLAIMING;
            incarnation = in.getFixed();
            term = in.getVarint();
            last = new Position(in.getVarint(), in.getSigned());
            peers.decode(in);
            exclusionDigest = in.hasMore() ? in.getFixed() : exclusionDigest; // 0.4 noted none.
        }
    }

    /**
     * Call it each time that the log is opened, before any peer is asked or answered.
     *
     * @param lastOnDisk the log's last entry, which must be durable
     * @return false if the disk has lost something, so that the replica belongs behind a closed gate
     */
    public synchronized boolean checkDisk(Predicate<Position> held, Position lastOnDisk) {
        boolean whole = held.test(last);
        if (!whole) {
            forget();
        }
        noteLog(lastOnDisk);
        return whole;
    }

    /** Takes the exclusion that is on the disk: before {@link #checkDisk}, and after each step is stored. */
    public synchronized void noteExclusion(Exclusion onDisk) {
        if (stage == Stage.CLAIMING && onDisk.digest() != exclusionDigest) {
            forget();
        }
        voteOut.noteStored(onDisk);
        exclusionDigest = onDisk.digest();
        save();
    }

    /** Under the lock, so that no peer learns of a step before the record has it. */
    public synchronized Report.Stance stance(Gate gate, List<ReplicaId> members) {
        return voteOut.stance(gate, members);
    }

    /** Once a run has ended, and so answers for nothing more. The members are those of the configuration at that index. */
    public synchronized void noteClosed(List<ReplicaId> members, long configurationIndex) {
        membersAtClose = configurationIndex <= last.index() ? members : List.of();
    }

    /** For a log that cannot be opened. Files that are known to lack an entry must first go through {@link #checkDisk}. */
    public synchronized void noteStored(long storedTerm, Position lastOnDisk, List<ReplicaId> members) {
        if (lastOnDisk.compareTo(last) >= 0 && !members.isEmpty()) {
            stored = new Stored(Math.max(storedTerm, lastOnDisk.term()), lastOnDisk, members);
        }
    }

    /**
     * While its log is closed, the record tells a peer's gate all that this replica has promised. One that has not caught up
     * since its start tells what its files say, as it would with an open log. Null if it can do neither.
     */
    public synchronized @Nullable Report reportWhileClosed(@Nullable Position committed) {
        if (stage != Stage.RECORDING) {
            return stored == null ? null : reportOf(stored.term, stored.last, stored.members, committed);
        }
        return membersAtClose.isEmpty() ? null : reportOf(Math.max(term, last.term()), last, membersAtClose, committed);
    }

    /**
     * What any replica can say while its log is closed: that it stands by no exclusion. Null if it does. Only
     * {@link #weighExclusion} may take this, since a gate would read it as an empty log.
     */
    public synchronized @Nullable Report withdrawal() {
        return voteOut.exclusion().stands() ? null : reportOf(0, Position.START, List.of(), null);
    }

    private Report reportOf(long ofTerm, Position ofLast, List<ReplicaId> members, @Nullable Position committed) {
        var stance = new Report.Stance(voteOut.exclusion(), false, List.of());
        return new Report(
                self,
                ofTerm,
                ofLast,
                members,
                -1,
                Report.APPLIED_WHILE_CLOSED,
                true,
                false,
                0,
                false,
                incarnation(),
                peers.all(),
                committed,
                false,
                stance);
    }

    /** For a run after another in one process, whose gate stays open though the disk may have lost its term and vote. */
    public synchronized void keepTerm(Gate gate) {
        gate.refuseVotesThrough(term);
    }

    /** For a group that is younger than the record's memory. False if the replica may have promised it anything. */
    public synchronized boolean beginAsNewcomer() {
        if (record.isNew()) {
            stage = Stage.RECORDING;
            save();
        }
        return stage != Stage.SUSPECT && term == 0 && last.equals(Position.START);
    }

    /** Whether it has a record, and so knows each incarnation that it has been told. */
    public synchronized boolean remembers() {
        return stage != Stage.SUSPECT;
    }

    /** For a disk that may lack something. */
    public synchronized void forget() {
        stage = Stage.SUSPECT;
        drawAfter(incarnation);
        record.clear();
    }

    private void drawAfter(long earlier) {
        long time = Math.max(clockMs.getAsLong(), (earlier >> RANDOM_BITS) + 1);
        incarnation = time << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS);
    }

    /** Takes the peers' answers to one round of questions, and opens the gate if they or the record allow it. */
    public synchronized void weigh(List<Report> reports, Report own, Gate gate) {
        reports.forEach(this::learnFrom);
        List<Report> members = reports.stream()
                .filter(report -> report.replica() != null && own.members().contains(report.replica()))
                // A successor may have passed the gate without its knowledge.
                .filter(report -> !voteOut.shuns(report.replica()))
                .toList();
        long voters = own.members().stream().filter(id -> !voteOut.shuns(id)).count();
        long latest = reports.stream().mapToLong(this::knownTo).max().orElse(0);
        boolean proven = stage == Stage.CLAIMING && members.stream().anyMatch(this::vouches);
        boolean unproven = stage == Stage.CLAIMING && !proven && members.size() >= voters - 1;
        if (!gate.isOpen() && (latest > incarnation || unproven)) {
            incarnation = Math.max(incarnation, latest);
            forget();
            return; // The round must not count, since the peers have yet to hear of the new incarnation.
        }
        if (proven) {
            stage = Stage.PROVEN;
            gate.openOnProof(term);
        }
        List<Report> counted = reports.stream().filter(this::counts).toList();
        boolean mayOpen = weighExclusion(reports, own, gate);
        gate.weigh(
                Stream.concat(reports.stream(), Stream.of(own)).toList(),
                // A proven disk needs no floor, and one from a closed log might be out of everybody's reach.
                peer -> counted.contains(peer) && !(stage == Stage.PROVEN && peer.fromClosedLog()),
                voteOut.excused(counted),
                mayOpen);
    }

    /**
     * The part of {@link #weigh} that votes members out and in. Past the gate, one peer's answer is enough for it.
     *
     * @return whether a closed gate may open
     */
    public synchronized boolean weighExclusion(List<Report> reports, Report own, Gate gate) {
        reports.forEach(this::learnFrom);
        reports.stream().filter(peer -> isLatest(peer) && !peer.fromHungDisk()).forEach(voteOut::hear);
        long latest = reports.stream().mapToLong(this::knownTo).max().orElse(0);
        if (gate.isOpen() && latest > incarnation) {
            // Its reports now show that it is replaced. Otherwise it would vouch for ever, to a partner that forgets.
            peers.note(self, latest);
        }
        List<Report> counted = reports.stream().filter(this::counts).toList();
        boolean allLatest = stage != Stage.CLAIMING && counted.stream().allMatch(peer -> peer.incarnation() != null);
        return voteOut.weigh(counted, own, last, gate, allLatest);
    }

    private long knownTo(Report peer) {
        return peer.incarnations().getOrDefault(self.toString(), 0L);
    }

    /** Whether that peer is not itself replaced, and refuses all the earlier processes of this replica. */
    private boolean counts(Report peer) {
        return isLatest(peer) && knownTo(peer) == incarnation;
    }

    /** In a new group, a peer may not have heard of this replica yet. It would have, had that passed the gate elsewhere. */
    private boolean vouches(Report peer) {
        return counts(peer) || (isLatest(peer) && peer.remembers() && knownTo(peer) == 0);
    }

    private boolean isLatest(Report peer) {
        ReplicaId id = peer.replica();
        Long its = peer.incarnation();
        return id != null && (its == null || peers.admits(id, its));
    }

    /** Also what it knows of the others, which this replica may have missed, or lost with a disk. */
    public synchronized void learnFrom(Report peer) {
        if (peer.replica() != null && peer.incarnation() != null) {
            peers.note(peer.replica(), peer.incarnation());
        }
        learn(peer.incarnations());
    }

    /** Takes what a peer, or this replica's disk, knows of incarnations. */
    public synchronized void learn(Map<String, Long> incarnations) {
        incarnations.forEach((peer, known) -> {
            if (!peer.equals(self.toString())) {
                peers.note(ReplicaId.parse(peer), known);
            }
        });
        save();
    }

    /** Call it now and then. Once the disk has all that the gate guards, the record takes the gate's place. */
    public synchronized void review(Gate gate, long currentTerm) {
        // A peer that loses its disk next will learn from this one which terms are used.
        if (currentTerm >= gate.floorTerm()) {
            gate.noteOwnLog(last);
        }
        if (gate.isCaughtUp() && stage != Stage.RECORDING) {
            stage = Stage.RECORDING;
            term = Math.max(term, currentTerm);
            save();
        }
    }

    /** Before a vote, or an answer to a leader. */
    public synchronized void noteTerm(long answered) {
        if (answered > term) {
            term = answered;
            save();
        }
    }

    /** After each sync, before anyone learns of it. And before a leader's cut reaches the disk, so this can go back. */
    public synchronized void noteLog(Position lastDurable) {
        last = lastDurable;
        membersAtClose = List.of();
        stored = null;
        save();
    }

    /** Before the answer to a peer's question. */
    public synchronized void notePeer(ReplicaId peer, long itsIncarnation) {
        peers.note(peer, itsIncarnation);
        save();
    }

    /** Null while it may be an outdated one, which no peer must learn. */
    public synchronized @Nullable Long incarnation() {
        return stage == Stage.CLAIMING ? null : incarnation;
    }

    /** The incarnation in which it votes, leads and acknowledges. */
    public long actingAs() {
        return incarnation;
    }

    public VoteOut voteOut() {
        return voteOut;
    }

    public Incarnations peers() {
        return peers;
    }

    public synchronized boolean knowsAll(List<ReplicaId> members) {
        if (stage == Stage.RECORDING) {
            peers.dropAllWhoLeft(members);
        }
        return members.stream().allMatch(member -> member.equals(self) || peers.of(member) != 0);
    }

    private void save() {
        if (stage != Stage.SUSPECT) {
            Encoder out = new Encoder()
                    .putString(self.toString())
                    .putFixed(incarnation)
                    .putVarint(term);
            out.putVarint(last.term()).putSigned(last.index());
            peers.encode(out);
            out.putFixed(exclusionDigest);
            record.write(out.bytes());
        }
    }
}
