package dev.switchyard.core.block;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One object in an event's {@code rest}. A look-up passes over the pieces before that member, and reads only its value. Any
 * other use makes a copy first, which the job may then change as it likes.
 */
final class FieldMap extends AbstractMap<String, @Nullable Object> {
    static final String VALUE = "value";

    /** After so many look-ups, a copy is quicker than passing over the same pieces again. */
    private static final int MOST_LOOK_UPS = 16;

    private static final int NONE = -1;

    private final RestReader rests;
    private final int event;

    /** The place of the piece that opens the object, and which of its keys is the first member's. */
    private int start;

    private int startKey;

    /** Null unless the object is {@code data} and so has the event's amount. */
    private final @Nullable BlockReader amounts;

    private @Nullable Map<String, @Nullable Object> copy;
    private int lookUps;

    FieldMap(RestReader rests, int event, int start, int startKey, @Nullable BlockReader amounts) {
        this.rests = rests;
        this.event = event;
        this.start = start;
        this.startKey = startKey;
        this.amounts = amounts;
    }

    /** Turns a new map into that of one of its members. Returns false unless that is an object in pieces. */
    boolean narrowTo(String name) {
        int at = find(name);
        if (at == NONE) {
            return false;
        }
        startKey = keyAt(at) + 1;
        start = at;
        return startKey < rests.pieceAt(at).keys.length;
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        if (copy != null || ++lookUps > MOST_LOOK_UPS) {
            return copied().get(key);
        }
        BigDecimal amount = amountAt(key);
        if (amount != null) {
            return amount;
        }
        int at = find(key);
        return at == NONE ? null : valueAt(at);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return copy != null ? copy.containsKey(key) : find(key) != NONE || amountAt(key) != null;
    }

    @Override
    public @Nullable Object put(String key, @Nullable Object value) {
        return copied().put(key, value);
    }

    @Override
    public Set<Entry<String, @Nullable Object>> entrySet() {
        return copied().entrySet();
    }

    /** A member is known by the place of the piece that has its key. */
    private int find(@Nullable Object name) {
        int places = rests.open(event);
        int at = start;
        while (at != NONE && !rests.pieceAt(at).keys[keyAt(at)].equals(name)) {
            at = next(at, places);
        }
        return at;
    }

    private int next(int member, int places) {
        int open = rests.pieceAt(member).keys.length - 1 - keyAt(member);
        for (int at = member + 1; at < places; at++) {
            ParsedPiece piece = rests.pieceAt(at);
            if (open <= piece.closes) {
                return open == piece.closes ? at : NONE;
            }
            open += piece.keys.length - 1 - piece.closes;
        }
        return NONE;
    }

    private int keyAt(int member) {
        return member == start ? startKey : 0;
    }

    private @Nullable Object valueAt(int member) {
        ParsedPiece piece = rests.pieceAt(member);
        int inner = keyAt(member) + 1;
        Object value =
                inner < piece.keys.length ? new FieldMap(rests, event, member, inner, null) : rests.valueAt(member);
        return value == null || JsonValues.isScalar(value) ? value : rests.nested.first(event, member, inner, value);
    }

    private @Nullable BigDecimal amountAt(@Nullable Object key) {
        return amounts != null && VALUE.equals(key) ? amounts.amountOf(event) : null;
    }

    private Map<String, @Nullable Object> copied() {
        if (copy == null) {
            Map<String, @Nullable Object> all = new LinkedHashMap<>();
            for (int at = start, places = rests.open(event); at != NONE; at = next(at, places)) {
                all.put(rests.pieceAt(at).keys[keyAt(at)], valueAt(at));
            }
            BigDecimal amount = amountAt(VALUE);
            if (amount != null) {
                all.put(VALUE, amount);
            }
            copy = all;
        }
        return copy;
    }
}
