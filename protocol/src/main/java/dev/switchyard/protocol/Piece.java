package dev.switchyard.protocol;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What many values in events' rests have in common: their <em>lead</em>, which is the keys and punctuation since the value
 * before, and some or all of their text. A piece is defined once, as its kind, its lead and that text. An event then has the
 * piece's number and what differs.
 */
public class Piece {
    /** The text is the whole value, and nothing follows. */
    public static final int WORD = 0;

    /** The text is a byte of scale, and a signed varint of digits follows. */
    public static final int DECIMAL = 1;

    /** The text is the {@link HexPattern} of a string's inside, and its packed digits follow. */
    public static final int HEX = 2;

    /** The text begins a string's inside, and a length and the rest of that follow. */
    public static final int STRING = 3;

    /** A length and any text follow. */
    public static final int JSON = 4;

    /** How many objects the lead closes. */
    public final int closes;

    /** Then come these keys, with their quotes. Each but the last opens an object. */
    protected final List<Bytes> spelledKeys = new ArrayList<>(2);

    protected final int kind;

    /** How many bytes follow its number; negative if that varies. */
    private final int fixedBytes;

    private final Bytes lead;
    private final Bytes text;
    private final @Nullable HexPattern pattern;

    public Piece(Bytes definition) {
        Decoder parts = new Decoder(definition);
        kind = parts.getByte();
        if (kind > JSON) {
            throw new MalformedException("a block of events has a kind of value that this release does not know");
        }
        lead = Bytes.of(parts.getBytes().copy());
        text = Bytes.of(parts.getRest().copy());
        pattern = kind == HEX ? new HexPattern(text.array()) : null;
        fixedBytes = pattern != null ? pattern.packedBytes : kind == WORD ? 0 : -1;
        int braces = 0;
        for (Decoder in = new Decoder(lead); in.hasMore(); ) {
            int next = in.getByte();
            braces += next == '}' ? 1 : 0;
            if (next == '"') {
                spelledKeys.add(readKey(in));
            }
        }
        closes = braces;
    }

    static Bytes definition(int kind, Bytes lead, Bytes text) {
        return new Encoder().putByte(kind).putBytes(lead).putRaw(text).bytes();
    }

    private static Bytes readKey(Decoder lead) {
        int start = lead.position() - 1;
        for (int next = lead.getByte(); next != '"'; next = lead.getByte()) {
            lead.skip(next == '\\' ? 1 : 0);
        }
        return new Bytes(lead.array(), start, lead.position() - start);
    }

    /** Where what follows the piece's number ends. */
    public final int end(byte[] stored, int from) {
        if (fixedBytes >= 0) {
            return from + fixedBytes;
        }
        if (kind != DECIMAL) {
            return stored[from] >= 0
                    ? from + 1 + stored[from]
                    : open(stored, from).getBytes().end();
        }
        int last = from;
        while (stored[last] < 0) {
            last++;
        }
        return last + 1;
    }

    private static Decoder open(byte[] stored, int from) {
        return new Decoder(new Bytes(stored, from, stored.length - from));
    }

    /** Appends the lead and the value as JSON, and returns how many more objects are then open. */
    public final int appendText(byte[] stored, int from, Encoder out) {
        appendValue(stored, from, out.putRaw(lead));
        boolean isFirst = lead.isEmpty() || lead.array()[0] == '{';
        return spelledKeys.size() - closes - (isFirst ? 0 : 1);
    }

    protected final Encoder appendValue(byte[] stored, int from, Encoder out) {
        if (pattern != null) {
            pattern.unpack(new Bytes(stored, from, pattern.packedBytes), out.putByte('"'));
            return out.putByte('"');
        }
        return switch (kind) {
            case WORD -> out.putRaw(text);
            case DECIMAL -> out.putUtf8(decimal(stored, from).toPlainString());
            case STRING ->
                out.putByte('"')
                        .putRaw(text)
                        .putRaw(open(stored, from).getBytes())
                        .putByte('"');
            default -> out.putRaw(open(stored, from).getBytes());
        };
    }

    protected final BigDecimal decimal(byte[] stored, int from) {
        return BigDecimal.valueOf(open(stored, from).getSigned(), text.array()[0]);
    }
}
