package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What many ids have in common: a prefix, and then so many characters of one {@link Alphabet}. An id is stored as its form's
 * number and the bits of those characters. No bit is lost, so the time in a UUIDv7 or a ULID can be read from any block.
 *
 * <pre>
 * kind    a byte: an alphabet's code, plus 16 if its characters have a UUID's dashes; 0 for any bytes; or 32 for {@link #UUID}
 * length  a varint: how many characters follow the prefix
 * prefix  bytes
 * </pre>
 */
final class IdForm {
    private static final int ANY_BYTES = 0;
    private static final int DASHED = 16;
    private static final int PLAIN_UUID = 32;
    private static final long LOW_HALF = 0xFFFFFFFFL;
    private static final Alphabet[] ALPHABETS = Alphabet.values();

    /** How many bytes {@link #pack} and {@link #spell} may write past their end. */
    static final int SLACK = Words.COPY_SLACK;

    /** A lower-case UUID alone. Its identity is its 16 bytes, so it is never spelled. */
    static final IdForm UUID = new IdForm(PLAIN_UUID, EventFormat.UUID_BYTES, Bytes.EMPTY);

    /** By length, for blocks of the older formats. */
    private static final IdForm[] SHORT_TEXTS = IntStream.range(0, 128)
            .mapToObj(length -> new IdForm(ANY_BYTES, length, Bytes.EMPTY))
            .toArray(IdForm[]::new);

    final int packedBytes;

    /** As {@link EventFormat} has the id. */
    final int spelledBytes;

    /** 0 for {@link #UUID}, and otherwise 1. Kinds of id may be mixed at random, so loops add this and do not branch. */
    final int isText;

    /** Whether any text of this form keeps the limits, and is no UUID. */
    final boolean hasOnlyValidIds;

    private final int kind;
    private final @Nullable Alphabet alphabet;
    private final int length;
    private final int prefixLength;

    /** With room for whole words. */
    private final byte[] prefix;

    private final int hash;

    private IdForm(int kind, int length, Bytes prefix) {
        this.kind = kind;
        this.length = length;
        this.prefix = Arrays.copyOf(prefix.copy(), prefix.length() + Words.COPY_SLACK);
        prefixLength = prefix.length();
        alphabet = kind == ANY_BYTES || kind == PLAIN_UUID ? null : alphabetOf(kind & ~DASHED);
        int characters = (kind & DASHED) != 0 ? 2 * EventFormat.UUID_BYTES : length;
        packedBytes = alphabet == null ? length : PackedNumbers.bytes(characters, alphabet.bits);
        spelledBytes = prefixLength + length;
        isText = kind == PLAIN_UUID ? 0 : 1;
        hasOnlyValidIds = alphabet != null
                && spelledBytes <= EventFormat.MAX_NAME_BYTES
                && spelledBytes != EventFormat.UUID_CHARS
                && Words.isAscii(this.prefix, 0, prefixLength);
        hash = (Arrays.hashCode(this.prefix) * 31 + length) * 31 + kind;
    }

    private static Alphabet alphabetOf(int code) {
        for (Alphabet alphabet : ALPHABETS) {
            if (alphabet.code == code) {
                return alphabet;
            }
        }
        throw new MalformedException("a block of events has a form of id that this release does not know");
    }

    static IdForm ofAnyBytes(int length) {
        return length < SHORT_TEXTS.length ? SHORT_TEXTS[length] : new IdForm(ANY_BYTES, length, Bytes.EMPTY);
    }

    /** The smallest form of a text id that has its first bytes as its prefix. */
    static IdForm fitting(byte[] id, int offset, int length, int prefixLength) {
        Bytes prefix = new Bytes(id, offset, prefixLength);
        int from = prefix.end();
        int rest = length - prefixLength;
        boolean dashed = EventFormat.hasUuidDashes(id, from, rest);
        for (Alphabet alphabet : ALPHABETS) {
            if (dashed && alphabet.bits == 4 && packDashed(alphabet, id, from, new byte[rest], 0)) {
                return new IdForm(alphabet.code | DASHED, rest, prefix);
            }
            if (alphabet.hasAll(id, from, from + rest)) {
                return new IdForm(alphabet.code, rest, prefix);
            }
        }
        return new IdForm(ANY_BYTES, rest, prefix);
    }

    static IdForm read(Decoder in) {
        IdForm form = new IdForm(in.getByte(), in.getInt(), in.getBytes());
        return form.equals(UUID) ? UUID : form;
    }

    void write(Encoder out) {
        out.putByte(kind).putVarint(length).putBytes(prefix, 0, prefixLength);
    }

    /** The most that {@link #write} takes. */
    int definitionBytes() {
        return prefixLength + 5;
    }

    /** Writes a text id's {@link #packedBytes}, and returns whether it has this form. */
    boolean pack(byte[] id, int offset, int idLength, byte[] out, int at) {
        if (idLength != spelledBytes || !Words.same(id, offset, prefix, 0, prefixLength)) {
            return false;
        }
        int from = offset + prefixLength;
        Alphabet characters = alphabet;
        if (characters == null) {
            Words.copy(id, from, out, at, length);
            return true;
        }
        if ((kind & DASHED) != 0) {
            return EventFormat.hasUuidDashes(id, from, length) && packDashed(characters, id, from, out, at);
        }
        long all = 0;
        int to = at;
        int left = length;
        for (; left > Long.BYTES; left -= Long.BYTES, from += Long.BYTES, to += characters.bits) {
            long packed = characters.pack(Decoder.fixedAt(id, from));
            Encoder.putFixedAt(out, to, packed);
            all |= packed;
        }
        long last = characters.packFirst(Words.at(id, from), left);
        Encoder.putFixedAt(out, to, last);
        return (all | last) >= 0;
    }

    private static boolean packDashed(Alphabet hex, byte[] id, int from, byte[] out, int at) {
        long first = hex.pack(Decoder.fixedAt(id, from));
        long second = hex.pack(EventFormat.aroundDash(id, from + 13));
        long third = hex.pack(EventFormat.aroundDash(id, from + 23));
        long fourth = hex.pack(Decoder.fixedAt(id, from + 28));
        Encoder.putFixedAt(out, at, first | second << Integer.SIZE);
        Encoder.putFixedAt(out, at + Long.BYTES, third | fourth << Integer.SIZE);
        return (first | second | third | fourth) >= 0;
    }

    /** Writes the {@link #spelledBytes} of a packed id, whose array must go on for a word after it. */
    void spell(byte[] packed, int offset, byte[] out, int at) {
        Words.copy(prefix, 0, out, at, prefixLength);
        int to = at + prefixLength;
        Alphabet characters = alphabet;
        if (characters == null) {
            Words.copy(packed, offset, out, to, length);
        } else if ((kind & DASHED) != 0) {
            spellDashed(characters, packed, offset, out, to);
        } else {
            for (int from = offset; to < at + spelledBytes; from += characters.bits, to += Long.BYTES) {
                Encoder.putFixedAt(out, to, characters.spell(Decoder.fixedAt(packed, from)));
            }
        }
    }

    private static void spellDashed(Alphabet hex, byte[] packed, int offset, byte[] out, int at) {
        Encoder.putFixedAt(out, at, hex.spell(Decoder.fixedAt(packed, offset)));
        for (int group = 0; group < 3; group++) {
            long four = hex.spell(Decoder.fixedAt(packed, offset + 4 + 2 * group)) & LOW_HALF;
            Encoder.putFixedAt(out, at + 8 + 5 * group, '-' | four << Byte.SIZE);
        }
        out[at + 23] = '-';
        Encoder.putFixedAt(out, at + 24, hex.spell(Decoder.fixedAt(packed, offset + 10)));
        Encoder.putFixedAt(out, at + 28, hex.spell(Decoder.fixedAt(packed, offset + 12)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IdForm form
                && kind == form.kind
                && length == form.length
                && Arrays.equals(prefix, form.prefix);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
