package dev.switchyard.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What tells one of a tenant's stored rows from the others. A sum without dimensions is spelled as its meter's name
 * alone. Any other goes on, with two bytes that UTF-8 never holds:
 *
 * <pre>meter END aggregate (FIELD name FIELD value)* END [member END]</pre>
 *
 * A distinct meter has a stored row for each member, and a level for each {@link LevelChange}, so that no row grows with
 * its input. {@link RowFolder} joins them.
 *
 * @param member null but for those two, whose events without a member have a row of their own
 */
public record RowKey(
        String meter,
        Aggregate aggregate,
        SortedMap<String, String> dimensions,
        @Nullable String member) {
    static final byte END = (byte) 0xFE;
    static final byte FIELD = (byte) 0xFF;

    /** Their places here are stored. */
    static final List<Aggregate> CODES =
            List.of(Aggregate.SUM, Aggregate.MAX, Aggregate.MIN, Aggregate.LATEST, Aggregate.DISTINCT, Aggregate.LEVEL);

    /** Appends the key with no length in front. */
    public Encoder write(Encoder out) {
        KeyWriter key = new KeyWriter(out);
        key.begin(meter, aggregate);
        dimensions.forEach(key::dimension);
        key.end(member);
        return out;
    }

    /** A tenant and this key, as a row begins. */
    public Bytes seriesOf(String tenant) {
        return new Encoder()
                .putString(tenant)
                .putBytes(write(new Encoder()).bytes())
                .bytes();
    }

    public static RowKey read(Bytes key) {
        if (isMeterAlone(key)) {
            return new RowKey(text(key, key.offset()), Aggregate.SUM, Collections.emptySortedMap(), null);
        }
        Aggregate aggregate = aggregateOf(key);
        SortedMap<String, String> dimensions = new TreeMap<>();
        int at = textEnd(key, key.offset()) + 2;
        while (at < key.end() && key.array()[at] == FIELD) {
            int nameEnd = textEnd(key, at + 1);
            dimensions.put(text(key, at + 1), text(key, nameEnd + 1));
            at = textEnd(key, nameEnd + 1);
        }
        return new RowKey(
                text(key, key.offset()), aggregate, dimensions, at + 1 < key.end() ? text(key, at + 1) : null);
    }

    /** A quick test that {@link #write} spells the key so. It knows only ASCII, so a key that fails it may still be right. */
    static boolean isPlainlySpelled(Bytes key, boolean hasMember) {
        byte[] text = key.array();
        int end = key.end();
        int at = asciiEnd(key, key.offset());
        if (at == end) {
            return !hasMember;
        }
        if (at + 2 >= end || text[at] != END || (text[at + 1] == 0 && text[at + 2] != FIELD)) {
            return false;
        }
        at += 2;
        for (int last = at, lastEnd = at; at < end && text[at] == FIELD; ) {
            int nameEnd = asciiEnd(key, at + 1);
            if (nameEnd == end
                    || text[nameEnd] != FIELD
                    || Arrays.compare(text, last, lastEnd, text, at + 1, nameEnd) >= 0) {
                return false;
            }
            last = at + 1;
            lastEnd = nameEnd;
            at = asciiEnd(key, nameEnd + 1);
        }
        return at < end
                && text[at] == END
                && text[end - 1] == END
                && (hasMember ? asciiEnd(key, at + 1) : at) == end - 1;
    }

    private static int asciiEnd(Bytes key, int from) {
        int at = from;
        while (at < key.end() && key.array()[at] >= 0) {
            at++;
        }
        return at;
    }

    /** Only the last byte matters, so it may also be given a whole series. */
    static boolean isMeterAlone(byte[] key, int offset, int length) {
        return length == 0 || key[offset + length - 1] != END;
    }

    private static boolean isMeterAlone(Bytes key) {
        return isMeterAlone(key.array(), key.offset(), key.length());
    }

    static Bytes meterOf(Bytes key) {
        return isMeterAlone(key) ? key : until(key, textEnd(key, key.offset()));
    }

    static Aggregate aggregateOf(Bytes key) {
        if (isMeterAlone(key)) {
            return Aggregate.SUM;
        }
        int at = textEnd(key, key.offset()) + 1;
        int code = at < key.end() ? key.array()[at] & 0xFF : CODES.size();
        if (code >= CODES.size()) {
            throw new MalformedException("a row has an unknown aggregate");
        }
        return CODES.get(code);
    }

    /** The aggregate by whose rule two such rows merge. A level's changes tie, and its other rows hold what adds up. */
    static Aggregate mergesAs(Bytes key) {
        Aggregate aggregate = aggregateOf(key);
        if (aggregate != Aggregate.LEVEL) {
            return aggregate;
        }
        return withoutMember(key).length() < key.length() ? Aggregate.MIN : Aggregate.SUM;
    }

    static boolean hasMembers(Aggregate aggregate) {
        return aggregate == Aggregate.DISTINCT || aggregate == Aggregate.LEVEL;
    }

    /** What the rows of one meter's members have in common. */
    static Bytes withoutMember(Bytes key) {
        int at = isMeterAlone(key) ? key.end() : textEnd(key, key.offset()) + 1;
        while (at < key.end() && key.array()[at] != END) {
            at++;
        }
        return until(key, Math.min(key.end(), at + 1));
    }

    /** Puts the two separators before every letter, so that keys sort by meter and then by dimensions. */
    public static int rank(byte letter) {
        return (letter + 2) & 0xFF;
    }

    private static Bytes until(Bytes key, int end) {
        return new Bytes(key.array(), key.offset(), end - key.offset());
    }

    private static String text(Bytes key, int from) {
        return from >= key.end() ? "" : new String(key.array(), from, textEnd(key, from) - from, UTF_8);
    }

    private static int textEnd(Bytes key, int from) {
        int at = from;
        while (at < key.end() && key.array()[at] != END && key.array()[at] != FIELD) {
            at++;
        }
        return at;
    }
}
