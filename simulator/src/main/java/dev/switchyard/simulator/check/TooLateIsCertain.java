package dev.switchyard.simulator.check;

/** An event that is too late, and not said to have perhaps counted, has never counted with that time on any leader. */
final class TooLateIsCertain {
    private final AcceptedEvents events;

    TooLateIsCertain(AcceptedEvents events) {
        this.events = events;
    }

    void neverCounted(Usage event, long loggedAtS) {
        for (AcceptedEvents.Acceptance earlier : events.of(event.identity())) {
            Violation.unless(
                    earlier.event().timeNanos() != event.timeNanos() || earlier.loggedAtS() >= loggedAtS,
                    "at %d, %s is said to have never counted, but the log has %s",
                    loggedAtS,
                    event,
                    earlier);
        }
    }
}
