package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;

/** The rests of a few hundred events, and where their values lie. An event is known by its place among them. */
final class RestBatch {
    /** Ends a chain. */
    static final int END = -1;

    final int[] starts;
    final int[] ends;

    /** The next event of the same shape. */
    final int[] chain;

    byte[] json = Bytes.EMPTY.array();

    // By field, and then by event.
    private int[][] valueStarts = {};
    private int[][] valueEnds = {};

    RestBatch(int capacity) {
        starts = new int[capacity];
        ends = new int[capacity];
        chain = new int[capacity];
    }

    int[] valueStarts(int field) {
        reach(field);
        return valueStarts[field];
    }

    int[] valueEnds(int field) {
        reach(field);
        return valueEnds[field];
    }

    private void reach(int field) {
        for (int known = valueStarts.length; known <= field; known++) {
            valueStarts = Arrays.copyOf(valueStarts, known + 1);
            valueEnds = Arrays.copyOf(valueEnds, known + 1);
            valueStarts[known] = new int[starts.length];
            valueEnds[known] = new int[starts.length];
        }
    }

    /** Finds the value that begins so many bytes after each event's cursor, and keeps the events that have one there. */
    int findValues(int field, int[] cursors, int skipped, int[] events, int count) {
        int[] from = valueStarts(field);
        int[] to = valueEnds(field);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int event = events[i];
            int start = cursors[event] + skipped;
            int end = JsonSpans.valueEnd(json, start, ends[event]);
            from[event] = start;
            to[event] = end;
            if (end >= 0) {
                events[kept++] = event;
            }
        }
        return kept;
    }

    /** Keeps the events that end so many bytes after their cursors. */
    int keepEnding(int[] cursors, int left, int[] events, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int event = events[i];
            if (cursors[event] + left == ends[event]) {
                events[kept++] = event;
            }
        }
        return kept;
    }

    void setValues(int event, JsonSpans found) {
        for (int field = 0; field < found.values; field++) {
            valueStarts(field)[event] = found.bounds[2 * field];
            valueEnds(field)[event] = found.bounds[2 * field + 1];
        }
    }
}
