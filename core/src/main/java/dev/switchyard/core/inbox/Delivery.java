package dev.switchyard.core.inbox;

import dev.switchyard.core.partition.Intake;
import dev.switchyard.protocol.Bytes;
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

    /** The run as a home takes it with that intake. */
    public Bytes dated() {
        return new Encoder(events.length() + Long.BYTES)
                .putVarint(loggedByS)
                .putRaw(events)
                .bytes();
    }
}
