package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.EventFormat;

/** Where the values lie in some JSON, as a scan finds them. {@link EventFormat} says how they travel. */
final class Cuts {
    /** The last slot takes all that are too many. */
    private final int[] cuts = new int[EventFormat.MAX_CUTS + 1];

    int count;

    /** Where the next value's lead begins. */
    int mark;

    void add(int valueFrom, int valueEnd) {
        cuts[Math.min(count++, EventFormat.MAX_CUTS)] = EventFormat.cut(valueFrom - mark, valueEnd - valueFrom);
        mark = valueEnd;
    }

    /** For text that will stand before all of it. */
    void lengthenFirstLead(int bytes) {
        if (cuts[0] >= 0) {
            cuts[0] = EventFormat.cut(EventFormat.leadLength(cuts[0]) + bytes, EventFormat.valueLength(cuts[0]));
        }
    }

    /** They must not be too many, and need a word of room after them. Returns false if one is too long. */
    boolean writeTo(byte[] out, int at) {
        int all = 0;
        for (int i = 0; i < count; i++) {
            all |= cuts[i];
            EventFormat.putCut(out, at + i * EventFormat.CUT_BYTES, cuts[i]);
        }
        return all >= 0;
    }
}
