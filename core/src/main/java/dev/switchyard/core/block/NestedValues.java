package dev.switchyard.core.block;

import java.util.HashMap;
import java.util.Map;

/** The maps and lists that a job has been given for the event at hand. It may change them, and must then get the same ones again. */
final class NestedValues {
    private final Map<Long, Object> given = new HashMap<>(4);
    private int event = -1;

    /** The value that a member, known by its piece's place and its key there, was given first. */
    Object first(int ofEvent, int piece, int key, Object fresh) {
        if (ofEvent != event) {
            given.clear();
            event = ofEvent;
        }
        Object earlier = given.putIfAbsent((long) piece << 32 | key, fresh);
        return earlier == null ? fresh : earlier;
    }

    void forget() {
        event = -1;
    }
}
