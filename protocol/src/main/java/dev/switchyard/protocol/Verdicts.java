package dev.switchyard.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partition's answer to one run of events.
 *
 * @param loggedAtS the log time at which they were judged
 * @param codes one {@link Verdict#code()} an event, in order; empty unless the outcome is {@code JUDGED}
 * @param details by index, why some of the events are invalid or unknown
 * @param waits null unless a leader has timed the run
 */
public record Verdicts(
        Outcome outcome,
        long loggedAtS,
        byte[] codes,
        Map<Integer, String> details,
        @Nullable Waits waits) {
    /** Why an event is invalid, if no detail says. */
    public static final String BAD_FORMAT = "the node found that it breaks the format or a limit";

    /** Why an event is unknown, where only an operator or a backfill can change that. Senders know it by these words. */
    public static final String LATE_LIST_FULL = "it is too late, and the late list has no more room for its tenant;"
            + " send it as a backfill, or again after `switchyard late bill`";

    private static final int WIDTHS = 0;
    private static final int WIDTHS_AS_OF_S = 1;

    public enum Outcome {
        JUDGED,
        /** Not looked at: this replica does not lead, or is not ready yet. Safe to send elsewhere. */
        NOT_LEADER,
        /** Not looked at: too much is waiting already. Send again later. */
        OVERLOADED,
        /** Any of the events may or may not be accepted. */
        IN_DOUBT,
        /** Not looked at: the bytes are not a run of events, or there are too many. */
        MALFORMED,
        /** Not looked at: some of the events belong in another log. See {@link Verdicts#logs} and {@link Verdicts#widths}. */
        SPLIT,
        /** Nothing is accepted: some of the events are new, and a replica has no memory or disk for more. */
        NO_ROOM
    }

    public Verdicts(Outcome outcome, long loggedAtS, byte[] codes) {
        this(outcome, loggedAtS, codes, Map.of());
    }

    public Verdicts(Outcome outcome, long loggedAtS, byte[] codes, Map<Integer, String> details) {
        this(outcome, loggedAtS, codes, details, null);
    }

    public Verdicts with(@Nullable Waits other) {
        return new Verdicts(outcome, loggedAtS, codes, details, other);
    }

    public static Verdicts of(Outcome outcome) {
        return new Verdicts(outcome, 0, new byte[0]);
    }

    public static Verdicts split(int logs) {
        return new Verdicts(Outcome.SPLIT, logs, new byte[0]);
    }

    /** The widths travel in the place of details, with the log time up to which the leader knows them. */
    public static Verdicts split(Partitioner partitioner, long logTimeS) {
        Map<Integer, String> widths =
                Map.of(WIDTHS, partitioner.widths().encode(), WIDTHS_AS_OF_S, Long.toString(logTimeS));
        return new Verdicts(Outcome.SPLIT, partitioner.logs(), new byte[0], widths);
    }

    /**
     * If the outcome is {@code SPLIT}: the widths to sort by from now on. A leader may lag behind the sender. But one that is past
     * the time of the sender's widths, and lacks them, is of a cluster that was founded again.
     */
    public Widths widths(Widths known) {
        String text = details.get(WIDTHS);
        Widths told = text == null ? known : Widths.decode(text);
        long asOfS = Long.parseLong(details.getOrDefault(WIDTHS_AS_OF_S, "0"));
        return Math.max(told.sinceS(), asOfS) > known.sinceS() ? told : known;
    }

    /** If the outcome is {@code SPLIT}: how many logs there are now. It travels in the place of the log time. */
    public int logs() {
        return Math.toIntExact(loggedAtS);
    }

    public boolean mayHaveCounted(int event) {
        return outcome == Outcome.JUDGED && codes[event] == Verdict.MAY_HAVE_COUNTED;
    }

    public Verdict get(int event) {
        return outcome == Outcome.JUDGED
                ? Verdict.of(codes[event])
                : outcome == Outcome.MALFORMED ? Verdict.INVALID : Verdict.UNKNOWN;
    }
}
