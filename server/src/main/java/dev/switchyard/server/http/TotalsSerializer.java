package dev.switchyard.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import dev.switchyard.core.ledger.Totals;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import java.io.IOException;

/** Lets a reply's record hold a window's rows, for {@link RowsJson} to write. */
final class TotalsSerializer extends JsonSerializer<Totals> {
    @Override
    public void serialize(Totals totals, JsonGenerator json, SerializerProvider provider) throws IOException {
        SortedRows rows = totals.rows();
        RowReader row = rows.reader();
        RowsJson items = new RowsJson(json, totals::owner);
        json.writeStartArray();
        for (int i = 0; i < rows.size(); i++) {
            items.add(rows.moveTo(i, row));
        }
        items.flush();
        json.writeEndArray();
    }
}
