package dev.switchyard.simulator.check;

import java.util.ArrayList;
import java.util.List;

/**
 * A stored event's identity counts by a copy that is logged no later than its {@code logged_by}, and a cluster closes only once
 * it has. That it counts only once is {@link EventsCountOnce}'s business.
 */
public final class StoredEventsCount {
    private record Promise(Usage event, long loggedByS, long ackedAtS) {}

    private final Referee referee;
    private final List<Promise> open = new ArrayList<>();
    private final List<Promise> all = new ArrayList<>();

    public StoredEventsCount(Referee referee) {
        this.referee = referee;
    }

    /** Call it as the inbox answers. */
    public void stored(Usage event, long loggedByS, long realTimeS) {
        Violation.unless(!event.identity().tenant().isEmpty(), "%s is stored, though invalid", event);
        Promise promise = new Promise(event, loggedByS, realTimeS);
        open.add(promise);
        all.add(promise);
    }

    public void check() {

        open.removeIf(this::isKept);

        long slowestS = referee.events.slowestS();
        boolean closed = referee.decisions.state().timeline().routing().closed();
        for (Promise promise : open) {
            Violation.unless(
                    promise.loggedByS >= slowestS && !closed,
                    "%s was stored to be logged by %d, but %s, and the logs have %s",
                    promise.event,
                    promise.loggedByS,
                    closed ? "the cluster is closed" : "every log is past that",
                    referee.events.of(promise.event.identity()));
        }
    }

    /** A restore forgets all inboxes, and senders resend only what was answered from {@code archived_through} on. */
    public void restoredInto(Referee heir, long archivedThroughS) {
        all.forEach(promise -> Violation.unless(
                promise.ackedAtS >= archivedThroughS
                        || !heir.events.of(promise.event.identity()).isEmpty(),
                "%s is lost, though archived_through is %d",
                promise,
                archivedThroughS));
    }

    /** If copies differ, either may win. But the stored one must not have become an adjustment. */
    private boolean isKept(Promise promise) {
        return referee.events.of(promise.event.identity()).stream()
                .anyMatch(copy -> copy.loggedAtS() <= promise.loggedByS
                        && !(copy.backfilled() && copy.event().equals(promise.event)));
    }

    /** How many events have been answered as stored. */
    public int made() {
        return all.size();
    }

    /** How many stored events have been seen to count. */
    public int kept() {
        return all.size() - open.size();
    }

    /** The log time of that log's committed entries. */
    public long timeS(int log) {
        return referee.events.timeS(log);
    }

    public long slowestS() {
        return referee.events.slowestS();
    }
}
