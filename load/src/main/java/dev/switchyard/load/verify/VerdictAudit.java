package dev.switchyard.load.verify;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import java.util.UUID;

/** Checks each verdict against the rules of admission, and works out when the event may have been logged. */
final class VerdictAudit {
    /** How far a {@code logged_by} may be ahead of log time. */
    private static final long MOST_SLACK_S = 2;

    private final Rules rules;
    private final Violations violations;
    private final LoggedSpans logged = new LoggedSpans();
    private final long latenessS;
    private final long maxFutureS;
    private long accepted;
    private long duplicates;
    private long tooLate;
    private long tooEarly;
    private long unresolved;
    private long inDoubt;
    private long lastLoggedS;

    VerdictAudit(Rules rules, Violations violations) {
        this.rules = rules;
        this.violations = violations;
        latenessS = rules.settings().latenessS();
        maxFutureS = rules.settings().maxFutureS();
    }

    /**
     * Log time was at least {@code earliestS} when the batch was sent, and at most {@code latestS} when answered. The
     * result is valid until the next call.
     */
    LoggedSpans check(Batch batch, long earliestS, long latestS, long elapsedS) {
        logged.reset(batch.size);
        for (int event = 0; event < batch.size; event++) {
            inDoubt += batch.inDoubt[event] ? 1 : 0;
            if (batch.verdict(event) == Verdict.STORED) {
                checkStored(batch, event, earliestS, latestS);
            } else if (batch.verdict(event) == Verdict.ACCEPTED && batch.resentStored[event]) {
                duplicates++;
            } else if (batch.verdict(event) == Verdict.ACCEPTED) {
                checkAccepted(batch, event, earliestS);
            } else {
                checkOther(batch, event, earliestS, Math.max(latestS, lastLoggedS + 1), elapsedS);
            }
        }
        return logged;
    }

    EventCounts counts() {
        return new EventCounts(accepted, duplicates, tooLate, tooEarly, unresolved, inDoubt);
    }

    private void checkAccepted(Batch batch, int event, long earliestS) {
        long loggedS = batch.loggedAtS[event];
        long timeMs = batch.timeMs[event];
        if (batch.resent[event]) {
            wrong(batch, event, "was accepted twice");
            return;
        }
        if (timeMs < (loggedS - latenessS) * 1000 || timeMs > (loggedS + maxFutureS) * 1000) {
            wrong(batch, event, "was accepted out of time, at " + Instant.ofEpochSecond(loggedS));
        }
        if (loggedS < earliestS) {
            wrong(batch, event, "was logged at " + Instant.ofEpochSecond(loggedS) + ", before an earlier read's as_of");
        }
        accepted++;
        lastLoggedS = Math.max(lastLoggedS, loggedS);
        logged.set(event, loggedS, loggedS);
    }

    /** It counts in every read whose {@code as_of} is past its {@code logged_by}, and may in earlier ones. */
    private void checkStored(Batch batch, int event, long earliestS, long latestS) {
        long byS = batch.loggedAtS[event];
        if (byS > latestS + MOST_SLACK_S) {
            wrong(batch, event, "was stored until " + Instant.ofEpochSecond(byS) + ", which is too far ahead");
        }
        if (batch.resent[event]) {
            duplicates++;
            return;
        }
        accepted++;
        logged.set(event, Math.min(earliestS, byS), byS);
    }

    private void checkOther(Batch batch, int event, long earliestS, long latestS, long elapsedS) {
        boolean mayBeOwn = batch.inDoubt[event] && !batch.resent[event];
        switch (batch.verdict(event)) {
            case DUPLICATE -> {
                if (mayBeOwn) {
                    accepted++;
                    logged.set(event, earliestS, latestS);
                } else if (batch.resent[event]) {
                    duplicates++;
                } else {
                    wrong(batch, event, "was called a duplicate, though it is new");
                }
            }
            case TOO_LATE -> {
                if (batch.timeMs[event] >= (latestS - latenessS) * 1000) {
                    wrong(batch, event, "was refused as too late, though it is in time");
                }
                // An attempt longer ago than this may have been accepted and since forgotten.
                if (mayBeOwn && elapsedS >= latenessS) {
                    leaveUnresolved(event, earliestS);
                } else {
                    tooLate++;
                }
            }
            case TOO_EARLY -> {
                if (batch.resent[event] || batch.timeMs[event] <= (earliestS + maxFutureS) * 1000) {
                    wrong(batch, event, "was refused as too early, though it is in time");
                }
                tooEarly++;
            }
            case UNKNOWN -> {
                if (mayBeOwn) {
                    leaveUnresolved(event, earliestS);
                }
            }
            default -> wrong(batch, event, "was refused as invalid");
        }
    }

    private void leaveUnresolved(int event, long earliestS) {
        unresolved++;
        logged.set(event, earliestS, LateEvents.PERHAPS_NEVER);
    }

    private void wrong(Batch batch, int event, String why) {
        violations.add("event %s of %s, for %s, %s"
                .formatted(
                        new UUID(batch.idHigh[event], batch.idLow[event]),
                        rules.population().tenant(batch.series[event]),
                        Instant.ofEpochMilli(batch.timeMs[event]),
                        why));
    }
}
