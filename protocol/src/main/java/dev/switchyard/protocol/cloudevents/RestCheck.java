package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.EventReader;
import org.jspecify.annotations.Nullable;

/** Holds the data and extensions of events that arrive as bytes to the rules for JSON. Only the thread that made it may use it. */
public final class RestCheck {
    private final Stencils stencils = Stencils.ofRests();
    private final EventParser parser = new EventParser(stencils);

    /** Why HTTP would have refused the event's data or extensions; null if it would not. */
    public @Nullable String problem(EventReader event) {
        int end = event.restOffset() + event.restLength();
        if (event.restLength() == 0
                || (stencils.fit(event.array(), event.restOffset(), end) != null && stencils.end() == end)) {
            return null;
        }
        try {
            return parser.checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }
}
