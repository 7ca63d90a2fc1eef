package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads any row of what a {@link FieldWriter} wrote. */
final class FieldReader {
    private final RestNames names;
    private final Bytes prefix;
    private final boolean hex;
    private final Bytes texts;
    private final PackedNumbers kinds;
    private final PackedNumbers numbers;
    private final int rows;
    /** Where each row's text starts. Made when a text is first read. */
    private volatile int @Nullable [] starts;

    FieldReader(Decoder in, int rows, RestNames names) {
        this.names = names;
        this.rows = rows;
        prefix = in.getBytes();
        hex = in.getBoolean();
        texts = in.getBytes();
        kinds = new PackedNumbers(in, rows);
        numbers = new PackedNumbers(in, rows);
    }

    @Nullable
    Object value(int row) {
        int kind = kinds.getInt(row);
        if (kind == FieldWriter.WORD) {
            return names.value(numbers.getInt(row));
        }
        return kind >= FieldWriter.DECIMAL ? decimal(row) : textValue(row, kind);
    }

    private @Nullable Object textValue(int row, int kind) {
        if (kind == FieldWriter.STRING) {
            Encoder text = appendText(row, new Encoder(numbers.getInt(row)));
            String plain = new String(text.array(), 0, text.size(), UTF_8);
            if (plain.indexOf('\\') < 0) {
                return plain;
            }
        }
        return JsonValues.parse(appendJson(row, new Encoder()).bytes());
    }

    /** As it was spelled. */
    Encoder appendJson(int row, Encoder out) {
        return switch (kinds.getInt(row)) {
            case FieldWriter.WORD -> out.putRaw(names.word(numbers.getInt(row)));
            case FieldWriter.STRING -> appendText(row, out.putByte('"')).putByte('"');
            case FieldWriter.JSON -> appendText(row, out);
            default -> out.putRaw(Bytes.utf8(decimal(row).toPlainString()));
        };
    }

    private BigDecimal decimal(int row) {
        return BigDecimal.valueOf(numbers.get(row), kinds.getInt(row) - FieldWriter.DECIMAL);
    }

    private Encoder appendText(int row, Encoder out) {
        int[] known = starts;
        if (known == null) {
            known = findStarts();
            starts = known;
        }
        out.putRaw(prefix);
        return hex
                ? Nibbles.unpack(texts, known[row], known[row + 1], out)
                : out.putRaw(texts.array(), texts.offset() + known[row], known[row + 1] - known[row]);
    }

    private int[] findStarts() {
        int[] found = new int[rows + 1];
        for (int row = 0; row < rows; row++) {
            found[row + 1] =
                    found[row] + (FieldWriter.isText(kinds.get(row)) ? numbers.getInt(row) - prefix.length() : 0);
        }
        return found;
    }
}
