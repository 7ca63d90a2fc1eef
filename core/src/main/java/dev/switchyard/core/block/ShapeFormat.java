package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.HexPattern;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Reads the rests of releases 0.3 and 0.4, and turns them into whole ones. A shape was a rest's text with a hole for each value.
 *
 * <pre>
 * shapes   numbers, one an event: 0 for no rest, 1 for a single hole, and then the defined ones
 * then a varint count of the shapes that have events here, and for each its number, how many events have it, and for each hole:
 * prefix   bytes that every text starts with
 * hex      a boolean: whether the texts are packed as hex digits
 * texts    bytes of the texts, without that prefix, and a STRING also without its quotes
 * kinds    numbers: WORD, STRING, JSON, or DECIMAL plus a scale
 * numbers  the number of a common word; the whole length of a text; or a decimal's digits
 * </pre>
 */
public final class ShapeFormat {
    private static final byte HOLE = 1;
    private static final List<byte[]> BUILT_IN = List.of(new byte[0], new byte[] {HOLE});
    private static final int WORD = 0;
    private static final int STRING = 1;
    private static final int DECIMAL = 3;

    private final Names shapes = new Names(1);
    private final Names words = new Names(1);

    /** What one such block defines. */
    public record Defined(Bytes shapes, Bytes words) {}

    /** One hole's values, which are read in order. */
    private final class Field {
        private final Bytes prefix;
        private final boolean hex;
        private final Bytes texts;
        private final PackedNumbers kinds;
        private final PackedNumbers numbers;
        private int row;
        private int textAt;

        Field(Decoder in, int rows) {
            prefix = in.getBytes();
            hex = in.getBoolean();
            texts = in.getBytes();
            kinds = new PackedNumbers(in, rows);
            numbers = new PackedNumbers(in, rows);
        }

        void appendNext(Encoder out) {
            int kind = kinds.getInt(row);
            long number = numbers.get(row++);
            if (kind == WORD) {
                out.putRaw(words.decode((int) number).getBytes());
            } else if (kind >= DECIMAL) {
                out.putUtf8(BigDecimal.valueOf(number, kind - DECIMAL).toPlainString());
            } else {
                String quote = kind == STRING ? "\"" : "";
                out.putUtf8(quote).putRaw(prefix);
                for (long left = number - prefix.length(); left > 0; left--, textAt++) {
                    out.putByte(hex ? HexPattern.digitAt(texts, textAt) : texts.array()[texts.offset() + textAt]);
                }
                out.putUtf8(quote);
            }
        }
    }

    ShapeFormat() {}

    static EventBlock read(boolean fresh, Decoder in) {
        Bytes series = in.getBytes();
        Bytes sources = in.getBytes();
        Defined defined = new Defined(in.getBytes(), in.getBytes());
        return new EventBlock(fresh, series, sources, Bytes.EMPTY, in.getBytes(), true, defined);
    }

    void define(Defined more) {
        shapes.define(more.shapes);
        words.define(more.words);
    }

    void readRests(Decoder in, int count, RestColumn whole) {
        PackedNumbers shapeOf = new PackedNumbers(in, count);
        Map<Integer, List<Field>> fields = new HashMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            int shape = in.getInt();
            int rows = in.getInt();
            for (byte next : shape(shape)) {
                if (next == HOLE) {
                    fields.computeIfAbsent(shape, absent -> new ArrayList<>()).add(new Field(in, rows));
                }
            }
        }
        Encoder text = new Encoder();
        for (int event = 0; event < count; event++, text.truncate(0)) {
            Iterator<Field> holes =
                    fields.getOrDefault(shapeOf.getInt(event), List.of()).iterator();
            for (byte next : shape(shapeOf.getInt(event))) {
                if (next == HOLE) {
                    holes.next().appendNext(text);
                } else {
                    text.putByte(next);
                }
            }
            whole.addWhole(text.array(), 0, text.size());
        }
    }

    private byte[] shape(int number) {
        return number < BUILT_IN.size()
                ? BUILT_IN.get(number)
                : shapes.decode(number - BUILT_IN.size()).getBytes().copy();
    }
}
