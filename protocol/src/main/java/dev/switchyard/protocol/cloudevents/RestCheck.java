package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.EventReader;
import org.jspecify.annotations.Nullable;

/** Holds the data and extensions of events that arrive as bytes to the rules for JSON. One thread at a time may use it. */
public final class RestCheck {
    private final EventParser parser = new EventParser();

    /** Why HTTP would have refused the event's data or extensions; null if it would not. */
    public @Nullable String problem(EventReader event) {
        if (event.rest().isEmpty()) {
            return null;
        }
        try {
            return parser.checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }
}
