package dev.switchyard.core.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far the input logs may follow control's timeline. A node must take it from the same state of control's as its timeline, or
 * from a later one.
 *
 * @param revision of two, the higher is the later
 * @param floors null while there is no inbox, and so nothing to wait for
 * @param givenUp the inboxes that nothing waits for any more. They hear of it here, so no later than of the next tick.
 */
public record Hold(
        long revision,
        @Nullable Floors floors,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> givenUp) {
    public static final Hold NONE = new Hold(0, null);

    public Hold(long revision, @Nullable Floors floors) {
        this(revision, floors, List.of());
    }

    public Hold newest(Hold other) {
        return other.revision > revision ? other : this;
    }

    /** What that log's leader may be given. */
    public Timeline allowed(Timeline all, int log) {
        return floors == null ? all : upTo(all, floors.of(log));
    }

    /** They claim nothing if there are none. */
    public Floors knownFloors() {
        return Objects.requireNonNullElse(floors, Floors.all(0));
    }

    /**
     * The timeline of a log that stands at that floor. Most epochs may come early, since they name the boundary from which they
     * hold. But a log obeys a split or a widening at once, so that waits for the tick that follows it. An event's
     * {@code logged_by} then decides its log.
     */
    public static Timeline upTo(Timeline all, long lastS) {
        Timeline held = all.until(lastS);
        List<Epoch> epochs = all.routing().epochs();
        int given = epochs.size();
        for (int i = given - 1; i > 0 && epochs.get(i).effectiveFromS() > held.timeS(); i--) {
            long reroutedS = lastReroutedS(epochs.get(i));
            if (reroutedS >= held.timeS()) {
                given = i;
            }
        }
        return given == epochs.size() ? held : new Timeline(held.runs(), new Routing(epochs.subList(0, given)));
    }

    /** The tick after which the logs last split or a bucket was last widened, as of that epoch. */
    private static long lastReroutedS(Epoch epoch) {
        return Math.max(
                epoch.logs() == null ? -1 : epoch.logs().sinceS(),
                epoch.widths() == null ? -1 : epoch.widths().sinceS());
    }
}
