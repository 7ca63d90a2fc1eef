package dev.switchyard.core.revision;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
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
    /** For how long after its last window the log is kept for it. Nothing gives a flaw up, and a long log slows every move of a replica. */
    public static final long LOG_KEPT_S = 7 * 86_400;

    public enum Cause {
        RESTATEMENT("%s is restated only in part, since `restate` was abandoned"),
        RECOMPUTE("the backfills of %s are as a replaced build made them, since restating them was abandoned"),
        BACKFILLS("%s may lack accepted backfills, which were not adjustments yet when the backup was taken"),
        LATE_ADDITION("%s may lack additions, since a job kept state, or made some after `process` had returned"),
        LATER_CORRECTIONS("%s lacks any backfill or restatement that a lost cluster made after its backup."
                + " If there was none, or you accept that, run `switchyard confirm-restore --corrections`"),
        RESENDS("%s counts an event again if a lost cluster had it, and it is resent with a new time."
                + " If no sender does that, or you accept it, run `switchyard confirm-restore --resends`"),
        LATE_START("%s may lack the stop of a level that a late event set before a patch defined it"),
        LOST_ENTRIES("%s may lack accepted events, which `declare-current` gave up, or count their resends twice"),
        DECLARED_DISK(
                "%s may lack events, backfills or restatements, or count resends twice, if `declare-current` was given an old or empty disk."
                        + " If it was not, or you accept that, run `switchyard confirm-restore --corrections`"),
        UNREPLACED("%s may have rows of a replaced build, since a recompute was abandoned or had no log for it"),
        UNLISTED_BACKFILLS(
                "%s lacks any accepted backfill that was not an adjustment yet at the backup, which releases up to 0.4 did not record."
                        + " If none was waiting, as behind a stuck job, or you accept that, run `switchyard confirm-restore --backfills`"),
        LOST_INBOX(
                "%s may lack stored events, since their inbox was given up. Have senders send them again, with backfill."
                        + " After that, or if you accept the loss, run `switchyard confirm-restore --corrections`");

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

    /** For a log or a ledger that may have lost its last entries, which can have corrected any earlier window. */
    public static Flaw ofDeclaredDisk(long nowS, Settings settings) {
        return new Flaw(Cause.DECLARED_DISK, allBefore(nowS + settings.maxFutureS() + 1, settings), true, null);
    }

    /** For an inbox that may not have delivered what it stored between those ticks, both included. */
    public static Flaw ofLostInbox(long fromS, long throughS, Settings settings) {
        Cells cells = Cells.overlapping(
                fromS - settings.latenessS(), throughS + settings.maxFutureS() + 1, settings.windowsS(), Tenants.ALL);
        return new Flaw(Cause.LOST_INBOX, cells, true, null);
    }

    private static Cells allBefore(long timeS, Settings settings) {
        return Cells.overlapping(
                Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND, timeS, settings.windowsS(), Tenants.ALL);
    }

    /**
     * What a backup cannot tell about the cluster that went on after it.
     *
     * @param resendsUntilS the old cluster would have known a resend with an earlier time, and the new one does not
     */
    public static List<Flaw> ofRestore(long backedUpS, long completeFromS, long resendsUntilS, Settings settings) {
        Cells before = allBefore(backedUpS, settings);
        Flaw corrections = new Flaw(Cause.LATER_CORRECTIONS, before, true, null);
        return resendsUntilS <= completeFromS
                ? List.of(corrections)
                : List.of(corrections, ofResends(completeFromS, resendsUntilS, settings));
    }

    public static Flaw ofUnlistedBackfills(long backedUpS, Settings settings) {
        return new Flaw(Cause.UNLISTED_BACKFILLS, allBefore(backedUpS, settings), true, null);
    }

    public static Flaw ofResends(long fromS, long untilS, Settings settings) {
        return new Flaw(Cause.RESENDS, Cells.overlapping(fromS, untilS, settings.windowsS(), Tenants.ALL), true, null);
    }

    /** Whether nothing is known to be wrong, so that an operator's word ends it. */
    public boolean awaitsWord() {
        return cause == Cause.LATER_CORRECTIONS
                || cause == Cause.RESENDS
                || cause == Cause.UNLISTED_BACKFILLS
                || cause == Cause.DECLARED_DISK
                || cause == Cause.LOST_INBOX;
    }

    /** Those of a restore do not, since the lost cluster has a doubt of its own. */
    public boolean castsDoubtOnLevels() {
        return !awaitsWord() || cause == Cause.DECLARED_DISK || cause == Cause.LOST_INBOX;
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
