package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Words;

/** The members of one object that are copied into an event's {@code rest}, where one byte of punctuation precedes each. */
final class KeptMembers {
    final Cuts cuts = new Cuts();

    /** Starts and ends. Members with only a comma between them are copied as one. */
    private final int[] spans = new int[2 * (EventScanner.MAX_KEYS + Attribute.values().length)];

    private int bounds;
    private int lastEnd;

    /** How many braces follow the last value. */
    private int closers;

    void clear() {
        cuts.count = 0;
        bounds = 0;
        lastEnd = Integer.MIN_VALUE;
        closers = 0;
    }

    boolean isEmpty() {
        return bounds == 0;
    }

    int closers() {
        return closers;
    }

    /** Call it before the member's values are cut. */
    void begin(int from) {
        cuts.mark = from - 1 - closers;
    }

    void end(int from, int end) {
        closers = end - cuts.mark;
        if (from != lastEnd + 1) {
            spans[bounds] = from;
            bounds += 2;
        }
        spans[bounds - 1] = end;
        lastEnd = end;
    }

    /** Writes each member after a comma, and returns where they end. */
    int copy(byte[] json, byte[] out, int from) {
        int at = from;
        for (int i = 0; i < bounds; i += 2) {
            int length = spans[i + 1] - spans[i];
            out[at] = ',';
            Words.copy(json, spans[i], out, at + 1, length);
            at += 1 + length;
        }
        return at;
    }
}
