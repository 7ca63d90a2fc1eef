package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Holds the data and extensions of events that arrive as bytes to the rules for JSON. One thread may use it. */
public final class RestCheck {
    private final RestScanner scanner = new RestScanner();
    private final EventParser parser = new EventParser();

    /** Why HTTP would have refused the event's data or extensions, or that its cuts are untrue; otherwise null. */
    public @Nullable String problem(EventReader event) {
        if (event.restLength() == 0 && event.cutsLength() == 0) {
            return null;
        }
        Bytes cuts = scanner.cut(event.array(), event.restOffset(), event.restLength());
        String problem = cuts.isEmpty() || scanner.hasInterpretedKey() ? parse(event) : null;
        // A job would find other fields than the text has.
        boolean untrue = event.cutsLength() > 0
                && !(event.cutsLength() == cuts.length()
                        && Words.same(event.array(), event.cutsOffset(), cuts.array(), 0, cuts.length()));
        return problem == null && untrue ? "the event misstates where the values of its data lie" : problem;
    }

    private @Nullable String parse(EventReader event) {
        try {
            return parser.checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }
}
