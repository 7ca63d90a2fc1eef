package dev.switchyard.server.api.reads;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowFolder;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.server.http.Response;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Writes a window's stored rows, given in order, as the items of a JSON array.
 */
final class RowsJson {
    private static final SerializableString TENANT = new SerializedString("tenant");
    private static final SerializableString METER = new SerializedString("meter");
    private static final SerializableString BUCKET = new SerializedString("bucket");
    private static final SerializableString OWNER = new SerializedString("owner");
    private static final SerializableString COUNT = new SerializedString("count");
    private static final SerializableString SUM = new SerializedString("sum");
    private static final SerializableString WITHOUT_VALUE = new SerializedString("without_value");

    private final JsonGenerator json;
    private final IntFunction<String> ownerOfBucket;
    private final ArrayDeque<Row> folded = new ArrayDeque<>();
    private final RowFolder folder = new RowFolder(folded::add);

    private final Encoder out;
    private final PlainRowJson plain;
    /** Whether the last item went past the generator, which so has nothing in its buffer. */
    private boolean direct;

    /** @param out where the generator writes */
    RowsJson(JsonGenerator json, Encoder out, IntFunction<String> ownerOfBucket) {
        this.out = out;
        plain = new PlainRowJson(out, ownerOfBucket);
        this.json = json;
        this.ownerOfBucket = ownerOfBucket;
    }

    void add(RowReader row) throws IOException {
        if (plain.spells(row)) {
            beginDirect();
            plain.write(row);
            return;
        }
        direct = false;
        if (row.isPlain()) {
            flush();
            begin(row.tenantBytes(), row.meterBytes(), row.bucket());
            writeNumbers(row.count(), row.sum().toBigDecimal(), row.withoutValue());
            json.writeEndObject();
        } else {
            folder.add(row);
            writeFolded();
        }
    }

    private void beginDirect() throws IOException {
        if (direct) {
            out.putByte(',');
        } else {
            flush();
            json.writeRawValue(""); // The generator adds its comma, and counts the item.
            json.flush();
            direct = true;
        }
    }

    /** Call it after the last row. */
    void flush() throws IOException {
        folder.flush();
        writeFolded();
    }

    private void writeFolded() throws IOException {
        for (Row row = folded.poll(); row != null; row = folded.poll()) {
            begin(Bytes.utf8(row.tenant()), Bytes.utf8(row.meter()), Partitioner.bucket(row.tenant()));
            writeNumbers(row.count(), row.sum(), row.withoutValue());
            json.writeStringField("aggregate", String.valueOf(row.aggregate()));
            BigDecimal value = row.value();
            if (value != null) {
                json.writeStringField("value", Response.plain(value));
            }
            json.writeObjectFieldStart("dimensions");
            for (Map.Entry<String, String> dimension : row.dimensions().entrySet()) {
                json.writeStringField(dimension.getKey(), dimension.getValue());
            }
            json.writeEndObject();
            json.writeEndObject();
        }
    }

    private void begin(Bytes tenant, Bytes meter, int bucket) throws IOException {
        json.writeStartObject();
        writeName(TENANT, tenant);
        writeName(METER, meter);
        json.writeFieldName(BUCKET);
        json.writeNumber(bucket);
        json.writeFieldName(OWNER);
        json.writeString(ownerOfBucket.apply(bucket));
    }

    private void writeNumbers(long count, BigDecimal sum, long withoutValue) throws IOException {
        json.writeFieldName(COUNT);
        json.writeNumber(count);
        json.writeFieldName(SUM);
        json.writeString(Response.plain(sum));
        json.writeFieldName(WITHOUT_VALUE);
        json.writeNumber(withoutValue);
    }

    private void writeName(SerializableString field, Bytes name) throws IOException {
        json.writeFieldName(field);
        json.writeUTF8String(name.array(), name.offset(), name.length());
    }
}
