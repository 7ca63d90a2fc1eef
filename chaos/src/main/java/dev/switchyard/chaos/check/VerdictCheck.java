package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.VERDICTS;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.chaos.history.Entry.Span;
import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Checks that the verdicts on each identity can all be true, and works out what they say of the log. */
final class VerdictCheck {
    private record Try(Span span, Attempt attempt) {
        boolean is(Verdict verdict) {
            return attempt.verdict() == verdict;
        }

        boolean leavesDoubt() {
            return is(Verdict.UNKNOWN) || attempt.resent();
        }
    }

    private static final long MOST_LOGGED_BY_AHEAD_S = 2;

    private final Run run;
    private final Findings findings;
    private final Map<Entry.Identity, List<Try>> byIdentity = new LinkedHashMap<>();

    /** The log times at which something was accepted. The others were an outage, which uses up no identity's time. */
    private final NavigableSet<Long> servingS = new TreeSet<>();

    private VerdictCheck(Run run, Findings findings) {
        this.run = run;
        this.findings = findings;
    }

    static List<Fate> fates(Run run, Findings findings) {
        VerdictCheck check = new VerdictCheck(run, findings);
        run.all(Send.class).stream()
                .sorted(Comparator.comparingLong(send -> send.span().beginUs()))
                .forEach(check::add);
        return check.byIdentity.values().stream()
                .flatMap(tries -> check.fate(tries).stream())
                .toList();
    }

    private void add(Send send) {
        Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
        for (Attempt attempt : send.attempts()) {
            verdicts.add(attempt.verdict());
            checkTime(send.span(), attempt);
            byIdentity
                    .computeIfAbsent(attempt.event().identity(), unused -> new ArrayList<>(1))
                    .add(new Try(send.span(), attempt));
        }
        boolean refused = verdicts.contains(Verdict.TOO_LATE) || verdicts.contains(Verdict.TOO_EARLY);
        Set<Integer> allowed = verdicts.contains(Verdict.UNKNOWN)
                ? Set.of(0, 429, 503)
                : Set.of(0, refused ? 422 : verdicts.contains(Verdict.STORED) ? 202 : 200);
        findings.require(
                allowed.contains(send.httpStatus()),
                VERDICTS,
                "%s answered %s with the verdicts %s at %s",
                send.via(),
                send.httpStatus(),
                verdicts,
                Run.time(send.span().endUs()));
    }

    private void checkTime(Span span, Attempt attempt) {
        Instant time = attempt.event().time();
        long latestS = span.endS() + Run.CLOCK_SLACK_S;
        long loggedAtS = attempt.loggedAtS();
        boolean possible = switch (attempt.verdict()) {
            case ACCEPTED ->
                !isLate(time, loggedAtS) && !isEarly(time, loggedAtS) && loggedAtS >= run.asOf.before(span.beginUs());
            case TOO_LATE -> isLate(time, latestS);
            case TOO_EARLY -> isEarly(time, span.beginS() - Run.CLOCK_SLACK_S);
            case STORED -> !isLate(time, loggedAtS) && loggedAtS >= run.asOf.before(span.beginUs());
            case INVALID, ADJUSTED -> false;
            case DUPLICATE, UNKNOWN -> true;
        };
        findings.require(possible, VERDICTS, "%s cannot be right during %s", attempt, span);
        long aheadS = attempt.verdict() == Verdict.STORED ? MOST_LOGGED_BY_AHEAD_S : 0;
        findings.require(
                loggedAtS <= latestS + aheadS, Promise.LOG_TIME, "%s was logged after its reply at %s", attempt, span);
        if (attempt.verdict() == Verdict.ACCEPTED) {
            servingS.add(loggedAtS);
        }
    }

    private boolean isLate(Instant time, long logTimeS) {
        return time.getEpochSecond() < logTimeS - run.settings.latenessS();
    }

    private boolean isEarly(Instant time, long logTimeS) {
        return time.isAfter(Instant.ofEpochSecond(logTimeS + run.settings.maxFutureS()));
    }

    private Optional<Fate> fate(List<Try> tries) {
        List<Try> accepted =
                tries.stream().filter(each -> each.is(Verdict.ACCEPTED)).toList();
        Optional<Try> doubt = tries.stream().filter(Try::leavesDoubt).findFirst();
        Optional<Try> duplicate =
                tries.stream().filter(each -> each.is(Verdict.DUPLICATE)).findFirst();
        findings.require(accepted.size() <= 1, VERDICTS, "an identity was accepted twice: %s", tries);
        Optional<Try> stored = tries.stream()
                .filter(each -> each.is(Verdict.STORED))
                .min(Comparator.comparingLong(each -> each.attempt().loggedAtS()));
        if (!accepted.isEmpty()) {
            findings.require(
                    stored.isEmpty()
                            || accepted.get(0).attempt().loggedAtS()
                                    <= stored.get().attempt().loggedAtS(),
                    VERDICTS,
                    "an identity was accepted after its logged_by: %s",
                    tries);
            return Optional.of(accepted(accepted.get(0), tries));
        }
        if (stored.isPresent()) {
            return Optional.of(stored(stored.get(), tries));
        }
        if (doubt.isEmpty()) {
            findings.require(duplicate.isEmpty(), VERDICTS, "a duplicate of nothing: %s", tries);
            return Optional.empty();
        }
        long sinceUs = doubt.get().span().beginUs();
        Event event = doubt.get().attempt().event();
        long timeS = event.time().getEpochSecond();
        long earliestS = Math.max(run.asOf.before(sinceUs), timeS - run.settings.maxFutureS());
        long latestS = timeS + run.settings.latenessS();
        if (duplicate.isPresent()) {
            return Optional.of(new Fate(
                    event,
                    true,
                    earliestS,
                    Math.min(latestS, duplicate.get().span().endS() + Run.CLOCK_SLACK_S)));
        }
        findings.require(
                tries.stream().anyMatch(each -> !each.is(Verdict.UNKNOWN)),
                Promise.RECOVERY,
                "%s never got a verdict",
                event);
        boolean denied = tries.stream()
                .anyMatch(each -> each.is(Verdict.TOO_LATE)
                        && each.span().beginUs() >= sinceUs
                        && (isRemembered(earliestS, each) || saysNeverCounted(each, doubt.get())));
        return denied ? Optional.empty() : Optional.of(new Fate(event, false, earliestS, latestS));
    }

    private Fate accepted(Try first, List<Try> tries) {
        long loggedAtS = first.attempt().loggedAtS();
        for (Try other : tries) {
            boolean refused = other.is(Verdict.TOO_LATE) || other.is(Verdict.TOO_EARLY);
            boolean forgot = refused
                    && other.span().beginUs() > first.span().endUs()
                    && (isRemembered(loggedAtS, other) || saysNeverCounted(other, first));
            boolean premature = other.is(Verdict.DUPLICATE)
                    && other.span().endUs() < first.span().beginUs();
            findings.require(!forgot && !premature, VERDICTS, "these verdicts contradict each other: %s", tries);
        }
        return new Fate(first.attempt().event(), true, loggedAtS, loggedAtS);
    }

    /** Senders alter only events that were accepted, so all of these copies are the same. */
    private Fate stored(Try soonest, List<Try> tries) {
        findings.require(
                tries.stream().noneMatch(other -> saysNeverCounted(other, soonest)),
                VERDICTS,
                "a stored event is said to have never counted: %s",
                tries);
        return new Fate(
                soonest.attempt().event(),
                true,
                run.asOf.before(tries.get(0).span().beginUs()),
                soonest.attempt().loggedAtS());
    }

    /** Without its flag, "too late" denies any acceptance with the same time, however long ago. */
    private boolean saysNeverCounted(Try refusal, Try earlier) {
        return run.start.format() >= Entry.FIRST_FORMAT_WITH_LONG_MEMORY
                && refusal.is(Verdict.TOO_LATE)
                && !refusal.attempt().mayHaveCounted()
                && refusal.attempt()
                        .event()
                        .time()
                        .equals(earlier.attempt().event().time());
    }

    /** Whether an identity that was logged at this time or later must still have been known to a try. */
    private boolean isRemembered(long loggedAtS, Try later) {
        long untilS = Math.max(loggedAtS, later.span().endS() + Run.CLOCK_SLACK_S);
        return servingS.subSet(loggedAtS, true, untilS, true).size() < run.settings.latenessS() - Run.CLOCK_SLACK_S;
    }
}
