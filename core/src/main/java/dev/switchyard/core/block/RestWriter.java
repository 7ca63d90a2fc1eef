package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers each event's {@code rest} as a {@link Shape} and its values. Any bytes come back exactly as they were.
 *
 * <pre>
 * shapes   numbers, one an event
 * then a varint count of the shapes that have events here, and for each:
 *          its number, how many events have it, and a {@link FieldWriter field} for each of its holes
 * </pre>
 */
final class RestWriter {
    private static final int MAX_SHAPES = 1024;
    private static final int MAX_SHAPE_BYTES = 4096;
    /** Of all shapes together, since each has buffers. */
    private static final int MAX_FIELDS = 8192;

    private static final int MAX_RECENT = 16;

    private final NumberColumn numbers = new NumberColumn();
    private final Shape whole = new Shape(Shape.WHOLE, Bytes.of(new byte[] {Shape.HOLE}));
    private final List<Shape> recent = new ArrayList<>();
    private final Map<String, Shape> byText = new HashMap<>();
    private final Encoder defined = new Encoder();
    private final CommonWords words = new CommonWords();
    private final JsonSpans spans = new JsonSpans();
    private final Encoder scratch = new Encoder();
    private List<Shape> used = new ArrayList<>();
    private List<Shape> usedBefore = List.of();

    private int fields;
    private int bytes;

    void add(byte[] json, int from, int length) {
        Shape shape = length == 0 ? null : shapeOf(json, from, from + length);
        if (shape == null) {
            addWhole(json, from, length);
            return;
        }
        use(shape);
        int[] bounds = spans.bounds;
        for (int field = 0; field < shape.fields.length; field++) {
            bytes += shape.fields[field].add(json, bounds[2 * field], bounds[2 * field + 1], words);
        }
    }

    /** Keeps the text as it is, and so defines nothing. */
    void addWhole(byte[] json, int from, int length) {
        if (length == 0) {
            numbers.add(Shape.NONE);
        } else {
            use(whole);
            bytes += whole.fields[0].addText(FieldWriter.JSON, json, from, length);
        }
    }

    private void use(Shape shape) {
        numbers.add(shape.number);
        if (shape.rows++ == 0) {
            used.add(shape);
        }
    }

    /** A wrong shape mostly fails at its first key. The common ones drift to the front. */
    private @Nullable Shape shapeOf(byte[] json, int from, int end) {
        for (int i = 0; i < recent.size(); i++) {
            Shape shape = recent.get(i);
            if (shape.fits(json, from, end, spans.bounds)) {
                if (i > 0) {
                    Collections.swap(recent, i, i - 1);
                }
                return shape;
            }
        }
        Shape shape = spans.cut(json, from, end) ? findOrDefine(json, from, end) : null;
        if (shape != null && recent.size() == MAX_RECENT) {
            recent.set(MAX_RECENT - 1, shape);
        } else if (shape != null) {
            recent.add(shape);
        }
        return shape;
    }

    private @Nullable Shape findOrDefine(byte[] json, int from, int end) {
        scratch.truncate(0);
        int at = from;
        for (int value = 0; value < spans.values; value++) {
            scratch.putRaw(json, at, spans.bounds[2 * value] - at).putByte(Shape.HOLE);
            at = spans.bounds[2 * value + 1];
        }
        Bytes text = scratch.putRaw(json, at, end - at).bytes();
        if (text.length() > MAX_SHAPE_BYTES) {
            return null;
        }
        String key = new String(text.array(), 0, text.length(), ISO_8859_1);
        Shape shape = byText.get(key);
        if (shape == null && byText.size() < MAX_SHAPES && fields < MAX_FIELDS) {
            shape = define(key, text);
        }
        // Bytes that are no JSON could have a hole in a key.
        return shape != null && shape.fields.length == spans.values ? shape : null;
    }

    private Shape define(String key, Bytes text) {
        Shape shape = new Shape(Shape.FIRST_DEFINED + byText.size(), text);
        byText.put(key, shape);
        defined.putBytes(text);
        fields += shape.fields.length;
        return shape;
    }

    int bytes() {
        return bytes + defined.size() + words.definedBytes();
    }

    /** Empties the columns. */
    void writeTo(Encoder out) {
        numbers.writeTo(out);
        usedBefore.stream()
                .filter(shape -> shape.rows == 0)
                .flatMap(shape -> Arrays.stream(shape.fields))
                .forEach(FieldWriter::shrink);
        out.putVarint(used.size());
        for (Shape shape : used) {
            out.putVarint(shape.number).putVarint(shape.rows);
            for (FieldWriter field : shape.fields) {
                field.writeTo(out, scratch);
            }
            shape.rows = 0;
        }
        usedBefore = used;
        used = new ArrayList<>();
        bytes = 0;
    }

    /** The shapes defined since the last call, valid until the next definition. */
    Bytes takeShapes() {
        Bytes taken = defined.bytes();
        defined.truncate(0);
        return taken;
    }

    Bytes takeWords() {
        return words.takeDefined();
    }

    void renumber() {
        recent.clear();
        byText.clear();
        words.clear();
        fields = 0;
    }
}
