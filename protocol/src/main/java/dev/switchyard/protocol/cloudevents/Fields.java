package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a {@link Field} by its parent and its key. */
final class Fields {
    private static final int MAX_FIELDS = 2048;
    private static final int MAX_KEY_BYTES = 255;
    private static final int MAX_PROBES = 16;
    private static final int GUESS_BITS = 9;

    final Field root = new Field(null, Bytes.utf8("\"\""), 0);

    private @Nullable Field[] slots = new Field[64];
    private final @Nullable Field[] guesses = new Field[1 << GUESS_BITS];
    private int size;

    /** The last field found whose key begins like the one here, or any other. It needs no search for the key's end. */
    @Nullable
    Field guess(Field parent, byte[] json, int quote) {
        return guesses[guessSlot(parent, json, quote)];
    }

    private static int guessSlot(Field parent, byte[] json, int quote) {
        long word = Decoder.fixedAt(json, quote + 1);
        long quotes = Words.mark(word, '"');
        return (int) ((((word & (quotes ^ (quotes - 1))) + parent.number) * ValueScanner.ODD) >>> -GUESS_BITS);
    }

    /** The key is a valid JSON string. Null if it is new, and there is no room for it. */
    @Nullable
    Field find(Field parent, byte[] json, int from, int length) {
        if (length > MAX_KEY_BYTES) {
            return null;
        }
        int home = hash(parent, json, from, length);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            Field field = slots[(home + probe) & (slots.length - 1)];
            if (field == null) {
                return isFull() ? null : add(parent, new Bytes(json, from, length));
            }
            if (field.parent == parent && field.isAt(json, from, from + length + 1)) {
                guesses[guessSlot(parent, json, from)] = field;
                return field;
            }
        }
        return null;
    }

    boolean isFull() {
        return size == MAX_FIELDS;
    }

    Field add(Field parent, Bytes key) {
        Field added = new Field(parent, key, ++size);
        put(added);
        if (8 * size > slots.length) {
            @Nullable Field[] old = slots;
            slots = new Field[2 * old.length];
            Arrays.stream(old).filter(Objects::nonNull).forEach(this::put);
        }
        return added;
    }

    private void put(Field field) {
        int slot = hash(field.parent, field.key.array(), 0, field.keyBytes);
        while (slots[slot & (slots.length - 1)] != null) {
            slot++;
        }
        slots[slot & (slots.length - 1)] = field;
    }

    private static int hash(Field parent, byte[] json, int from, int length) {
        return (int) (((ValueScanner.hashOf(json, from, length) + parent.number) * ValueScanner.ODD) >>> 48);
    }
}
