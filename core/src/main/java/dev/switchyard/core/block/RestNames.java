package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The shapes and common words of a reader's {@link Dictionary}. Each is parsed once, when a job first needs it. */
public final class RestNames {
    private static final Bytes WHOLE = Bytes.of(new byte[] {Shape.HOLE});

    private final Names shapes = new Names(1);
    private final Names words = new Names(1);
    private @Nullable Keys[] keys = new Keys[0];
    private @Nullable Object[] values = new Object[0];

    RestNames() {}

    void define(EventBlock block) {
        shapes.define(block.shapes());
        words.define(block.words());
        if (keys.length < Shape.FIRST_DEFINED + shapes.size()) {
            keys = Arrays.copyOf(keys, 2 * (Shape.FIRST_DEFINED + shapes.size()));
        }
        if (values.length < words.size()) {
            values = Arrays.copyOf(values, 2 * words.size());
        }
    }

    Bytes shape(int number) {
        return number == Shape.WHOLE
                ? WHOLE
                : shapes.decode(number - Shape.FIRST_DEFINED).getBytes();
    }

    Keys keys(int shape) {
        Keys parsed = keys[shape];
        if (parsed == null) {
            parsed = Keys.of(shape(shape));
            keys[shape] = parsed;
        }
        return parsed;
    }

    Bytes word(int number) {
        return words.decode(number).getBytes();
    }

    @Nullable
    Object value(int word) {
        Object value = values[word];
        if (value == null) {
            value = JsonValues.parse(word(word));
            // A job could change a map, and the next event would see it.
            values[word] = value instanceof Map || value instanceof List ? null : value;
        }
        return value;
    }
}
