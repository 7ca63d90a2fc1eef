package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a {@link Field} by its parent and its key. */
final class Fields {
    private static final int MAX_FIELDS = 2048;
    private static final int MAX_KEY_BYTES = 255;
    private static final int MAX_PROBES = 16;

    final Field root = new Field(null, Bytes.utf8("\"\""), 0);

    private @Nullable Field[] slots = new Field[64];
    private int size;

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
                return size == MAX_FIELDS ? null : add(parent, new Bytes(json, from, length));
            }
            if (field.parent == parent && field.isAt(json, from, from + length + 1)) {
                return field;
            }
        }
        return null;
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
