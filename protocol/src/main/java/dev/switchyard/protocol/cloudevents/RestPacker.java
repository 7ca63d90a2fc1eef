package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON and turns it into a {@link PackedRest}, in one pass. It remembers each key as a {@link Field}, so that one
 * comparison finds the key's end, whether it is repeated, and how its values are packed. Space between tokens is dropped.
 */
public class RestPacker extends ValueScanner {
    /** What is longer travels as text, since the limit on a rest counts its space. */
    static final int MAX_SENT_BYTES = EventFormat.MAX_REST_BYTES / 2;

    /** An object that lies deeper is one value. */
    private static final int MAX_DEPTH = 7;

    private static final int MAX_LEADS = 2048;

    /** For a value's head and length, and for copies of whole words. */
    private static final int SPARE_BYTES = 16 + Words.COPY_SLACK;

    // The parts of a lead's code.
    private static final int OPENS_ONE = 1;
    private static final int CLOSES_ONE = MAX_DEPTH + 1;
    private static final int BEGINS_REST = CLOSES_ONE * CLOSES_ONE;

    public final PieceTable pieces;
    final Layouts layouts = new Layouts();
    private final Fields fields = new Fields();
    final Field data = fields.add(fields.root, Bytes.utf8("\"data\""));
    private int leads;

    // Of the rest that is being packed.
    private long serial;
    private int nextLead;
    byte[] out = new byte[256];
    int size;
    int textBytes;

    /** After {@link #pack(byte[], int, int)}. */
    boolean hasInterpretedKey;

    public RestPacker(PieceTable pieces) {
        super(EventScanner.MAX_KEYS);
        this.pieces = pieces;
    }

    /** Valid until the next call. Empty unless it is plainly a JSON object with members, for whose pieces there is room. */
    public Bytes pack(byte[] rest, int offset, int length) {
        boolean hasSlack = rest.length - offset - length >= SLACK;
        int from = hasSlack ? offset : 0;
        begin(hasSlack ? rest : Arrays.copyOfRange(rest, offset, offset + length + SLACK), from + length);
        hasInterpretedKey = false;
        clear();
        boolean packed = json[from] == '{' && members(fields.root, skipSpace(from + 1)) == limit;
        return new Bytes(out, 0, packed ? size : 0);
    }

    void clear() {
        serial++;
        size = 0;
        textBytes = 0;
        nextLead = BEGINS_REST;
    }

    int size() {
        return size;
    }

    /** Writes the rest of an event, padded, and returns where it ends. It needs room for that or its JSON, and for {@link Words#copy}. */
    int copyTo(byte[] run, int eventFrom, int at) {
        Words.copy(out, 0, run, at, size);
        int leastEnd = eventFrom + PackedRest.leastEventBytes(at - eventFrom + textBytes + MAX_DEPTH);
        if (at + size >= leastEnd) {
            return at + size;
        }
        Arrays.fill(run, at + size, leastEnd + PackedRest.HEAD_BYTES, (byte) 0);
        return leastEnd + PackedRest.HEAD_BYTES;
    }

    /** Null if no plain key of an attribute starts here, or the event has had it already. */
    @Nullable
    Field attributeAt(int at) {
        return fieldAt(at, fields.root);
    }

    /** Likewise for a member of any object. */
    @Nullable
    Field fieldAt(int at, Field object) {
        Field field = fields.guess(object, json, at);
        if (field == null || field.parent != object || !field.isAt(json, at, limit)) {
            int end = json[at] == '"' ? string(at) : giveUp();
            field = end < limit ? fields.find(object, json, at, end - at) : null;
        }
        return field != null && at < limit && field.occursFirstIn(serial) ? field : null;
    }

    /** From a member's value to its end. */
    int pack(Field field, int from) {
        if (from >= limit) {
            return giveUp();
        }
        if (json[from] == '{' && field.depth < MAX_DEPTH && json[skipSpace(from + 1)] != '}') {
            enterObject();
            int end = members(field, skipSpace(from + 1));
            leaveObject();
            return end;
        }
        int end = value(from, field.depth + 1);
        return end < limit && write(field, from, end - from) ? end : giveUp();
    }

    private int members(Field object, int from) {

        int at = from;
        for (boolean more = true; more; ) {
            Field field = fieldAt(at, object);
            if (field == null) {
                return giveUp();
            }
            int valueFrom = colon(at + field.keyBytes);
            hasInterpretedKey |= field.isInterpreted && (field != data || json[valueFrom] != '{');
            at = skipSpace(pack(field, valueFrom));
            more = json[at] == ',';
            at = more ? skipSpace(at + 1) : at;
        }
        return at < limit && json[at] == '}' ? at + 1 : giveUp();
    }

    void enterObject() {
        nextLead += OPENS_ONE;
    }

    /** One that got no value is left out. */
    void leaveObject() {
        nextLead += nextLead % CLOSES_ONE == 0 ? CLOSES_ONE : -OPENS_ONE;
    }

    private boolean write(Field field, int from, int length) {
        ValuePacker values = field.valuesAfter(nextLead);
        values = values != null ? values : newPacker(field);
        if (values == null) {
            return false;
        }
        nextLead = 0;
        layouts.notePacked(values, field.depth, from, from + length);
        return write(values, json, from, length);
    }

    /** Appends a valid JSON value. The packer must be that of its lead. */
    boolean write(ValuePacker values, byte[] text, int from, int length) {
        if (length > PackedRest.MAX_VALUE_BYTES - SPARE_BYTES) {
            return false;
        }
        int end = values.write(text, from, length, room(length), size);
        size = Math.max(size, end);
        textBytes += values.leadBytes + length;
        return end != ValuePacker.NO_PIECE;
    }

    /** For a value of so many bytes. */
    final byte[] room(int length) {
        if (out.length - size < length + SPARE_BYTES) {
            out = Arrays.copyOf(out, 2 * (size + length) + SPARE_BYTES);
        }
        return out;
    }

    private @Nullable ValuePacker newPacker(Field field) {
        if (leads == MAX_LEADS || fields.isFull()) {
            pieces.markCrowded();
            return null;
        }
        leads++;
        Encoder lead = new Encoder().putUtf8(nextLead >= BEGINS_REST ? "{" : "}".repeat(nextLead / CLOSES_ONE) + ",");
        ValuePacker values =
                new ValuePacker(appendKeys(field, nextLead % CLOSES_ONE, lead).bytes(), pieces);
        field.add(nextLead, values);
        return values;
    }

    private static Encoder appendKeys(Field field, int opened, Encoder lead) {
        if (opened > 0) {
            appendKeys(field.parent, opened - 1, lead).putByte('{');
        }
        return lead.putRaw(field.key).putByte(':');
    }
}
