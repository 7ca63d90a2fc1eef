package dev.switchyard.connectors.file;

import java.util.Collections;
import java.util.Set;

/**
 * Tells from the text after an object whether it is only a part of an event. Such a part may be a valid event that lacks
 * its amount, and the mended one would be a duplicate. So in every layout, an object is no event if the text after it
 * reads as more of the same object. For one look at one object.
 */
final class DoubtfulEnd {
    private static final String BLANKS = " \t\r\n";
    private static final int NONE = -1;

    private final byte[] text;
    private final int start;
    private final int end;
    private boolean ranOut;

    /** The object lies from start to end, and the text goes on as far as the input is known. */
    DoubtfulEnd(byte[] text, int start, int end) {
        this.text = text;
        this.start = start;
        this.end = end;
    }

    /** Its last brace may have stood after a value, inside a number, or inside a string that a stray quote ended. */
    boolean goesOn() {
        int afterNumber = skip(end, "0123456789.eE+-");
        if (isRest(afterNumber, !endsLine(afterNumber))) {
            return true;
        }
        // Without the first check, each of a long line of empty objects would search all the rest.
        int afterString = at(skip(start + 1, BLANKS)) == '"' ? afterQuote(end) : NONE;
        return afterString != NONE && isRest(afterString, false) && !wholeEventFollows();
    }

    /** Whether more input could change what {@link #goesOn} has said. */
    boolean ranOut() {
        return ranOut;
    }

    /** A guess from its layout, for when nothing more has come. It only sets how long to wait. */
    boolean looksFinished(long column) {
        if (skip(end, BLANKS + ",") < text.length || !endsLine(end)) {
            return false;
        }
        for (int place = end - 2; isBlank(text[place]); place--) {
            if (text[place] == '\n') {
                return end - 2 - place <= column;
            }
        }
        return at(skip(end, BLANKS)) != ',' || !Collections.disjoint(own().names(), Set.of("data", "data_base64"));
    }

    /** @param adjoins whether the text shares the object's last line, and so is not what is left of a later one */
    private boolean isRest(int from, boolean adjoins) {
        int first = skip(from, BLANKS);
        boolean joined = adjoins || at(first) == ',';
        first = skip(first, BLANKS + ",");
        if (at(first) != '}' && !isName(first)) {
            return false;
        }
        Members rest = Members.read(text, first, text.length);
        if (isAnotherEvent(rest.names(), joined)) {
            return false;
        }
        ranOut |= rest.end() == Members.CUT;
        return rest.end() < 0 ? joined : adjoins || mayEndEvent(rest.end());
    }

    /** No event has a name twice, so such members are of the next one, which has lost its start. */
    private boolean isAnotherEvent(Set<String> names, boolean joined) {
        Members own = own();
        return !Collections.disjoint(names, joined ? own.leadingNames() : own.names())
                || Members.areOfTwoEvents(names, own.names());
    }

    /** Then the next quote begins that event's first name, and ends no string. */
    private boolean wholeEventFollows() {
        int next = skip(end, BLANKS + ",[]");
        if (at(next) != '{') {
            return false;
        }
        Members following = Members.read(text, next + 1, text.length);
        ranOut |= following.end() == Members.CUT;
        return following.end() >= 0 && Members.areOfTwoEvents(following.names(), own().names());
    }

    private boolean mayEndEvent(int from) {
        int next = at(skip(from, " \t\r,[]"));
        return next == '\n' || next == '{' || next == NONE;
    }

    private boolean isName(int from) {
        int after = at(from) == '"' ? afterQuote(from + 1) : NONE;
        return after != NONE && at(skip(after, BLANKS)) == ':';
    }

    private boolean endsLine(int from) {
        return at(skip(from, " \t\r,")) == '\n';
    }

    /** NONE if the line has no more quotes. */
    private int afterQuote(int from) {
        for (int place = from; at(place) != NONE && at(place) != '\n'; place += at(place) == '\\' ? 2 : 1) {
            if (at(place) == '"') {
                return place + 1;
            }
        }
        return NONE;
    }

    private Members own() {
        return Members.read(text, start + 1, end);
    }

    private int skip(int from, String characters) {
        int place = from;
        while (characters.indexOf(at(place)) >= 0) {
            place++;
        }
        return place;
    }

    private int at(int place) {
        ranOut |= place >= text.length;
        return place < text.length ? text[place] & 0xff : NONE;
    }

    private static boolean isBlank(byte b) {
        return BLANKS.indexOf(b) >= 0;
    }
}
