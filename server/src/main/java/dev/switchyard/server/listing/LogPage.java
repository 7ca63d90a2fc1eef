package dev.switchyard.server.listing;

import dev.switchyard.core.listing.EventCursor;
import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.listing.EventQuery;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What one log's leader has found.
 *
 * @param events their JSON objects, with commas between them
 */
record LogPage(Outcome outcome, Bytes events) {
    static final int METHOD = 120;

    /** @param limit 0 only asks whether the span is kept */
    record Order(EventQuery query, EventCursor after, int limit) {}

    /**
     * @param next null if the log has no more
     * @param logs how many there are, as far as this one knows
     * @param status of the HTTP reply; unless it is 200, {@code problem} says why
     */
    record Outcome(int count, @Nullable EventCursor next, int logs, int status, String problem) {}

    static LogPage of(EventPage page, boolean ended, int logs) {
        return new LogPage(new Outcome(page.count(), ended ? null : page.cursor(), logs, 200, ""), page.json());
    }

    static LogPage refused(int status, String problem) {
        return new LogPage(new Outcome(0, null, 0, status, problem), Bytes.EMPTY);
    }

    Bytes encode() {
        return new Encoder(events.length() + 256)
                .putJson(outcome)
                .putRaw(events)
                .bytes();
    }

    static LogPage decode(Bytes reply) {
        Decoder in = new Decoder(reply);
        return new LogPage(in.getJson(Outcome.class), in.getRest());
    }
}
