package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonParser;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of JSON into its events by quotes and brackets alone, and notes the line on which each starts. It takes
 * JSON Lines, arrays and objects that span lines. A broken line costs no other line its event. An object that
 * lacks its end swallows the lines after it, so once it proves broken, they are read again.
 */
final class EventSplitter {
    static final int MAX_EVENT_BYTES = 1 << 20;
    private static final int LOOKAHEAD_BYTES = 4096;
    private static final long NONE = -1;

    /** Either an event's text, which may not be valid, or a problem. */
    record Piece(long line, Bytes text, @Nullable String problem) {}

    private enum Place {
        BETWEEN,
        IN_OBJECT,
        /** In something that is no object. It runs to the end of the line, the array's next comma, or an object after an end. */
        IN_STRAY
    }

    private final boolean mayPause;
    private boolean ended;
    private List<Piece> pieces = new ArrayList<>();
    /** What earlier chunks left unfinished, and then the newest. */
    private byte[] chunk = {};

    private int at;
    private Place place = Place.BETWEEN;
    private long line = 1;
    private long lineStart;
    /** The column of the line's first character that is not blank, or NONE before it. */
    private long indent = NONE;
    /** Whether the line has had only what may stand before an event. */
    private boolean atLineStart = true;
    /** The same, but the line may also have ended things, as in <code>}, {</code>. */
    private boolean afterEnds = true;

    private long pieceLine;
    private long pieceColumn;
    private long pieceIndent;
    /** Negative once the start of a piece that is too long has been dropped. */
    private long pieceStart;

    private int openArrays;
    private int depth;
    private int listsInPiece;
    private boolean quoted;
    private boolean escaped;
    private boolean valueExpected;
    /** Whether the object has a later line that does not start an object, as no line of JSON Lines has. */
    private boolean spansLines;
    /** Whether its first line has nothing after the brace, so that its end should stand on a line of its own too. */
    private boolean opensAlone;
    /** The first place in the object at which the next event may have begun instead. */
    private @Nullable Restart restart;

    /** The last line on which more members would show that a stray brace has ended the last piece early, or NONE. */
    private long doubtThroughLine = NONE;
    /** The line on which the last piece ended, if only what sound events often have there has prolonged the doubt. */
    private long mildDoubtLine = NONE;

    /** Whether only blanks have followed an object, and it can wait to see if its next line begins with a comma. */
    private boolean commaMayFollow;

    private record Restart(long offsetInPiece, long line, long column, long indent) {}

    /** @param mayPause whether the next line can be so long in coming that an event should not wait for it */
    EventSplitter(boolean mayPause) {
        this.mayPause = mayPause;
    }

    /** Returns the pieces that end in these bytes, which it copies, but for one whose end is still in doubt. */
    List<Piece> feed(Bytes bytes) {
        int dropped = firstNeeded();
        byte[] joined = Arrays.copyOfRange(chunk, dropped, chunk.length + bytes.length());
        System.arraycopy(bytes.array(), bytes.offset(), joined, chunk.length - dropped, bytes.length());
        at -= dropped;
        chunk = joined;
        pieceStart -= dropped;
        lineStart -= dropped;
        scan();
        if (mayPause && isLikelyWhole()) {
            doubtThroughLine = NONE;
        }
        List<Piece> taken = takePieces();
        if (isEndInDoubt() || commaMayFollow) {
            pieces.add(taken.remove(taken.size() - 1));
        }
        return taken;
    }

    List<Piece> finish() {
        scanToEnd();
        while (place != Place.BETWEEN) {
            endBroken();
            scan();
        }
        if (openArrays > 0) {
            pieces.add(new Piece(line, Bytes.EMPTY, "the input ends before the array's closing ]; is it cut short?"));
        }
        return takePieces();
    }

    /** In place of {@link #finish}, if the rest cannot be read. */
    List<Piece> cutOff(String problem) {
        scanToEnd();
        pieces.add(new Piece(line, Bytes.EMPTY, problem));
        return takePieces();
    }

    private int firstNeeded() {
        return place == Place.BETWEEN || at - pieceStart > MAX_EVENT_BYTES ? at : (int) pieceStart;
    }

    private void scanToEnd() {
        ended = true;
        scan();
    }

    private void scan() {
        while (true) {
            skipText();
            if (restart != null && at - pieceStart > MAX_EVENT_BYTES) {
                endBroken();
            } else if (at < chunk.length && !needsRestOfLine()) {
                step();
            } else {
                return;
            }
        }
    }

    /** Most bytes are inside strings, and change nothing. */
    private void skipText() {
        if (quoted && !escaped) {
            int next = at;
            while (next < chunk.length && chunk[next] != '"' && chunk[next] != '\\' && chunk[next] != '\n') {
                next++;
            }
            at = next;
        }
    }

    /** Takes one byte, or ends a broken piece and goes back to where the next may begin. */
    private void step() {
        byte b = chunk[at];
        if (b == '\n' && (quoted || place == Place.IN_STRAY)) {
            endBroken();
            return;
        }
        if (b == '\n') {
            line++;
            lineStart = at + 1L;
            indent = NONE;
            atLineStart = true;
            afterEnds = true;
        } else if (quoted) {
            quoted = escaped || b != '"';
            escaped = !escaped && b == '\\';
        } else if (!isBlank(b)) {
            indent = indent == NONE ? at - lineStart : indent;
            if (place == Place.IN_OBJECT && provesBroken(b)) {
                endBroken();
                return;
            }
            switch (place) {
                case BETWEEN -> between(b);
                case IN_OBJECT -> inObject(b);
                case IN_STRAY -> inStray(b);
            }
            quoted = b == '"';
            valueExpected = b == ':' || b == '[' || (b == ',' && listsInPiece > 0);
            atLineStart &= b == ',' || b == '[';
            afterEnds &= b == ',' || b == '[' || b == ']' || b == '}';
        }
        at++;
    }

    /** Files that were joined may have a byte order mark at the start of any line. */
    private boolean isBlank(byte b) {
        if (atLineStart && (b == (byte) 0xEF || b == (byte) 0xBB || b == (byte) 0xBF)) {
            lineStart++;
            return true;
        }
        return b == ' ' || b == '\t' || b == '\r';
    }

    private void between(byte b) {
        if (b == '}') {
            refuseIfEndedEarly();
        } else if (b == ',' && (isEndInDoubt() || commaMayFollow) && doubtThroughLine < Long.MAX_VALUE) {
            doubtThroughLine = Long.MAX_VALUE;
            mildDoubtLine = line;
        } else if (b != ',' && b != '"') {
            doubtThroughLine = NONE;
        }
        commaMayFollow = false;
        if (b == '[') {
            openArrays++;
        } else if (b == ']' && openArrays > 0) {
            openArrays--;
        } else if (b != ',') {
            place = b == '{' ? Place.IN_OBJECT : Place.IN_STRAY;
            pieceStart = at;
            pieceLine = line;
            pieceColumn = at - lineStart;
            pieceIndent = indent;
            depth = 1;
            listsInPiece = 0;
            spansLines = false;
            opensAlone = true;
        }
    }

    /** Also notes where to restart. What is indented under an object's own lines is a part of it, and never an event. */
    private boolean provesBroken(byte b) {
        boolean eventMayBegin = atLineStart ? indent <= pieceColumn || !spansLines : afterEnds && indent <= pieceIndent;
        if (b == '{' && restart == null && eventMayBegin) {
            restart = new Restart(at - pieceStart, line, at - lineStart, indent);
        }
        spansLines |= atLineStart && b != '{' && b != ',' && b != '[';
        if (restart == null) {
            return false;
        }
        return b == '{' ? !valueExpected : b == '}' && depth == 1 && !isJsonThroughHere();
    }

    private boolean isJsonThroughHere() {
        try (JsonParser parser = Json.MAPPER.createParser(chunk, (int) pieceStart, (int) (at + 1 - pieceStart))) {
            parser.nextToken();
            parser.skipChildren();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void inObject(byte b) {
        opensAlone &= line > pieceLine;
        if (b == '{') {
            depth++;
        } else if (b == '}' && --depth == 0) {
            endPiece(at + 1);
            doubtThroughLine = opensAlone && (!atLineStart || indent > pieceIndent) ? Long.MAX_VALUE : line;
            mildDoubtLine = atLineStart ? NONE : line;
            commaMayFollow = !mayPause;
        } else if (b == '[') {
            listsInPiece++;
        } else if (b == ']') {
            listsInPiece--;
        }
    }

    private boolean isEndInDoubt() {
        return line <= doubtThroughLine;
    }

    /** What stands before the brace may be a valid event that lacks its amount, and its mended line would be a duplicate. */
    private void refuseIfEndedEarly() {
        if (isEndInDoubt()) {
            Piece half = pieces.remove(pieces.size() - 1);
            pieces.add(new Piece(half.line, half.text, "the event has a } too many"));
            doubtThroughLine = NONE;
        }
    }

    private boolean isLikelyWhole() {
        return isEndInDoubt()
                && place == Place.BETWEEN
                && mildDoubtLine != NONE
                && line > mildDoubtLine
                && lastNames().stream()
                        .anyMatch(name -> name.equalsIgnoreCase("data") || name.equalsIgnoreCase("data_base64"));
    }

    private Set<String> lastNames() {
        return MemberNames.of(pieces.get(pieces.size() - 1).text);
    }

    private boolean needsRestOfLine() {
        return place == Place.IN_STRAY
                && !quoted
                && chunk[at] == ':'
                && isEndInDoubt()
                && !ended
                && lineEnd() == chunk.length;
    }

    /** Looks only so far ahead, since one line may hold all events. */
    private int lineEnd() {
        int end = at;
        while (end < chunk.length && end - at < LOOKAHEAD_BYTES && chunk[end] != '\n') {
            end++;
        }
        return end;
    }

    /** If the stray has a member that the last piece has too, it is the next event, which has lost its start. */
    private boolean continuesLastPiece() {
        int from = (int) Math.max(0, pieceStart);
        Set<String> names = MemberNames.ofRest(new Bytes(chunk, from, lineEnd() - from));
        return !names.isEmpty() && Collections.disjoint(names, lastNames());
    }

    private void inStray(byte b) {
        if (b == ':' && isEndInDoubt()) {
            if (continuesLastPiece()) {
                refuseIfEndedEarly();
            }
            doubtThroughLine = NONE;
        }
        if ((openArrays > 0 && (b == ',' || b == ']')) || (afterEnds && b == '{')) {
            endPiece(at);
            between(b);
        }
    }

    private void endBroken() {
        if (restart != null) {
            at = (int) (pieceStart + restart.offsetInPiece);
            line = restart.line;
            lineStart = at - restart.column;
            indent = restart.indent;
        }
        endPiece(at);
    }

    private void endPiece(int end) {
        pieces.add(
                end - pieceStart <= MAX_EVENT_BYTES
                        ? new Piece(pieceLine, new Bytes(chunk, (int) pieceStart, (int) (end - pieceStart)), null)
                        : new Piece(pieceLine, Bytes.EMPTY, "the event is longer than " + MAX_EVENT_BYTES + " bytes"));
        place = Place.BETWEEN;
        restart = null;
        doubtThroughLine = NONE;
        mildDoubtLine = NONE;
        quoted = false;
        escaped = false;
    }

    private List<Piece> takePieces() {
        List<Piece> taken = pieces;
        pieces = new ArrayList<>();
        return taken;
    }
}
