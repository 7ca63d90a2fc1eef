package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from undoing what it once promised.
 *
 * <p>Every start is suspect, unless its {@link Promises} clear it. Until all other members have reported, the replica does not vote, stand or take entries.
 * Their reports then form a floor. Any term in which it may have voted is at most the highest that they report, and any
 * committed entry that it held is also in the best of their logs. So it refuses those terms, and any log that is worse.
 *
 * <p>It does not wait for a member that is {@linkplain VoteOut voted out}.
 *
 * <p>If damage has taken a committed entry from all their logs, the floor is that entry, and so nobody is elected.
 *
 * <p>A group can commit, and even move away, without one of its members. So an empty replica does not take the word of a single
 * one while another is empty too: the three could lose entries, or run a second copy of the group.
 */
public final class Gate {
    private final ReplicaId self;
    private boolean open;
    private boolean declaredCurrent;
    private long floorTerm;
    private Position floor = Position.START;
    private boolean caughtUp;
    private boolean lost;
    private boolean unwitnessed;

    private List<String> waitingFor;

    public Gate(ReplicaId self, List<ReplicaId> members) {
        this.self = self;
        waitingFor = ReplicaId.nodesOf(
                members.stream().filter(id -> !id.equals(self)).toList());
    }

    /**
     * Takes the answers to one round of questions, all asked since this start, together with the replica's own.
     *
     * @param counts false for an answer that is no better than silence
     * @param excused a member that may stay silent
     * @param mayOpen false to keep it closed for another round
     */
    synchronized void weigh(
            List<Report> reports, Predicate<Report> counts, @Nullable ReplicaId excused, boolean mayOpen) {
        List<ReplicaId> members = Report.newest(reports).map(Report::members).orElse(List.of());
        Position committed = declaredCurrent ? Position.START : highest(reports, Report::committed);
        if (caughtUp) {
            return;
        }
        if (members.isEmpty()) {
            lost = reports.size() > 2 && committed.compareTo(highest(reports, Report::last)) > 0;
            return;
        }
        List<Report> heard = reports.stream()
                .filter(report -> report.replica() != null && members.contains(report.replica()))
                .toList();
        List<ReplicaId> silent = members.stream()
                .filter(id -> !id.equals(self)
                        && !id.equals(excused)
                        && heard.stream().filter(counts).noneMatch(report -> id.equals(report.replica())))
                .toList();
        unwitnessed = false;
        if (!silent.isEmpty() && !declaredCurrent) {
            waitingFor = open ? List.of() : ReplicaId.nodesOf(silent);
            return;
        }
        List<ReplicaId> empty = heard.stream()
                .filter(Report::fromRebuiltDisk)
                .map(report -> Objects.requireNonNull(report.replica()))
                .toList();
        List<ReplicaId> alsoEmpty = empty.stream()
                .filter(id -> !id.equals(self) && !id.equals(excused))
                .toList();
        if (!open
                && !declaredCurrent
                && empty.contains(self)
                && !alsoEmpty.isEmpty()
                && heard.size() - empty.size() == 1) {
            unwitnessed = true;
            waitingFor = ReplicaId.nodesOf(alsoEmpty);
            return;
        }
        if (!open && !mayOpen) {
            return;
        }
        if (!open) {
            floorTerm = reports.stream()
                    .mapToLong(Report::term)
                    .reduce(highest(reports, Report::committed).term(), Math::max);
        }
        // Replaced, not raised: an earlier floor may name an entry that was never committed and has since been lost.
        floor = highest(heard, Report::last);
        lost = committed.compareTo(floor) > 0;
        floor = lost ? committed : floor;
        open = true;
        waitingFor = List.of();
    }

    private static Position highest(List<Report> reports, Function<Report, @Nullable Position> part) {
        return reports.stream()
                .map(part)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(Position.START);
    }

    /** Once its own log reaches the floor, Raft's rule for votes is at least as strict, and the questions can stop. */
    public synchronized void noteOwnLog(Position last) {
        if (open && last.compareTo(floor) >= 0) {
            caughtUp = true;
            lost = false;
            floor = Position.START;
        }
    }

    /** For an id that no configuration has named yet, and that so has promised nothing. */
    public synchronized void openForNewcomer() {
        open = true;
        waitingFor = List.of();
    }

    /** For a disk that is known to hold all that it acknowledged, up to this term. */
    synchronized void openOnProof(long term) {
        if (!open) {
            floorTerm = term;
            openForNewcomer();
        }
    }

    synchronized void refuseVotesThrough(long term) {
        floorTerm = Math.max(floorTerm, term);
    }

    /** Lets a round count although some peers are silent, or all have lost entries. */
    public synchronized void declareCurrent() {
        declaredCurrent = true;
    }

    /** Whether it stays closed only because a single member has any data. */
    public synchronized boolean isUnwitnessed() {
        return unwitnessed;
    }

    /** Whether this replica may vote for, or be, a candidate for that term with that log. */
    public synchronized boolean admitsCandidate(long term, Position last) {
        return open && term > floorTerm && last.compareTo(floor) >= 0;
    }

    /** Keeps a vote that is on no disk, by refusing other candidates of that term and all earlier leaders. */
    public synchronized boolean spendVote(long term, Position last) {
        boolean admitted = admitsCandidate(term, last);
        if (admitted) {
            floorTerm = term;
        }
        return admitted;
    }

    public synchronized boolean admitsLeader(long term) {
        return open && term >= floorTerm;
    }

    public synchronized boolean isOpen() {
        return open;
    }

    public synchronized boolean isDeclaredCurrent() {
        return declaredCurrent;
    }

    public synchronized boolean isCaughtUp() {
        return caughtUp;
    }

    /** Whether every member has answered, and none has all that was committed. */
    public synchronized boolean isLost() {
        return lost;
    }

    public synchronized long floorTerm() {
        return floorTerm;
    }

    public synchronized List<String> waitingFor() {
        return waitingFor;
    }
}
