package dev.switchyard.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import dev.switchyard.core.ledger.Totals;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;

/** Writes a window's rows straight from their bytes, since there may be millions. */
final class TotalsSerializer extends JsonSerializer<Totals> {
    private static final SerializableString TENANT = new SerializedString("tenant");
    private static final SerializableString METER = new SerializedString("meter");
    private static final SerializableString BUCKET = new SerializedString("bucket");
    private static final SerializableString OWNER = new SerializedString("owner");
    private static final SerializableString COUNT = new SerializedString("count");
    private static final SerializableString SUM = new SerializedString("sum");

    @Override
    public void serialize(Totals totals, JsonGenerator json, SerializerProvider provider) throws IOException {
        SortedRows rows = totals.rows();
        RowReader row = rows.reader();
        json.writeStartArray();
        for (int i = 0; i < rows.size(); i++) {
            int bucket = rows.moveTo(i, row).bucket();
            json.writeStartObject();
            writeName(TENANT, row.tenantBytes(), json);
            writeName(METER, row.meterBytes(), json);
            json.writeFieldName(BUCKET);
            json.writeNumber(bucket);
            json.writeFieldName(OWNER);
            json.writeString(totals.owner(bucket));
            json.writeFieldName(COUNT);
            json.writeNumber(row.count());
            json.writeFieldName(SUM);
            json.writeString(Response.plain(row.sum().toBigDecimal()));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeName(SerializableString field, Bytes name, JsonGenerator json) throws IOException {
        json.writeFieldName(field);
        json.writeUTF8String(name.array(), name.offset(), name.length());
    }
}
