package dev.switchyard.core.block;

import dev.switchyard.protocol.Words;

/** Finds where JSON values end. It checks nothing else, and is safe on any bytes. Each method gives -1 if it cannot say. */
final class JsonSpans {
    /** Objects inside more than this are values like any other. */
    private static final int MAX_DEPTH = 4;

    /** The start and the end of each value that was found. */
    final int[] bounds = new int[2 * Shape.MAX_FIELDS];

    int values;

    /** Finds the values in an object and in the objects inside it. Returns false if it is none, or has too many. */
    boolean cut(byte[] json, int from, int end) {
        values = 0;
        return json[from] == '{' && object(json, from, end, 1) == end;
    }

    private int object(byte[] json, int from, int end, int depth) {
        int at = skipSpace(json, from + 1, end);
        for (boolean more = at < end && json[at] != '}'; more; ) {
            at = member(json, at, end, depth);
            if (at < 0) {
                return -1;
            }
            at = skipSpace(json, at, end);
            more = at < end && json[at] == ',';
            at = more ? skipSpace(json, at + 1, end) : at;
        }
        return at < end && json[at] == '}' ? at + 1 : -1;
    }

    private int member(byte[] json, int from, int end, int depth) {
        int at = from < end && json[from] == '"' ? stringEnd(json, from, end) : -1;
        at = at < 0 ? end : skipSpace(json, at, end);
        if (at == end || json[at] != ':' || values == Shape.MAX_FIELDS) {
            return -1;
        }
        at = skipSpace(json, at + 1, end);
        if (at < end && json[at] == '{' && depth < MAX_DEPTH) {
            return object(json, at, end, depth + 1);
        }
        bounds[2 * values] = at;
        at = valueEnd(json, at, end);
        bounds[2 * values++ + 1] = at;
        return at;
    }

    static int valueEnd(byte[] json, int from, int end) {
        if (from >= end) {
            return -1;
        }
        byte first = json[from];
        if (first == '"') {
            return stringEnd(json, from, end);
        }
        return first == '[' || first == '{' ? bracketsEnd(json, from, end) : literalEnd(json, from, end);
    }

    private static int stringEnd(byte[] json, int from, int end) {
        int at = from + 1;
        while (at < end) {
            long word = Words.at(json, at);
            long found = Words.mark(word, '"') | Words.mark(word, '\\');
            if (found == 0) {
                at += Long.BYTES;
                continue;
            }
            at += Words.first(found);
            if (json[at] == '"') {
                return at < end ? at + 1 : -1;
            }
            at += 2;
        }
        return -1;
    }

    private static int literalEnd(byte[] json, int from, int end) {
        for (int at = from; at < end; at += Long.BYTES) {
            long word = Words.at(json, at);
            long spaces = (word - Words.ONES * '!') & ~word & Words.HIGH_BITS;
            long found = Words.mark(word, ',') | Words.mark(word, '}') | spaces;
            if (found != 0) {
                int stop = at + Words.first(found);
                return stop > from && stop < end ? stop : -1;
            }
        }
        return -1;
    }

    private static int bracketsEnd(byte[] json, int from, int end) {
        int depth = 0;
        for (int at = from; at >= 0 && at < end; ) {
            byte next = json[at];
            at = next == '"' ? stringEnd(json, at, end) : at + 1;
            depth += next == '[' || next == '{' ? 1 : next == ']' || next == '}' ? -1 : 0;
            if (depth == 0) {
                return at;
            }
        }
        return -1;
    }

    private static int skipSpace(byte[] json, int from, int end) {
        int at = from;
        while (at < end && (json[at] == ' ' || json[at] == '\n' || json[at] == '\r' || json[at] == '\t')) {
            at++;
        }
        return at;
    }
}
