package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One object in a {@link Shape}, or one of its holes. */
final class Keys {
    /** In their order; empty for a hole. */
    final Map<String, Keys> members = new LinkedHashMap<>();
    /** Which hole it is; negative for an object. */
    final int field;
    /** The member {@code data}, which nearly every reader wants. */
    final @Nullable Keys data;

    private Keys(int field) {
        this.field = field;
        data = null;
    }

    /** Reads the members of an object that has been opened. */
    private Keys(Decoder shape, int[] holes) {
        field = -1;
        for (int next = shape.getByte(); next != '}'; next = shape.getByte()) {
            if (next == '"') {
                // A job's keys are mostly literals, which then compare by identity.
                members.put(readKey(shape).intern(), read(shape, holes));
            }
        }
        data = members.get("data");
    }

    static Keys of(Bytes shape) {
        return read(new Decoder(shape), new int[1]);
    }

    /** @param holes counts those before it */
    private static Keys read(Decoder shape, int[] holes) {
        int next = shape.getByte();
        while (next != '{' && next != Shape.HOLE) {
            next = shape.getByte();
        }
        return next == '{' ? new Keys(shape, holes) : new Keys(holes[0]++);
    }

    private static String readKey(Decoder shape) {
        int start = shape.position() - 1;
        for (int next = shape.getByte(); next != '"'; next = shape.getByte()) {
            shape.skip(next == '\\' ? 1 : 0);
        }
        return JsonValues.key(new Bytes(shape.array(), start, shape.position() - start));
    }

    boolean isObject() {
        return field < 0;
    }
}
