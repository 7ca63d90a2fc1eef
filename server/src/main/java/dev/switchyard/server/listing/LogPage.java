package dev.switchyard.server.listing;

import dev.switchyard.core.listing.EventCursor;
import dev.switchyard.core.listing.EventPage;
import dev.switchyard.core.listing.EventQuery;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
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
     * @param width of the tenant's bucket, likewise
     * @param status of the HTTP reply; unless it is 200, {@code problem} says why
     */
    record Outcome(int count, @Nullable EventCursor next, int logs, int width, int status, String problem) {}

    static LogPage of(EventPage page, boolean ended, Order order, Routing routing, Settings settings) {
        int width = routing.widths().of(Partitioner.bucket(order.query().tenant()));
        return new LogPage(
                new Outcome(page.count(), ended ? null : page.cursor(), routing.logs(settings), width, 200, ""),
                page.json());
    }

    static LogPage refused(int status, String problem) {
        return new LogPage(new Outcome(0, null, 0, 1, status, problem), Bytes.EMPTY);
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
