package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.REFUSALS;
import static java.util.stream.Collectors.toCollection;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Identity;
import dev.switchyard.protocol.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks the lists of refused events against the verdicts. Only the late list is promised to be whole. */
record RefusalCheck(Run run, Findings findings) {
    void check() {
        List<Entry.RefusalsRead> reads = run.all(Entry.RefusalsRead.class);
        findings.require(
                !reads.isEmpty() || run.start.format() < Entry.FIRST_FORMAT_WITH_REFUSALS,
                Promise.RECOVERY,
                "the lists of refused events were never read whole");
        for (Entry.RefusalsRead read : reads) {
            checkListed(read.late(), Verdict.TOO_LATE);
            checkListed(read.early(), Verdict.TOO_EARLY);
            Set<Identity> missing = sent(read.span().beginUs(), attempt -> attempt.verdict() == Verdict.TOO_LATE);
            read.late().forEach(missing::remove);
            missing.forEach(each -> findings.require(false, REFUSALS, "%s was too late, and is not listed", each));
        }
    }

    private void checkListed(List<Identity> listed, Verdict verdict) {
        Set<Identity> possible = sent(
                Long.MAX_VALUE,
                attempt -> attempt.verdict() == verdict || attempt.verdict() == Verdict.UNKNOWN || attempt.resent());
        for (Identity each : listed) {
            findings.require(possible.remove(each), REFUSALS, "%s is listed twice, or was never %s", each, verdict);
        }
    }

    private Set<Identity> sent(long endedBeforeUs, Predicate<Attempt> wanted) {
        return Stream.concat(
                        run.all(Entry.Send.class).stream()
                                .filter(call -> call.span().endUs() < endedBeforeUs)
                                .flatMap(call -> call.attempts().stream()),
                        run.all(Entry.Backfill.class).stream()
                                .filter(call -> call.span().endUs() < endedBeforeUs)
                                .flatMap(call -> call.attempts().stream()))
                .filter(wanted)
                .map(attempt -> attempt.event().identity())
                .collect(toCollection(HashSet::new));
    }
}
