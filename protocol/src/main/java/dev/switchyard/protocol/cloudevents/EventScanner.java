package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reads a plainly valid event in one pass, whatever its order, spacing, escapes and nesting. It decides nothing about any
 * other, or about data that is wrapped in a string: those are left to {@link EventParser}, which defines the rules.
 */
final class EventScanner extends ValueScanner {
    static final int MAX_KEYS = 256;

    private static final ThreadLocal<EventScanner> OF_THREAD = ThreadLocal.withInitial(EventScanner::new);

    private static final int ID = Attribute.ID.bit();
    private static final int SOURCE = Attribute.SOURCE.bit();
    private static final int SUBJECT = Attribute.SUBJECT.bit();
    private static final int TYPE = Attribute.TYPE.bit();
    private static final int TIME = Attribute.TIME.bit();
    private static final int REQUIRED = ID | SOURCE | SUBJECT | TYPE | TIME;

    private static final Spelling ID_KEY = Spelling.of("\"id\"");
    private static final Spelling SOURCE_KEY = Spelling.of("\"source\"");
    private static final Spelling SUBJECT_KEY = Spelling.of("\"subject\"");
    private static final Spelling TYPE_KEY = Spelling.of("\"type\"");
    private static final Spelling TIME_KEY = Spelling.of("\"time\"");
    private static final Spelling DATA_KEY = Spelling.of("\"data\"");
    private static final Spelling VERSION_KEY = Spelling.of("\"specversion\"");
    private static final Spelling CONTENT_TYPE_KEY = Spelling.of("\"datacontenttype");
    private static final Spelling BASE64_KEY = Spelling.of("\"data_base64\"");
    private static final Spelling VERSION = Spelling.of("\"1.0\"");
    private static final Spelling UTC_END = Spelling.of("Z\"");

    private static final int SHORTEST_TIME = "2027-01-04T10:05".length();
    private static final int MILLISECONDS_END = "2027-01-04T10:05:59.123".length();
    private static final int ATTRIBUTE_DEPTH = 2;

    /** Up to 16 bytes of fixed text. The compiler takes a constant record's fields for constants. */
    private record Spelling(long first, long firstMask, long second, long secondMask, int length) {
        static Spelling of(String ascii) {
            byte[] text = Text.of(ascii).array;
            int length = ascii.length();
            return new Spelling(
                    fixedAt(text, 0),
                    Words.mask(length),
                    fixedAt(text, Long.BYTES),
                    Words.mask(length - Long.BYTES),
                    length);
        }

        boolean isAt(byte[] json, int at) {
            return (fixedAt(json, at) & firstMask) == first
                    && (secondMask == 0 || (fixedAt(json, at + Long.BYTES) & secondMask) == second);
        }
    }

    /** A sender uses one content type for all its events. */
    private Text contentType = Text.of("application/json");

    private boolean keepsContentType;
    private int seen;
    private boolean mayHoldEvent;

    /** That of the last table. */
    private LayoutReader packer = new LayoutReader(new PieceTable(0));

    private ScannedEvent event = packer.event;

    /** Whether the last event was in a known layout. */
    private boolean followed;

    private boolean packing;

    private EventScanner() {
        super(MAX_KEYS);
    }

    /** Call {@link #endBody} after each body. */
    static EventScanner ofThread() {
        return OF_THREAD.get();
    }

    /**
     * Appends the event that starts here to the run, and returns where it ends. Or it appends nothing, and returns -1.
     *
     * @param pieces given if its rest may be packed
     */
    int read(byte[] array, int from, int end, Encoder run, @Nullable PieceTable pieces) {
        begin(array, end);
        packing = pieces != null;
        followed = false;
        if (pieces != null) {
            if (packer.pieces != pieces) {
                packer = new LayoutReader(pieces);
                event = packer.event;
            }

            int eventEnd = readPacking(from, run);
            if (eventEnd >= 0) {
                return eventEnd;
            }
            packing = false;
        }
        return scan(from, run);
    }

    private int readPacking(int from, Encoder run) {
        Layouts layouts = packer.layouts;
        packer.begin(json, limit);
        if (layouts.isWorthTrying()) {
            int end = packer.readOne(from, run);
            if (end >= 0) {
                layouts.hit(1);
                followed = true;
                return end;
            }
            layouts.missed();
            packer.begin(json, limit);
        }
        packer.clear();
        int end = scan(from, run);
        if (end >= 0 && !event.keepsSpelling(json)) {
            layouts.learn(json, from, end);
        }
        layouts.endLearning();
        return end;
    }

    /**
     * Goes on after an event that it has just read, while more follow in known layouts. Returns where the last ends, and
     * {@link #countReadOn} how many they were.
     */
    int readOn(int from, boolean inArray, int most, Encoder run) {
        int end = packer.readOn(from, inArray, followed ? most : 0, run);
        packer.layouts.hit(packer.count);
        return end;
    }

    int countReadOn() {
        return packer.count;
    }

    void endBody() {
        release();
        packer.release();
    }

    private int scan(int from, Encoder run) {
        byte[] array = json;
        begin(array, limit);
        if (from >= limit || array[from] != '{') {
            return -1;
        }
        event.clear();
        seen = 0;
        mayHoldEvent = false;
        int at = from;
        do {
            at = member(array[at + 1] == '"' ? at + 1 : skipSpace(at + 1));
            at = array[at] == ',' ? at : skipSpace(at);
        } while (at < limit && array[at] == ',');
        boolean plain = at < limit
                && array[at] == '}'
                && (seen & REQUIRED) == REQUIRED
                && !(mayHoldEvent && event.amount.isEmpty());
        return plain && event.write(array, at - from, run, packing ? packer : null) ? at + 1 : -1;
    }

    private int member(int at) {
        byte[] text = json;
        ScannedEvent.Span name;
        int bit;
        int keyEnd;
        if (ID_KEY.isAt(text, at)) {
            name = event.id;
            bit = ID;
            keyEnd = at + ID_KEY.length;
        } else if (SOURCE_KEY.isAt(text, at)) {
            name = event.source;
            bit = SOURCE;
            keyEnd = at + SOURCE_KEY.length;
        } else if (SUBJECT_KEY.isAt(text, at)) {
            name = event.tenant;
            bit = SUBJECT;
            keyEnd = at + SUBJECT_KEY.length;
        } else if (TYPE_KEY.isAt(text, at)) {
            name = event.meter;
            bit = TYPE;
            keyEnd = at + TYPE_KEY.length;
        } else if (TIME_KEY.isAt(text, at)) {
            int from = valueOf(TIME, at + TIME_KEY.length);
            return noted(Layouts.TIME, null, from, time(from));
        } else if (VERSION_KEY.isAt(text, at)) {
            int from = valueOf(Attribute.SPECVERSION.bit(), at + VERSION_KEY.length);
            return VERSION.isAt(text, from) ? from + VERSION.length : nullEnd(from);
        } else if (DATA_KEY.isAt(text, at)) {
            int from = valueOf(Attribute.DATA.bit(), at + DATA_KEY.length);
            return text[from] == '{' ? (packing ? packedData(from) : dataObject(from)) : otherData(at, from);
        } else {
            return rareMember(at);
        }
        int from = valueOf(bit, keyEnd);
        return noted(bit == ID ? Layouts.ID : Layouts.NAME, name, from, name(from, name));
    }

    private int noted(int kind, ScannedEvent.@Nullable Span name, int from, int end) {
        packer.layouts.note(kind, name, from, end);
        return end;
    }

    /** From an attribute's key to its value. */
    private int valueOf(int bit, int keyEnd) {
        boolean repeated = (seen & bit) != 0;
        seen |= bit;
        return repeated ? giveUp() : colon(keyEnd);
    }

    private int name(int quote, ScannedEvent.Span name) {
        int end = plainEnd(quote + 1);
        if (json[end] != '"') {
            end = unusualEnd(end);
            event.hasUnusualName = true;
        }
        name.set(quote + 1, end);
        return json[quote] == '"' ? end + 1 : giveUp();
    }

    /** Its characters are checked when it is read. */
    private int time(int quote) {
        int from = quote + 1;
        int end = UTC_END.isAt(json, from + MILLISECONDS_END)
                ? from + MILLISECONDS_END + 1
                : plainEnd(from + SHORTEST_TIME);
        event.time.set(from, end);
        return json[quote] == '"' && json[end] == '"' ? end + 1 : giveUp();
    }

    private int nullEnd(int from) {
        return json[from] == 'n' ? literal(from) : giveUp();
    }

    private int rareMember(int at) {
        if (CONTENT_TYPE_KEY.isAt(json, at) && json[at + CONTENT_TYPE_KEY.length] == '"') {
            return contentType(at, valueOf(Attribute.DATACONTENTTYPE.bit(), at + CONTENT_TYPE_KEY.length + 1));
        }
        if (BASE64_KEY.isAt(json, at)) {
            return nullEnd(valueOf(Attribute.DATA_BASE64.bit(), at + BASE64_KEY.length));
        }
        if (packing) {
            return packedExtension(at);
        }
        hasEscapedKey = false;
        int from = key(at, 0);
        if (hasEscapedKey || keyMayBeData()) { // It may be an attribute after all.
            return giveUp();
        }
        return json[from] == 'n' ? literal(from) : keep(at, from, ATTRIBUTE_DEPTH, event.attributes);
    }

    private int packedExtension(int at) {
        Field field = packer.attributeAt(at);
        if (field == null || field.isInterpreted) {
            return giveUp();
        }
        int from = colon(at + field.keyBytes);
        return json[from] == 'n' ? literal(from) : packer.pack(field, from);
    }

    private int keep(int member, int from, int depth, KeptMembers kept) {
        if (from >= limit) {
            return giveUp();
        }
        if (packing) {
            Field field = packer.attributeAt(member);
            return field == null ? giveUp() : packer.pack(field, from);
        }
        int end = value(from, depth);
        kept.add(member, end);
        return end;
    }

    private int contentType(int member, int from) {
        int end = plainEnd(from + 1);
        if (json[from] != '"' || json[end] != '"' || end >= limit) {
            return nullEnd(from);
        }
        int length = end - from - 1;
        if (length != contentType.length || !Words.same(json, from + 1, contentType.array, 0, length)) {
            String type = new String(json, from + 1, length, StandardCharsets.UTF_8);
            contentType = Text.of(type);
            keepsContentType = Declared.of(type).isKept();
        }
        return keepsContentType ? keepInterpreted(member, from) : end + 1;
    }

    private int keepInterpreted(int member, int from) {
        packer.layouts.endLearning();
        return keep(member, from, ATTRIBUTE_DEPTH, event.attributes);
    }

    private int otherData(int member, int from) {
        if (!DataParser.startsNumber(json[from])) {
            return nullEnd(from);
        }
        int end = keepInterpreted(member, from);
        event.amount.set(from, end);
        return end;
    }

    private int dataObject(int from) {
        int firstKey = openKeys;
        boolean hasValue = false;
        int at = skipSpace(from + 1);
        for (boolean more = json[at] != '}'; more; ) {
            int valueFrom = key(at, firstKey);
            if (valueFrom >= limit || (hasValue && keyIsValue())) {
                return giveUp();
            }
            if (keyIsValue()) {
                hasValue = true;
                boolean kept = keyHead != VALUE;
                int end = event.scanAmount(this, valueFrom);
                event.mayKeepSpelling &= !kept;
                at = kept && end < limit ? keep(at, valueFrom, ATTRIBUTE_DEPTH + 1, event.data) : end;
            } else {
                mayHoldEvent |= keySuggestsEvent();
                at = keep(at, valueFrom, ATTRIBUTE_DEPTH + 1, event.data);
            }
            at = skipSpace(at);
            more = json[at] == ',';
            at = more ? skipSpace(at + 1) : at;
        }
        openKeys = firstKey;
        return json[at] == '}' ? at + 1 : giveUp();
    }

    private int packedData(int from) {
        RestPacker rest = packer;

        Field amount = null;
        int amountFrom = 0;
        rest.enterObject();
        int at = skipSpace(from + 1);
        for (boolean more = json[at] != '}'; more; ) {
            Field field = rest.fieldAt(at, rest.data);
            if (field == null || field.role == Field.Role.UNUSUAL) {
                return giveUp();
            }
            int valueFrom = colon(at + field.keyBytes);
            if (field.role == Field.Role.AMOUNT) {
                amount = field;
                amountFrom = valueFrom;
                at = skipSpace(noted(Layouts.AMOUNT, null, valueFrom, event.scanAmount(this, valueFrom)));
            } else {
                at = skipSpace(rest.pack(field, valueFrom));
            }
            more = json[at] == ',';
            at = more ? skipSpace(at + 1) : at;
        }
        if (at >= limit
                || json[at] != '}'
                || (amount != null && event.keepsSpelling(json) && rest.pack(amount, amountFrom) > limit)) {
            return giveUp();
        }
        rest.leaveObject();
        return at + 1;
    }
}
