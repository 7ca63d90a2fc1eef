package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** Holds the data and extensions of events that arrive as bytes to the rules for JSON. One thread may use it. */
public final class RestCheck {
    private final RestScanner scanner = new RestScanner();
    private final EventParser parser = new EventParser();

    /** Why HTTP would have refused the event's data or extensions; otherwise null. */
    public @Nullable String problem(EventReader event) {
        if (event.hasPackedRest()) {
            throw new MalformedException("only a node may pack an event's data"); // A leader trusts it unread.
        }
        return event.restLength() == 0 || scanner.isPlain(event.array(), event.restOffset(), event.restLength())
                ? null
                : parse(event);
    }

    private @Nullable String parse(EventReader event) {
        try {
            return parser.checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }
}
