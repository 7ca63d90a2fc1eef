package dev.switchyard.protocol;

import java.util.Map;

/**
 * A partition's answer to one run of events.
 *
 * @param loggedAtS the log time at which they were judged
 * @param codes one {@link Verdict#code()} an event, in order; empty unless the outcome is {@code JUDGED}
 * @param details by index, why some of the events are invalid or unknown
 */
public record Verdicts(Outcome outcome, long loggedAtS, byte[] codes, Map<Integer, String> details) {
    /** Why an event is invalid, if no detail says. */
    public static final String BAD_FORMAT = "the node found that it breaks the format or a limit";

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
        /** Not looked at: the log has split, and some of the events belong in another. See {@link Verdicts#logs}. */
        SPLIT,
        /** Nothing is accepted: some of the events are new, and a replica has no memory or disk for more. */
        NO_ROOM
    }

    public Verdicts(Outcome outcome, long loggedAtS, byte[] codes) {
        this(outcome, loggedAtS, codes, Map.of());
    }

    public static Verdicts of(Outcome outcome) {
        return new Verdicts(outcome, 0, new byte[0]);
    }

    public static Verdicts split(int logs) {
        return new Verdicts(Outcome.SPLIT, logs, new byte[0]);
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
