package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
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

    private Keys(@Nullable Object parsed) {
        if (parsed instanceof Map<?, ?> object) {
            // A job's keys are mostly literals, which then compare by identity.
            object.forEach((key, value) -> members.put(((String) key).intern(), new Keys(value)));
        }
        field = parsed instanceof Number number ? number.intValue() : -1;
        data = members.get("data");
    }

    static Keys of(Bytes shape) {
        Encoder json = new Encoder();
        int field = 0;
        for (byte next : shape.copy()) {
            if (next == Shape.HOLE) {
                json.putRaw(Bytes.utf8(Integer.toString(field++)));
            } else {
                json.putByte(next);
            }
        }
        return new Keys(JsonValues.parse(json.bytes()));
    }

    boolean isObject() {
        return field < 0;
    }
}
