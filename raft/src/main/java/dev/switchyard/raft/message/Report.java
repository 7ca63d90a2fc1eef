package dev.switchyard.raft.message;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a replica holds, as told to a peer's gate.
 *
 * @param replica null in a tombstone, which repeats the report that ended a replica and so names its successors
 * @param members of its newest configuration, both sides of it during a change
 * @param settledIndex that configuration's index if it is known to be committed and is not a change; otherwise -1
 * @param unprepared whether its machine cannot lead yet
 * @param busy whether its node is loading any replica
 * @param led how many groups its node has been leading, apart from control, or as many as its cold code weighs
 * @param leaderLost whether it has given its leader up. These five only choose between leaders that are safe.
 * @param incarnation its own, and in {@code incarnations} those that it knows of its peers; see {@code Promises}
 * @param remembers whether {@code incarnations} lacks none that it was told
 * @param committed an entry that it has known to be committed, even if it has lost it since; null in a tombstone
 * @param stance null in a tombstone
 */
public record Report(
        @Nullable ReplicaId replica,
        long term,
        Position last,
        List<ReplicaId> members,
        long settledIndex,
        long appliedIndex,
        boolean unprepared,
        boolean busy,
        int led,
        boolean leaderLost,
        @Nullable Long incarnation,
        Map<String, Long> incarnations,
        @Nullable Position committed,
        boolean remembers,
        @Nullable Stance stance) {
    public static final long APPLIED_WHILE_CLOSED = -2;
    public static final long APPLIED_WHILE_HUNG = -3;
    /**
     * Its part in voting a member out.
     *
     * @param caughtUp whether its log and term cover all that it has ever promised
     * @param missed the members that have not answered it for long
     */
    public record Stance(Exclusion exclusion, boolean caughtUp, List<ReplicaId> missed) {}

    public Report(@Nullable ReplicaId replica, long term, Position last, List<ReplicaId> members, long settledIndex) {
        this(replica, term, last, members, settledIndex, 0, false, false, 0, false, null, Map.of(), null, false, null);
    }

    /** Whether it comes from a replica whose log is closed, and which so can hand no entry on. */
    public boolean fromClosedLog() {
        return appliedIndex == APPLIED_WHILE_CLOSED;
    }

    /** Whether it comes from a replica that has neither voted nor followed since it was rebuilt. A founding one knows of no entry. */
    public boolean fromRebuiltDisk() {
        return term == 0 && last.equals(Position.START) && committed != null && !committed.equals(Position.START);
    }

    /** Whether it comes from a replica that can answer a gate, but is of no other use to its group. */
    public boolean fromHungDisk() {
        return appliedIndex == APPLIED_WHILE_HUNG;
    }

    public Exclusion exclusion() {
        return stance == null ? Exclusion.NONE : stance.exclusion;
    }

    public boolean caughtUp() {
        return stance != null && stance.caughtUp;
    }

    public List<ReplicaId> missed() {
        return stance == null ? List.of() : stance.missed;
    }

    public static Optional<Report> newest(List<Report> reports) {
        return reports.stream()
                .filter(report -> !report.members.isEmpty())
                .max(Comparator.comparing(Report::last).thenComparingLong(Report::settledIndex));
    }

    public static long latestEra(List<Report> reports) {
        return reports.stream()
                .mapToLong(report -> report.exclusion().era())
                .max()
                .orElse(0);
    }

    /** Whether this proves that the id is not a member and never will be again. */
    public boolean excludes(ReplicaId id) {
        // A node is invited again only under a committed configuration that lacks it. That shows even after a full
        // restart, when nobody knows yet what is committed.
        boolean succeeded =
                members.stream().anyMatch(member -> member.node().equals(id.node()) && member.since() > id.since());
        return succeeded || (settledIndex >= id.since() && !members.contains(id));
    }

    public Report asTombstone() {
        return new Report(null, term, last, members, settledIndex);
    }
}
