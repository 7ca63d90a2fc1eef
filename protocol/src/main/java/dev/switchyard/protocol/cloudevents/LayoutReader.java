package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.HexPattern;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import java.util.Objects;

/**
 * Reads events that are spelled as one of the {@link Layouts}, one after another, and writes their rows. Each step expects a value
 * like its last one, which it then checks and packs in one look. Any other value goes the general way.
 *
 * <p>It is one flat loop on purpose. The same steps behind the general scanner's calls gained nothing. See
 * journal/blocks-from-the-gateway.md.
 */
final class LayoutReader extends RestPacker {
    private static final int USUAL_TIME = "2027-01-04T10:05:59.123Z".length();
    private static final int UTC_END = 'Z' | '"' << Byte.SIZE;

    /** What one event's expected values can take, so that they need not ask for room. */
    private static final int EXPECTED_BYTES = Layouts.MAX_VALUES * (PackedRest.HEAD_BYTES + HexPattern.MAX_BYTES);

    final ScannedEvent event = new ScannedEvent();

    /** How many events the last call has read. */
    int count;

    // Of the event that is being read.
    private boolean hasUuid;
    private long uuidFirst;
    private long uuidSecond;
    private long digits;

    /** {@link EventFormat#WIDE} for any amount that is no {@link ShortNumber}. */
    private int scale;

    LayoutReader(PieceTable pieces) {
        super(pieces);
        room(EXPECTED_BYTES);
    }

    /** Appends the event that starts here, and returns where it ends. Or it appends nothing, and returns -1. */
    int readOne(int from, Encoder run) {
        return read(json, from, run);
    }

    /**
     * Appends the events that follow one which has ended here, as long as it can. Returns where the last of them ends.
     *
     * @param inArray whether commas part them
     */
    int readOn(int from, boolean inArray, int most, Encoder run) {
        byte[] text = json;
        int end = from;
        int events = 0;
        for (; events < most && end < limit && (!inArray || text[end] == ','); events++) {
            int next = read(text, skipSpace(inArray ? end + 1 : end), run);
            if (next < 0) {
                break;
            }
            end = next;
        }
        count = events;
        return end;
    }

    private int read(byte[] text, int from, Encoder run) {
        clear();
        scale = EventFormat.ABSENT;
        digits = 0;
        event.clear();
        Layouts.Step step = layouts.first();
        for (int at = from, end = limit; at < end && step != null; step = step.next) {
            long first = fixedAt(text, at);
            long second = fixedAt(text, at + Long.BYTES);
            while (!step.begins(first, second)) {
                step = step.otherwise;
                if (step == null) {
                    return -1;
                }
            }
            at += step.length;
            switch (step.expected) {
                case Layouts.NAME -> at = name(text, at, step.span());
                case Layouts.ID -> at = id(text, at);
                case Layouts.TIME -> at = time(text, at);
                case Layouts.AMOUNT -> at = amount(text, at);
                case Layouts.WORD -> at = word(text, at, step);
                case Layouts.HEX -> at = hex(text, at, step);
                case Layouts.DECIMAL -> at = decimal(text, at, step);
                case Layouts.PACKED -> at = anyValue(at, step);
                case Layouts.END -> {
                    return at <= end && write(text, at - from, run) ? at : -1;
                }
                default -> {}
            }
        }
        return -1;
    }

    /** As do the next two, it stops at the closing quote, with which the next step's text begins. */
    private int name(byte[] text, int from, ScannedEvent.Span name) {
        int end = plainEnd(from);
        if (text[end] != '"') {
            end = unusualEnd(end);
            event.hasUnusualName = true;
        }
        name.set(from, end);
        return end;
    }

    private int id(byte[] text, int from) {
        if (EventFormat.hasUuidDashes(text, from, EventFormat.UUID_CHARS)) {
            long first = Words.hex(fixedAt(text, from));
            long second = Words.hex(EventFormat.aroundDash(text, from + 13));
            long third = Words.hex(EventFormat.aroundDash(text, from + 23));
            long fourth = Words.hex(fixedAt(text, from + 28));
            if ((first | second | third | fourth) >= 0 && text[from + EventFormat.UUID_CHARS] == '"') {
                uuidFirst = first | second << Integer.SIZE;
                uuidSecond = third | fourth << Integer.SIZE;
                hasUuid = true;
                event.id.set(from, from + EventFormat.UUID_CHARS);
                return from + EventFormat.UUID_CHARS;
            }
        }
        hasUuid = false;
        return name(text, from, event.id);
    }

    /** Its characters are checked when it is read. */
    private int time(byte[] text, int from) {
        int end = (char) fixedAt(text, from + USUAL_TIME - 1) == UTC_END ? from + USUAL_TIME : plainEnd(from);
        event.time.set(from, end);
        return end;
    }

    private int amount(byte[] text, int from) {
        long word = fixedAt(text, from);
        int length = ShortNumber.length(word);
        if (length == 0) {
            scale = EventFormat.WIDE;
            return event.scanAmount(this, from);
        }
        digits = ShortNumber.digits(word, length);
        scale = ShortNumber.scale(word, length);
        event.amount.set(from, from + length);
        return from + length;
    }

    /** A text that is a word has been found valid. */
    private int word(byte[] text, int from, Layouts.Step step) {
        int length = plainEnd(from + 1) + 1 - from;
        int piece = step.packer().knownWord(text, from, length);
        return piece == PieceTable.NONE ? anyValue(from, step) : from + endValue(step, piece, 0, length);
    }

    private int hex(byte[] text, int from, Layouts.Step step) {
        HexPattern pattern = Objects.requireNonNull(step.pattern);
        int length = pattern.text.length + 2;
        boolean fits = from + length < limit
                && text[from] == '"'
                && text[from + length - 1] == '"'
                && pattern.pack(text, from + 1, length - 2, out, size + PackedRest.HEAD_BYTES);
        return fits ? from + endValue(step, step.piece, pattern.packedBytes, length) : anyValue(from, step);
    }

    private int decimal(byte[] text, int from, Layouts.Step step) {
        long word = fixedAt(text, from);
        int length = ShortNumber.length(word);
        if (length == 0 || ShortNumber.scale(word, length) != step.scale) {
            return anyValue(from, step);
        }
        int at = size + PackedRest.HEAD_BYTES;
        int end = Encoder.putSignedAt(out, at, ShortNumber.digits(word, length));
        return from + endValue(step, step.piece, end - at, length);
    }

    /** Returns the value's length in JSON. */
    private int endValue(Layouts.Step step, int piece, int packedBytes, int length) {
        PackedRest.putHead(out, size, piece, packedBytes);
        size += PackedRest.HEAD_BYTES + packedBytes;
        textBytes += step.leadBytes + length;
        return length;
    }

    /** An object's members are packed one by one, and an attribute that is null is left out. */
    private int anyValue(int from, Layouts.Step step) {
        byte first = json[from];
        int depth = step.value.depth();
        boolean isOneValue = first == '{' ? json[from + 1] == '}' : first != 'n' || depth > 1;
        int end = isOneValue ? value(from, depth + 1) : giveUp();
        int head = size;
        if (end >= limit || !write(step.packer(), json, from, end - from)) {
            return giveUp();
        }
        step.packer().teach(step, PackedRest.piece(PackedRest.headAt(room(EXPECTED_BYTES), head)), first == '"');
        return end;
    }

    private boolean write(byte[] text, int jsonBytes, Encoder run) {
        ScannedEvent found = event;
        long timeNanos = found.readTime(text);
        int shortest = (found.tenant.length - 1)
                | (found.meter.length - 1)
                | (found.source.length - 1)
                | (found.id.length - 1);
        // No name or rest of a short event is too long.
        if (shortest < 0
                || jsonBytes > EventFormat.MAX_NAME_BYTES
                || found.hasUnusualName
                || scale == EventFormat.WIDE
                || EventFormat.isClamped(timeNanos)) {
            return !found.keepsSpelling(text) && found.write(text, jsonBytes, run, this);
        }
        int start = run.size();
        byte[] row = run.extend(jsonBytes + size + ScannedEvent.MOST_GROWTH_BYTES);
        int seriesFrom = start + EventFormat.HEAD_BYTES;
        int seriesEnd = found.meter.putName(text, row, found.tenant.putName(text, row, seriesFrom));
        int sourceEnd = found.source.putName(text, row, seriesEnd);
        int idEnd = hasUuid ? putUuid(row, sourceEnd) : found.id.putName(text, row, sourceEnd);
        int end = copyTo(row, start, idEnd);
        long sizes = EventFormat.sizes(seriesEnd - seriesFrom, sourceEnd - seriesEnd, scale, end - idEnd, size > 0);
        EventFormat.putHead(row, start, timeNanos, digits, sizes);
        run.truncate(end);
        return true;
    }

    private int putUuid(byte[] row, int at) {
        row[at] = 0;
        Encoder.putFixedAt(row, at + 1, uuidFirst);
        Encoder.putFixedAt(row, at + 1 + Long.BYTES, uuidSecond);
        return at + 1 + EventFormat.UUID_BYTES;
    }
}
