package dev.switchyard.core.inbox;

import dev.switchyard.core.partition.Intake;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * Stored events on their way to their home.
 *
 * @param due whether the home has turned them away before, and its time now waits for them
 */
public record Delivery(int home, long loggedByS, boolean due, Bytes events) {
    public Intake intake() {
        return due ? Intake.DUE : Intake.STORED;
    }

    /** For the home's node. The home itself travels beside it. */
    public Bytes encode() {
        return new Encoder(events.length() + 2 * Long.BYTES)
                .putBoolean(due)
                .putVarint(loggedByS)
                .putRaw(events)
                .bytes();
    }

    public static Delivery decode(int home, Bytes bytes) {
        Decoder in = new Decoder(bytes);
        boolean due = in.getBoolean();
        return new Delivery(home, in.getVarint(), due, in.getRest());
    }

    /** As {@link #dated}, with no copy. */
    public static Bytes datedIn(Bytes encoded) {
        return new Bytes(encoded.array(), encoded.offset() + 1, encoded.length() - 1);
    }

    /** The run as a home takes it with that intake. */
    public Bytes dated() {
        return new Encoder(events.length() + Long.BYTES)
                .putVarint(loggedByS)
                .putRaw(events)
                .bytes();
    }
}
