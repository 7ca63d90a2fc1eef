package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What many values in events' rests have in common: the keys and punctuation that lead to them, and some or all of their text.
 * A block defines a piece once, as its kind, its lead and that text. An event then has the piece's number and what differs.
 */
final class Piece {
    /** The text is the whole value, and nothing follows. */
    static final int WORD = 0;

    /** The text is a byte of scale, and a signed varint of digits follows. */
    static final int DECIMAL = 1;

    /** The text is the {@link HexPattern} of a string's inside, and its packed digits follow. */
    static final int HEX = 2;

    /** The text begins a string's inside, and a length and the rest of that follow. */
    static final int STRING = 3;

    /** A length and any text follow. */
    static final int JSON = 4;

    /** For a rest that has no cuts. It has the number 0, and no block defines it. */
    static final Piece WHOLE = new Piece(new Decoder(Bytes.of(new byte[] {JSON, 0})));

    /** How many objects the lead closes. */
    final int closes;

    /** Then come these keys. Each but the last opens an object. */
    final String[] keys;

    private final int kind;

    /** How many bytes follow its number; negative if that varies. */
    private final int fixedBytes;

    private final Bytes lead;
    private final Bytes text;
    private final @Nullable HexPattern pattern;

    /** Of a word that a job cannot change, once it has been read. */
    private @Nullable Object constant;

    Piece(Decoder definition) {
        kind = definition.getByte();
        if (kind > JSON) {
            throw new MalformedException("a block of events has a kind of value that this release does not know");
        }
        lead = Bytes.of(definition.getBytes().copy());
        text = Bytes.of(definition.getRest().copy());
        pattern = kind == HEX ? new HexPattern(text.array()) : null;
        fixedBytes = pattern != null ? pattern.packedBytes : kind == WORD ? 0 : -1;
        List<String> found = new ArrayList<>();
        int braces = 0;
        for (Decoder in = new Decoder(lead); in.hasMore(); ) {
            int next = in.getByte();
            braces += next == '}' ? 1 : 0;
            if (next == '"') {
                found.add(readKey(in).intern()); // A job's keys are mostly literals, which then compare by identity.
            }
        }
        closes = braces;
        keys = found.toArray(String[]::new);
    }

    private static String readKey(Decoder lead) {
        int start = lead.position() - 1;
        for (int next = lead.getByte(); next != '"'; next = lead.getByte()) {
            lead.skip(next == '\\' ? 1 : 0);
        }
        return JsonValues.key(new Bytes(lead.array(), start, lead.position() - start));
    }

    /** Where what follows the piece's number ends. */
    int end(byte[] stored, int from) {
        if (fixedBytes >= 0) {
            return from + fixedBytes;
        }
        Decoder in = open(stored, from);
        long number = in.getVarint();
        return in.position() + (kind == DECIMAL ? 0 : (int) number);
    }

    private static Decoder open(byte[] stored, int from) {
        return new Decoder(new Bytes(stored, from, stored.length - from));
    }

    @Nullable
    Object value(byte[] stored, int from) {
        return constant != null ? constant : kind == DECIMAL ? decimal(open(stored, from)) : parse(open(stored, from));
    }

    private @Nullable Object parse(Decoder in) {
        Object value = JsonValues.parse(appendValue(in, new Encoder()).bytes());
        if (kind == WORD && JsonValues.isScalar(value)) {
            constant = value;
        }
        return value;
    }

    /** The lead and the value, as they were spelled. */
    void appendText(byte[] stored, int from, Encoder out) {
        appendValue(open(stored, from), out.putRaw(lead));
    }

    private Encoder appendValue(Decoder in, Encoder out) {
        if (pattern != null) {
            pattern.unpack(new Bytes(in.array(), in.skip(pattern.packedBytes), pattern.packedBytes), out.putByte('"'));
            return out.putByte('"');
        }
        return switch (kind) {
            case WORD -> out.putRaw(text);
            case DECIMAL -> out.putUtf8(decimal(in).toPlainString());
            case STRING -> out.putByte('"').putRaw(text).putRaw(in.getBytes()).putByte('"');
            default -> out.putRaw(in.getBytes());
        };
    }

    private BigDecimal decimal(Decoder in) {
        return BigDecimal.valueOf(in.getSigned(), text.array()[0]);
    }
}
