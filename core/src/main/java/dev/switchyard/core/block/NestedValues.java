package dev.switchyard.core.block;

import java.util.IdentityHashMap;

/** The maps and lists that a job has been given for the event at hand. It may change them, and must then get the same ones again. */
final class NestedValues {
    private final IdentityHashMap<Keys, Object> given = new IdentityHashMap<>(4);
    private int event = -1;

    /** The value that this member was given first. */
    Object first(int ofEvent, Keys member, Object fresh) {
        if (ofEvent != event) {
            given.clear();
            event = ofEvent;
        }
        Object earlier = given.putIfAbsent(member, fresh);
        return earlier == null ? fresh : earlier;
    }
}
