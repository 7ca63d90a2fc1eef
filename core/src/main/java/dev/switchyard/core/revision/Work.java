package dev.switchyard.core.revision;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A restatement, a dry run or an audit, as the ledger keeps it. One node at a time has its turn at it, and if that falls silent,
 * another goes on from its last {@link Progress}.
 *
 * @param turn an id of the present one, at first the work's own. The ledger takes no step of another.
 * @param tries the turns that have begun since it last made progress
 * @param heardS the log time of its last step
 * @param trouble why the last turn was given up; null once it has made progress again
 * @param published how many adjustments its draft has published; null unless that has taken effect
 * @param outcome null while it is under way
 */
public record Work(
        Work.Asked asked,
        long turn,
        int tries,
        long heardS,
        Work.Progress progress,
        @Nullable String trouble,
        @Nullable Long published,
        Work.@Nullable Outcome outcome) {
    public static final int MOST_UNDER_WAY = 8;

    public enum Kind {
        @JsonProperty("restate")
        RESTATE,
        @JsonProperty("dry_run")
        DRY_RUN,
        @JsonProperty("audit")
        AUDIT
    }

    /** What it keeps in the ledger, each as numbered pages. */
    public enum Shelf {
        /** One page, which goes with its progress. */
        NOTES(0),
        SUMS(1),
        ROWS(2),
        RESULT(3);

        final int code;

        Shelf(int code) {
            this.code = code;
        }
    }

    /**
     * @param id also that of a restatement's draft
     * @param build null for an audit with the window's owners
     * @param keepsRows whether a dry run keeps every row that differs
     * @param token the name of the one that asked, in the cluster with that id
     */
    public record Asked(
            long id,
            Kind kind,
            Target target,
            @Nullable String build,
            boolean mayEndLevels,
            boolean keepsRows,
            String token,
            String clusterId) {
        /** Whether whoever asks for the other wants just this. */
        public boolean serves(Asked other) {
            return equals(new Asked(
                    id, other.kind, other.target, other.build, other.mayEndLevels, other.keepsRows, token, clusterId));
        }
    }

    /**
     * A place from which any node can go on. What was staged or kept beyond it is made again.
     *
     * @param pass of its {@link Draft}
     * @param slices of its draft
     * @param atS the log time when it got there
     */
    public record Progress(int pass, long doneUntilS, int slices, int sumPages, int rowPages, long atS) {
        boolean isPast(Progress other) {
            return pass == other.pass ? doneUntilS > other.doneUntilS : pass > other.pass;
        }

        Progress at(long timeS) {
            return new Progress(pass, doneUntilS, slices, sumPages, rowPages, timeS);
        }
    }

    /**
     * @param status as HTTP has it
     * @param problem null if it is done
     */
    public record Outcome(int status, @Nullable String problem, int resultPages) {}

    static Work begun(Asked asked, long timeS) {
        return new Work(
                asked, asked.id, 1, timeS, new Progress(1, asked.target.fromS(), 0, 0, 0, timeS), null, null, null);
    }

    public long id() {
        return asked.id;
    }

    Work heardAt(long timeS) {
        return new Work(asked, turn, tries, timeS, progress, trouble, published, outcome);
    }

    Work takenBy(long taker, String why) {
        return new Work(asked, taker, tries + 1, heardS, progress, why, published, outcome);
    }

    Work reaching(Progress further) {
        return new Work(asked, turn, 0, heardS, further, null, published, outcome);
    }

    Work havingPublished(@Nullable Long adjustments) {
        return new Work(asked, turn, tries, heardS, progress, trouble, adjustments, outcome);
    }

    Work endedWith(Outcome end) {
        return new Work(asked, turn, tries, heardS, progress, null, published, end);
    }
}
