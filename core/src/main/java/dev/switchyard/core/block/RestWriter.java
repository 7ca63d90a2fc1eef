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
    /** So many rests stay in the fastest cache. */
    static final int MAX_BATCH = 128;

    private static final int MAX_SHAPES = 1024;
    private static final int MAX_SHAPE_BYTES = 4096;
    /** Of all shapes together, since each has buffers. */
    private static final int MAX_FIELDS = 8192;

    private static final int MAX_RECENT = 16;

    private NumberColumn numbers = new NumberColumn();

    /** By number. */
    private final List<Shape> shapes = new ArrayList<>(List.of(
            new Shape(Shape.NONE, Bytes.EMPTY), new Shape(Shape.WHOLE, Bytes.of(new byte[] {Shape.HOLE}))));

    private final List<Shape> recent = new ArrayList<>();
    private final Map<String, Shape> byText = new HashMap<>();
    private final Encoder defined = new Encoder();
    private final CommonWords words = new CommonWords();
    private final JsonSpans spans = new JsonSpans();
    private Encoder scratch = new Encoder();
    private List<Shape> used = new ArrayList<>();
    private List<Shape> usedBefore = List.of();

    private int fields;
    private int bytes;
    private int values;

    // The batch being added. They grow with it, since most writers of parked events see few.
    private RestBatch batch = new RestBatch(0);
    private int[] places = {};
    private int[] unshaped = {};
    private long[] shapeNumbers = {};
    private FieldWriter.Values scratchValues = new FieldWriter.Values(0);
    private final List<Shape> inBatch = new ArrayList<>();

    /** Adds the rests of at most {@link #MAX_BATCH} events. */
    void add(ScannedRun run, int[] chosen, int from, int count) {
        if (places.length < count) {
            int capacity = Math.min(MAX_BATCH, 2 * count);
            batch = new RestBatch(capacity);
            places = new int[capacity];
            unshaped = new int[capacity];
            shapeNumbers = new long[capacity];
            scratchValues = new FieldWriter.Values(capacity);
        }
        batch.json = run.array;
        int left = 0;
        for (int event = 0; event < count; event++) {
            batch.starts[event] = run.restOffsets[chosen[from + event]];
            batch.ends[event] = run.starts[chosen[from + event] + 1];
            shapeNumbers[event] = Shape.NONE;
            unshaped[left] = event;
            left += (batch.starts[event] - batch.ends[event]) >>> 31;
        }
        if (left > 0) {
            cutEach(fitRecent(left));
            addValues(count);
        }
        numbers.addAll(shapeNumbers, count);
    }

    /** Keeps the text as it is, and so defines nothing. */
    void addWhole(byte[] json, int from, int length) {
        numbers.add(length == 0 ? Shape.NONE : Shape.WHOLE);
        if (length > 0) {
            use(shapes.get(Shape.WHOLE), 1);
            bytes += shapes.get(Shape.WHOLE).fields[0].addJson(json, from, length);
        }
    }

    private void use(Shape shape, int events) {
        values += events * shape.fields.length;
        if (shape.rows == 0) {
            used.add(shape);
        }
        shape.rows += events;
    }

    /** A wrong shape mostly fails at its first key. The common ones drift to the front. Returns how many rests are left. */
    private int fitRecent(int count) {
        int left = count;
        int fittedBefore = Integer.MAX_VALUE;
        for (int i = 0; i < recent.size() && left > 0; i++) {
            Shape shape = recent.get(i);
            System.arraycopy(unshaped, 0, places, 0, left);
            int fitted = shape.fit(batch, places, left);
            for (int place = 0; place < fitted; place++) {
                shapeNumbers[places[place]] = shape.number;
            }
            left = fitted == left ? 0 : fitted == 0 ? left : dropShaped(left);
            if (fitted > fittedBefore) {
                Collections.swap(recent, i, i - 1);
            } else {
                fittedBefore = fitted;
            }
        }
        return left;
    }

    private int dropShaped(int count) {
        int left = 0;
        for (int i = 0; i < count; i++) {
            int event = unshaped[i];
            unshaped[left] = event;
            left += (int) ((shapeNumbers[event] - 1) >>> 63); // One for NONE.
        }
        return left;
    }

    private void cutEach(int count) {
        for (int i = 0; i < count; i++) {
            int event = unshaped[i];
            int from = batch.starts[event];
            int end = batch.ends[event];
            Shape shape = spans.cut(batch.json, from, end) ? findOrDefine(batch.json, from, end) : null;
            if (shape == null) {
                shapeNumbers[event] = Shape.WHOLE;
                continue;
            }
            shapeNumbers[event] = shape.number;
            batch.setValues(event, spans);
            if (!recent.contains(shape)) {
                recent.subList(Math.min(recent.size(), MAX_RECENT - 1), recent.size())
                        .clear();
                recent.add(shape);
            }
        }
    }

    /** Each shape's values are added in the order of their events, a field at a time. */
    private void addValues(int count) {
        for (int event = count - 1; event >= 0; event--) {
            Shape shape = shapes.get((int) shapeNumbers[event]);
            if (shape.firstInBatch == RestBatch.END) {
                inBatch.add(shape);
            }
            batch.chain[event] = shape.firstInBatch;
            shape.firstInBatch = event;
        }
        for (Shape shape : inBatch) {
            int events = 0;
            for (int event = shape.firstInBatch; event != RestBatch.END; event = batch.chain[event]) {
                places[events++] = event;
            }
            shape.firstInBatch = RestBatch.END;
            if (shape.number != Shape.NONE) {
                use(shape, events);
                addValues(shape, events);
            }
        }
        inBatch.clear();
    }

    private void addValues(Shape shape, int events) {
        if (shape.number == Shape.WHOLE) {
            for (int i = 0; i < events; i++) {
                int from = batch.starts[places[i]];
                bytes += shape.fields[0].addJson(batch.json, from, batch.ends[places[i]] - from);
            }
            return;
        }
        for (int field = 0; field < shape.fields.length; field++) {
            bytes += shape.fields[field].addAll(batch, field, places, events, words, scratchValues);
        }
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
        Shape shape = new Shape(shapes.size(), text);
        shapes.add(shape);
        byText.put(key, shape);
        defined.putBytes(text);
        fields += shape.fields.length;
        return shape;
    }

    int bytes() {
        return bytes + defined.size() + words.definedBytes();
    }

    /** How much more than {@link #bytes} the columns can come to take. */
    int wideningBytes() {
        return FieldWriter.WIDENING_BYTES * values;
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
        values = 0;
    }

    /** Lets go of the buffers of empty columns, and of the last run. */
    void shrink() {
        shapes.stream().flatMap(shape -> Arrays.stream(shape.fields)).forEach(FieldWriter::shrink);
        usedBefore = List.of();
        numbers = new NumberColumn();
        scratch = new Encoder();
        batch = new RestBatch(0);
        places = new int[0];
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
        shapes.subList(Shape.FIRST_DEFINED, shapes.size()).clear();
        byText.clear();
        words.clear();
        fields = 0;
    }
}
