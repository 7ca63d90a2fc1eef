package dev.switchyard.simulator.check;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Promise 1: a verdict is true of the committed log, and the log holds an identity once while it must be remembered. */
final class EventsCountOnce {
    private final Settings settings;
    private final AcceptedEvents events;
    private final Set<AcceptedEvents.Acceptance> acknowledged = new HashSet<>();

    EventsCountOnce(Settings settings, AcceptedEvents events) {
        this.settings = settings;
        this.events = events;
    }

    void logged(AcceptedEvents.Acceptance next) {
        Usage event = next.event();
        for (AcceptedEvents.Acceptance earlier : events.of(event.identity())) {
            Violation.unless(!isRemembered(earlier, next.loggedAtS()), "accepted twice: %s and %s", earlier, next);
            Violation.unless(
                    earlier.event().timeNanos() != event.timeNanos() || !(next.backfilled() || earlier.backfilled()),
                    "billed twice: %s and %s",
                    earlier,
                    next);
        }
        Violation.unless(
                isLate(event, next.loggedAtS()) == next.backfilled() && !isEarly(event, next.loggedAtS()),
                "accepted out of time: %s",
                next);
    }

    void answered(Usage event, Verdict verdict, long loggedAtS) {
        List<AcceptedEvents.Acceptance> known = events.of(event.identity());
        boolean holds = switch (verdict) {
            case ACCEPTED, ADJUSTED ->
                known.stream()
                        .anyMatch(each -> each.loggedAtS() == loggedAtS
                                && each.backfilled() == (verdict == Verdict.ADJUSTED)
                                && each.event().matches(event.timeNanos(), event.valueOrZero())
                                && acknowledged.add(each));
            case DUPLICATE -> !known.isEmpty();
            case TOO_LATE -> isLate(event, loggedAtS) && mayBeForgotten(known, loggedAtS);
            case TOO_EARLY -> isEarly(event, loggedAtS) && mayBeForgotten(known, loggedAtS);
            case INVALID -> event.identity().tenant().isEmpty();
            case UNKNOWN -> true;
            case STORED -> false;
        };
        Violation.unless(holds, "%s at %d for %s, but the log has %s", verdict, loggedAtS, event, known);
    }

    private boolean mayBeForgotten(List<AcceptedEvents.Acceptance> known, long timeS) {
        return known.stream().noneMatch(each -> each.loggedAtS() < timeS && isRemembered(each, timeS));
    }

    /** For more than {@code lateness} after both its time and its acceptance, and outages do not count. */
    private boolean isRemembered(AcceptedEvents.Acceptance accepted, long timeS) {
        return timeS <= Math.max(accepted.event().timeS(), accepted.loggedAtS()) + settings.latenessS()
                || events.served(accepted) - accepted.served() <= settings.latenessS();
    }

    private boolean isLate(Usage event, long timeS) {
        return event.timeS() < timeS - settings.latenessS();
    }

    private boolean isEarly(Usage event, long timeS) {
        return event.timeNanos() > (timeS + settings.maxFutureS()) * EventFormat.NANOS_PER_SECOND;
    }
}
