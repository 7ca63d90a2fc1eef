package dev.switchyard.core.revision;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Says that some cells' adjusted totals may be wrong or short, and that nothing is under way to put them right.
 *
 * @param inherited whether its events are not here, as when it came with a backup. Then no restatement ends it.
 * @param owner of a late addition: the version whose recompute replaces those rows
 */
public record Flaw(
        Cause cause,
        Cells cells,
        boolean inherited,
        @Nullable String owner) {
    public enum Cause {
        RESTATEMENT("%s is restated only in part, since `restate` was abandoned"),
        RECOMPUTE("the backfills of %s are as a replaced build made them, since restating them was abandoned"),
        BACKFILLS("%s may lack accepted backfills, which were not adjustments yet when the backup was taken"),
        LATE_ADDITION("%s may lack additions, since a job kept state, or made some after `process` had returned"),
        LOST_ENTRIES("%s may lack accepted events, which `declare-current` gave up"),
        UNREPLACED("%s may have rows of a replaced build, since a recompute was abandoned or had no log for it");

        private final String words;

        Cause(String words) {
            this.words = words;
        }
    }

    /**
     * For a log that has lost its last entries. Those can have held any tenant's events, for any window that has not sealed.
     *
     * @param sealedS the windows that are due by this tick have sealed
     */
    public static Flaw ofLostEntries(long sealedS, long nowS, Settings settings) {
        long fromS = sealedS - Math.max(settings.latenessS(), settings.graceS());
        return new Flaw(
                Cause.LOST_ENTRIES,
                Cells.overlapping(fromS, nowS + settings.maxFutureS() + 1, settings.windowsS(), Tenants.ALL),
                true,
                null);
    }

    public Flaw with(Cells others) {
        return new Flaw(cause, others, inherited, owner);
    }

    /** For whoever wants an invoice of it. */
    public String describe() {
        Window span = cells.span();
        String from = span.startS() > Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND
                ? Instant.ofEpochSecond(span.startS()) + " to "
                : "any time before ";
        return cause.words.formatted(from + Instant.ofEpochSecond(span.endS()))
                + (inherited ? "" : ". A `restate` of that span that finishes puts it right");
    }
}
