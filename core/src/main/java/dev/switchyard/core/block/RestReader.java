package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads any event's {@code rest} from what a {@link RestWriter} wrote. */
final class RestReader {
    private static final FieldReader[] NO_FIELDS = {};

    private final RestNames names;
    private final PackedNumbers shapes;
    private final NestedValues nested = new NestedValues();
    /** By the shape's number. */
    private FieldReader[][] fields = {NO_FIELDS};
    /** Each event's place among those of its shape; null if they all have one shape. */
    private final int @Nullable [] rows;

    /** The last event that was kept whole, since a job may ask for its data many times. */
    private int parsedEvent = -1;

    private Map<?, ?> parsed = Map.of();

    RestReader(Decoder in, int count, RestNames names) {
        this.names = names;
        shapes = new PackedNumbers(in, count);
        for (int left = in.getInt(); left > 0; left--) {
            readFields(in, in.getInt(), in.getInt());
        }
        rows = shapes.isConstant() ? null : findRows(count);
    }

    private void readFields(Decoder in, int shape, int events) {
        List<FieldReader> holes = new ArrayList<>();
        for (byte next : names.shape(shape).copy()) {
            if (next == Shape.HOLE) {
                holes.add(new FieldReader(in, events, names));
            }
        }
        fields = shape < fields.length ? fields : Arrays.copyOf(fields, 2 * shape);
        fields[shape] = holes.toArray(NO_FIELDS);
    }

    private int[] findRows(int count) {
        int[] found = new int[count];
        int[] seen = new int[fields.length];
        for (int event = 0; event < count; event++) {
            found[event] = seen[shapes.getInt(event)]++;
        }
        return found;
    }

    Bytes text(int event) {
        int shape = shapes.getInt(event);
        if (shape == Shape.NONE) {
            return Bytes.EMPTY;
        }
        Encoder out = new Encoder();
        int field = 0;
        for (byte next : names.shape(shape).copy()) {
            if (next == Shape.HOLE) {
                fields[shape][field++].appendJson(row(event), out);
            } else {
                out.putByte(next);
            }
        }
        return out.bytes();
    }

    /** Every attribute beside the required ones. */
    Map<?, ?> attributes(int event) {
        int shape = shapes.getInt(event);
        if (shape >= Shape.FIRST_DEFINED) {
            return new FieldMap(names.keys(shape), fields[shape], row(event), null, event, nested);
        }
        if (shape == Shape.NONE) {
            return Map.of();
        }
        if (event != parsedEvent) {
            if (!(fields[shape][0].value(row(event)) instanceof Map<?, ?> members)) {
                throw new IllegalStateException("the event's data is not a JSON object");
            }
            parsed = members;
            parsedEvent = event;
        }
        return parsed;
    }

    /** The members of {@code data}, with the block's amount as {@code value}. */
    Map<String, @Nullable Object> data(int event, BlockReader amounts) {
        int shape = shapes.getInt(event);
        Keys keys = shape >= Shape.FIRST_DEFINED ? names.keys(shape).data : null;
        if (keys != null && keys.isObject()) {
            return new FieldMap(keys, fields[shape], row(event), amounts, event, nested);
        }
        Map<String, @Nullable Object> data = new LinkedHashMap<>();
        if (attributes(event).get("data") instanceof Map<?, ?> members) {
            members.forEach((name, value) -> data.put((String) name, value));
        }
        BigDecimal amount = amounts.amountOf(event);
        if (amount != null) {
            data.put(FieldMap.VALUE, amount);
        }
        return data;
    }

    private int row(int event) {
        return rows == null ? event : rows[event];
    }
}
