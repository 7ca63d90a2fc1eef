package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Exclusion.Stage;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How two replicas vote a silent third out, and take it back. While their {@link Exclusion} stands, every majority has both of
 * them, so either can pass the {@link Gate} on the other's report alone.
 *
 * <p>Raft's configuration does not change, and to Raft a shunned member is only cut off. So that member keeps its id and its disk.
 * A replica stops shunning it only once its partner no longer vouches. Each step is on the disk before it takes effect or is
 * reported. {@code journal/vote-out.md} has the reasoning.
 */
public final class VoteOut {
    private static final int MEMBERS = 3;

    private final ReplicaId self;
    private final Attendance attendance;
    private volatile Exclusion exclusion = Exclusion.NONE;
    private volatile @Nullable Exclusion due;

    /** The member that is out has reported a later era, so it has gone on with one of the two that shun it. */
    private volatile boolean superseded;

    private volatile boolean forked;

    /** The partner's first report since both have pledged. A later one could stay out of a follower's reach for ever. */
    private @Nullable Report toHold;

    public VoteOut(ReplicaId self, Attendance attendance) {
        this.self = self;
        this.attendance = attendance;
    }

    public Exclusion exclusion() {
        return exclusion;
    }

    public Attendance attendance() {
        return attendance;
    }

    /** Takes no lock. */
    public boolean shuns(@Nullable ReplicaId peer) {
        return peer != null && peer.equals(exclusion.out());
    }

    /** Whether it must not vote, lead or acknowledge, since the group has gone on without it. Takes no lock. */
    public boolean isSuperseded() {
        return superseded;
    }

    /** Whether its partner is {@linkplain #isSuperseded superseded} too, so that the two may have committed other entries. */
    public boolean isForked() {
        return forked;
    }

    synchronized void hear(Report peer) {
        attendance.hear(Objects.requireNonNull(peer.replica()));
        if (shuns(peer.replica())) {
            superseded = exclusion.stands() && peer.exclusion().era() > exclusion.era();
            forked = forked && superseded;
        } else if (Objects.equals(peer.replica(), exclusion.partner())) {
            forked = forked || (superseded && isShared(peer));
        }
    }

    /** Read it before the log and the term of the same report. */
    public Report.Stance stance(Gate gate, List<ReplicaId> members) {
        return new Report.Stance(exclusion, gate.isCaughtUp(), attendance.missedAmong(others(members)));
    }

    /** The step that waits to be stored, if any. */
    public @Nullable Exclusion due() {
        return due;
    }

    synchronized void noteStored(Exclusion stored) {
        exclusion = stored;
        superseded = superseded && stored.stands();
        forked = forked && superseded;
        toHold = null;
        if (stored.equals(due)) {
            due = null;
        }
    }

    /** The partner, if the member that is out has returned, and only the partner's silence keeps it out. */
    public @Nullable ReplicaId awaitedPartner() {
        Exclusion now = exclusion;
        return isBack(now) && !attendance.answers(Objects.requireNonNull(now.partner())) ? now.partner() : null;
    }

    /** On the operator's word that the partner is gone, and so will never vouch. */
    public synchronized void abandon() {
        if (awaitedPartner() != null && !forked) {
            due = exclusion.abandoned();
        }
    }

    /**
     * For a replica that has no room for any other step, and would otherwise keep the member out. Call it only while no step is
     * being stored.
     */
    public synchronized void withdraw() {
        if (exclusion.stands() && !superseded) {
            due = exclusion.at(Stage.WITHDRAWN);
        }
    }

    /** As {@link #withdraw}, for one that has no room to pledge. It uses up the number that a partner may have pledged under. */
    public synchronized void decline() {
        if (!exclusion.binds()) {
            due = exclusion.declined();
        }
    }

    /**
     * Takes reports of peers, and makes the next step {@link #due}.
     *
     * @param durable the last entry on this disk
     * @param mayStep false if a report may be that of a machine that has been replaced
     * @return whether a closed gate may open, since the replica knows all that it has pledged
     */
    synchronized boolean weigh(List<Report> peers, Report own, Position durable, Gate gate, boolean mayStep) {
        if (due != null) {
            return false;
        }
        List<Report> all = Stream.concat(peers.stream(), Stream.of(own)).toList();
        List<ReplicaId> members = Report.newest(all).map(Report::members).orElse(List.of());
        List<Report> pledged = pledgedToThis(peers, members);
        List<Report> inviters = inviters(pledged, Report.latestEra(all));
        // With a lost disk, one peer's number could hide a pledge to the other.
        boolean informed = gate.isOpen()
                || gate.isDeclaredCurrent()
                || others(members).stream().allMatch(member -> reportOf(member, peers) != null);
        // It cannot tell to which of two it had pledged. The other one will withdraw.
        boolean torn = !gate.isOpen() && inviters.size() + (exclusion.binds() ? 1 : 0) > 1;

        // An old disk may take up the later era, but not one that may have gone on with its partner.
        boolean mayHaveForked = superseded && (gate.isOpen() || reportOf(exclusion.partner(), peers) != null);
        Optional<Exclusion> step = mayHaveForked ? Optional.empty() : recall(inviters);
        if (exclusion.binds()) {
            step = step.or(() -> end(peers, all));
            step = gate.isOpen() ? step.or(() -> advance(peers, own, durable)) : step;
        } else if (informed && !torn) {
            step = step.or(() -> inviters.stream().findFirst().map(VoteOut::join))
                    .or(() -> skipUsedNumbers(peers, members))
                    .or(() -> propose(peers, own));
        }
        due = mayStep ? step.orElse(null) : null;
        // A peer that relies on a pledge which this replica does not keep will withdraw, once it has seen that.
        return step.isEmpty() && pledged.stream().allMatch(this::isShared);
    }

    /** The member whose report the gate can do without, if any. */
    synchronized @Nullable ReplicaId excused(List<Report> peers) {
        Report partner = reportOf(exclusion.partner(), peers);
        // This disk may be old, and then the partner's is not. So either one's word that the partner has vouched will
        // do.
        return partner != null
                        && exclusion.stands()
                        && isShared(partner)
                        && (partner.exclusion().vouches() || exclusion.stage() == Stage.AGREED)
                ? exclusion.out()
                : null;
    }

    private List<Report> pledgedToThis(List<Report> peers, List<ReplicaId> members) {
        return peers.stream()
                .filter(peer -> peer.exclusion().stands()
                        && self.equals(peer.exclusion().partner()))
                .filter(peer -> members.contains(peer.replica()))
                .toList();
    }

    /** Those whose pledge is new to this replica, the latest first. */
    private List<Report> inviters(List<Report> pledged, long era) {
        return pledged.stream()
                .filter(peer -> peer.exclusion().era() == era)
                .filter(peer -> peer.exclusion().number() > exclusion.number() || outdates(peer.exclusion(), exclusion))
                .sorted(Comparator.comparingLong(peer -> -peer.exclusion().number()))
                .toList();
    }

    /** A peer that vouches has seen a pledge, which this disk has lost. */
    private static Optional<Exclusion> recall(List<Report> inviters) {
        return inviters.stream()
                .filter(peer -> peer.exclusion().vouches())
                .findFirst()
                .map(VoteOut::join);
    }

    private static Exclusion join(Report inviter) {
        Exclusion theirs = inviter.exclusion();
        return new Exclusion(theirs.number(), Stage.PLEDGED, theirs.out(), inviter.replica());
    }

    /** So that a peer's old disk cannot bring back an exclusion that has ended. A former member's later era is not this group's. */
    private Optional<Exclusion> skipUsedNumbers(List<Report> peers, List<ReplicaId> members) {
        return peers.stream()
                .filter(peer -> peer.exclusion().era() <= exclusion.era() || members.contains(peer.replica()))
                .map(peer -> peer.exclusion().number())
                .max(Comparator.naturalOrder())
                .filter(number -> number > exclusion.number())
                .map(Exclusion::ended);
    }

    /** Both must miss the third. If only one link is cut, three voters are worth more than two. */
    private Optional<Exclusion> propose(List<Report> peers, Report own) {
        if (own.members().size() != MEMBERS || !own.caughtUp() || own.missed().size() != 1) {
            return Optional.empty();
        }
        return peers.stream()
                .filter(peer ->
                        own.members().contains(peer.replica()) && own.members().containsAll(peer.members()))
                .filter(peer -> peer.caughtUp() && !peer.exclusion().binds())
                .filter(peer -> peer.missed().equals(own.missed()))
                .findFirst()
                .map(peer -> new Exclusion(
                        exclusion.number() + 1, Stage.PLEDGED, own.missed().get(0), peer.replica()));
    }

    private Optional<Exclusion> advance(List<Report> peers, Report own, Position durable) {
        Report partner = reportOf(exclusion.partner(), peers);
        if (partner == null || !exclusion.stands()) {
            return Optional.empty();
        }
        if (!isShared(partner)) {
            // If this one vouches, the partner has lost its disk, and may need that to pass its gate.
            boolean declined = !exclusion.vouches() && !partner.missed().contains(exclusion.out());
            return stepIf(declined, Stage.WITHDRAWN);
        }
        if (isBack(exclusion)) {
            // To take it back from a later era would write over the only copy of what was committed there.
            return stepIf(!superseded, Stage.WITHDRAWN);
        }
        if (exclusion.stage() == Stage.PLEDGED) {
            return stepIf(holdsAllOf(partner, own, durable), Stage.VOUCHING);
        }
        return stepIf(exclusion.stage() == Stage.VOUCHING && partner.exclusion().vouches(), Stage.AGREED);
    }

    private boolean holdsAllOf(Report partner, Report own, Position durable) {
        if (toHold == null && partner.caughtUp()) {
            toHold = partner;
        }
        return toHold != null && own.caughtUp() && durable.compareTo(toHold.last()) >= 0 && own.term() >= toHold.term();
    }

    /**
     * It withdraws first even if its partner has. The partner may lose its disk while this step is being stored, and pledge
     * again. Only an answer from after the step shows that it has not.
     */
    private Optional<Exclusion> end(List<Report> peers, List<Report> all) {
        boolean moved = Stream.of(exclusion.out(), exclusion.partner())
                .map(Objects::requireNonNull)
                .anyMatch(id -> all.stream().anyMatch(report -> report.excludes(id)));
        Report partner = reportOf(exclusion.partner(), peers);
        boolean left = partner != null
                && !forked
                && partner.exclusion().number() >= exclusion.number()
                && !isShared(partner)
                && !outdates(exclusion, partner.exclusion());
        return moved || (left && exclusion.stage() == Stage.WITHDRAWN)
                ? Optional.of(Exclusion.ended(exclusion.number()))
                : stepIf(left, Stage.WITHDRAWN);
    }

    private Optional<Exclusion> stepIf(boolean condition, Stage next) {
        return condition ? Optional.of(exclusion.at(next)) : Optional.empty();
    }

    /** Whether the partner stands by the same exclusion. */
    private boolean isShared(Report partner) {
        Exclusion theirs = partner.exclusion();
        return theirs.stands()
                && theirs.number() == exclusion.number()
                && self.equals(theirs.partner())
                && shuns(theirs.out());
    }

    /** A pledge that nobody heard of was lost with a disk, and its number used again. Now a copy of that disk is back. */
    private static boolean outdates(Exclusion vouched, Exclusion partners) {
        return vouched.vouches()
                && partners.binds()
                && vouched.number() == partners.number()
                && !Objects.equals(vouched.out(), partners.out());
    }

    private boolean isBack(Exclusion of) {
        return of.out() != null && attendance.answers(of.out());
    }

    private List<ReplicaId> others(List<ReplicaId> members) {
        return members.stream().filter(member -> !member.equals(self)).toList();
    }

    private static @Nullable Report reportOf(@Nullable ReplicaId id, List<Report> peers) {
        return peers.stream()
                .filter(peer -> id != null && id.equals(peer.replica()))
                .findFirst()
                .orElse(null);
    }
}
