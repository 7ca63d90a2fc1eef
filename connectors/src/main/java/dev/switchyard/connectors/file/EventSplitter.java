package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonParser;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of JSON into its events by quotes and brackets alone, and notes the line on which each starts. It takes
 * JSON Lines, arrays and objects that span lines. A broken line costs no other line its event. An object that
 * lacks its end swallows the lines after it, so once it proves broken, they are read again. An object
 * is given out only once the text on both sides shows that it is all of its event.
 */
final class EventSplitter {
    static final int MAX_EVENT_BYTES = 1 << 20;
    private static final Duration SHORT_WAIT = Duration.ofMillis(200);
    private static final Duration LONG_WAIT = Duration.ofSeconds(5);
    private static final long NONE = -1;

    /** Either an event's text, which may not be valid, or a problem. */
    record Piece(long line, Bytes text, @Nullable String problem) {}

    private enum Place {
        BETWEEN,
        IN_OBJECT,
        /** In something that is no object. It runs to the end of the line, the array's next comma, or an object after an end. */
        IN_STRAY
    }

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
    /** The first place in the object at which the next event may have begun instead. */
    private @Nullable Restart restart;

    private final List<DoubtfulStart> doubtfulStarts = new ArrayList<>();

    /** Set while it stands at an object's last brace, and needs to see what follows. */
    private @Nullable Duration patience;

    private boolean outOfPatience;

    private record Restart(long offsetInPiece, long line, long column, long indent) {}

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
        return takePieces();
    }

    /** How long an object whose end is in doubt should wait for a quiet pipe. Null if there is none. */
    @Nullable
    Duration patience() {
        return patience;
    }

    /** Judges that object by what has come so far. */
    List<Piece> stopWaiting() {
        outOfPatience = patience != null;
        scan();
        return takePieces();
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
        patience = null;
        while (patience == null) {
            skipText();
            if (restart != null && at - pieceStart > MAX_EVENT_BYTES) {
                endBroken();
            } else if (at < chunk.length) {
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
                doubtStartHere();
                endBroken();
                return;
            }
            switch (place) {
                case BETWEEN -> between(b);
                case IN_OBJECT -> inObject(b);
                case IN_STRAY -> inStray(b);
            }
            if (patience != null) {
                return;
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
        if (b == '{') {
            depth++;
        } else if (b == '}' && depth == 1) {
            endObjectOrWait();
        } else if (b == '}') {
            depth--;
        } else if (b == '[') {
            listsInPiece++;
        } else if (b == ']') {
            listsInPiece--;
        }
    }

    private void endObjectOrWait() {
        int end = at + 1;
        if (end - pieceStart > MAX_EVENT_BYTES) {
            endPiece(end, null);
            return;
        }
        DoubtfulEnd object = new DoubtfulEnd(chunk, (int) pieceStart, end);
        boolean goesOn = object.goesOn();
        if (object.ranOut() && !ended && !outOfPatience && chunk.length - end <= MAX_EVENT_BYTES) {
            patience = object.looksFinished(pieceColumn) ? SHORT_WAIT : LONG_WAIT;
        } else if (goesOn) {
            endPiece(end, "the event has a } too many");
        } else {
            endPiece(end, isSecondHalf(end) ? "this may be only the rest of the broken event before it" : null);
        }
    }

    private void doubtStartHere() {
        doubtfulStarts.removeIf(
                start -> start.line() < pieceLine || (start.line() == pieceLine && start.column() <= pieceColumn));
        Bytes head = textUntil(at);
        DoubtfulStart start = head == null ? null : DoubtfulStart.after(head, line, at - lineStart);
        if (start != null) {
            doubtfulStarts.add(start);
        }
    }

    private boolean isSecondHalf(int end) {
        for (DoubtfulStart start : doubtfulStarts) {
            if (start.line() == pieceLine && start.column() == pieceColumn) {
                return start.beginsHalf(
                        Members.read(chunk, (int) pieceStart + 1, end).names());
            }
        }
        return false;
    }

    private void inStray(byte b) {
        if ((openArrays > 0 && (b == ',' || b == ']')) || (afterEnds && b == '{')) {
            endPiece(at, null);
            between(b);
        }
    }

    private void endBroken() {
        if (restart != null) {
            at = (int) (pieceStart + restart.offsetInPiece);
            line = restart.line;
            lineStart = at - restart.column;
            indent = restart.indent;
            doubtStartHere();
        }
        endPiece(at, null);
    }

    /** Null if the piece is too long. */
    private @Nullable Bytes textUntil(int end) {
        return end - pieceStart <= MAX_EVENT_BYTES
                ? new Bytes(chunk, (int) pieceStart, (int) (end - pieceStart))
                : null;
    }

    private void endPiece(int end, @Nullable String problem) {
        Bytes text = textUntil(end);
        pieces.add(
                text != null
                        ? new Piece(pieceLine, text, problem)
                        : new Piece(pieceLine, Bytes.EMPTY, "the event is longer than " + MAX_EVENT_BYTES + " bytes"));
        place = Place.BETWEEN;
        restart = null;
        outOfPatience = false;
        quoted = false;
        escaped = false;
    }

    private List<Piece> takePieces() {
        List<Piece> taken = pieces;
        pieces = new ArrayList<>();
        return taken;
    }
}
