package dev.switchyard.conversion.archive;

import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import org.jspecify.annotations.Nullable;

/**
 * What a log has made of a run of archived events.
 *
 * @param again why the run must be sent again; null if each event has its verdict
 * @param refused how many it would not count
 */
public record RunTaken(@Nullable String again, long refused) {
    public static RunTaken of(Verdicts verdicts) {
        if (verdicts.outcome() != Verdicts.Outcome.JUDGED) {
            return new RunTaken("a log answers " + verdicts.outcome(), 0);
        }
        long refused = 0;
        for (int event = 0; event < verdicts.codes().length; event++) {
            if (verdicts.get(event) == Verdict.UNKNOWN) {
                return new RunTaken(verdicts.details().getOrDefault(event, "an event has no verdict yet"), 0);
            }
            refused += verdicts.get(event).isCounted() ? 0 : 1;
        }
        return new RunTaken(null, refused);
    }
}
