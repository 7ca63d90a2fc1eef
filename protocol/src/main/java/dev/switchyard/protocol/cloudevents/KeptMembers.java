package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Words;

/** The members of one object that are copied into an event's {@code rest}, where one byte of punctuation precedes each. */
final class KeptMembers {

    /** Starts and ends. Members with only a comma between them are copied as one. */
    private final int[] spans = new int[2 * (EventScanner.MAX_KEYS + Attribute.values().length)];

    private int bounds;
    private int lastEnd;

    void clear() {

        bounds = 0;
        lastEnd = Integer.MIN_VALUE;
    }

    boolean isEmpty() {
        return bounds == 0;
    }

    void add(int from, int end) {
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
