package dev.switchyard.server.api.reads;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializerProvider;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowFolder;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.server.http.Response;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Writes one JSON value in small steps, and hands it out in parts. */
final class JsonParts {
    private static final int PART_BYTES = 128 * 1024;

    @FunctionalInterface
    interface Step {
        void write() throws IOException;
    }

    @FunctionalInterface
    interface Fields {
        void write(JsonGenerator out) throws IOException;
    }

    private final Encoder buffer = new Encoder(512);
    private final SerializerProvider serializers = Response.MAPPER.getSerializerProviderInstance();
    private final JsonGenerator json;

    /** New memory for each part would cost a third as much as spelling its rows. */
    private final Encoder[] parts = {new Encoder(0), new Encoder(0)};

    private int taken;

    private final class Appender extends OutputStream {
        @Override
        public void write(int one) {
            buffer.putByte(one);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            buffer.putRaw(bytes, offset, length);
        }
    }

    JsonParts() {
        try {
            json = Response.MAPPER.createGenerator(new Appender());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A part is overwritten by the next but one. */
    Source<Bytes> parts(Source<Step> steps) {
        return () -> {
            try {
                for (Step step = steps.next(); step != null; step = steps.next()) {
                    step.write();
                    if (buffer.size() >= PART_BYTES) {
                        return take();
                    }
                }
                json.close();
                return buffer.size() == 0 ? null : take();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private Bytes take() {
        Encoder reused = parts[taken++ % parts.length];
        reused.truncate(0);
        Bytes part = reused.putRaw(buffer.bytes()).bytes();
        buffer.truncate(0);
        return part;
    }

    /** An object with a record's fields, and then those that the steps write. */
    Source<Step> object(Object first, Source<Step> more) {
        return objectWith(
                out -> {
                    for (Map.Entry<String, JsonNode> field :
                            Response.MAPPER.valueToTree(first).properties()) {
                        out.writeFieldName(field.getKey());
                        field.getValue().serialize(out, serializers);
                    }
                },
                more);
    }

    Source<Step> objectWith(Fields first, Source<Step> more) {
        Step start = () -> {
            json.writeStartObject();
            first.write(json);
        };
        return between(start, more, json::writeEndObject);
    }

    /** The whole value, with no steps: some fields, and a few rows of one owner, which it sorts. */
    Bytes smallObject(Fields first, String rowsField, Bytes rows, String owner) {
        try (JsonGenerator out = json) {
            out.writeStartObject();
            first.write(out);
            out.writeArrayFieldStart(rowsField);
            RowsJson items = new RowsJson(out, buffer, bucket -> owner);
            SortedRows order = new SortedRows(List.of(rows));
            RowReader row = order.reader();
            for (int i = 0; i < order.size(); i++) {
                items.add(order.moveTo(i, row));
            }
            items.flush();
            out.writeEndArray();
            out.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return buffer.bytes();
    }

    Source<Step> array(String field, Source<Step> items) {
        return between(() -> json.writeArrayFieldStart(field), items, json::writeEndArray);
    }

    /** @param blocks sorted, each series once */
    Source<Step> rows(Source<Bytes> blocks, IntFunction<String> ownerOfBucket) {
        RowsJson items = new RowsJson(json, buffer, ownerOfBucket);
        Source<Step> steps = blocks.map(block -> () -> {
            for (RowReader row = new RowReader(block); row.next(); ) {
                items.add(row);
            }
        });
        return steps.then(() -> Source.of(List.<Step>of(items::flush)));
    }

    /** As {@link #rows}, as one tenant's totals over a span. */
    Source<Step> meterTotals(Source<Bytes> blocks) {
        List<Row> folded = new ArrayList<>();
        RowFolder folder = new RowFolder(folded::add);
        Source<Step> steps = blocks.map(block -> () -> {
            for (RowReader row = new RowReader(block); row.next(); ) {
                folder.add(row);
            }
            writeTotals(folded);
        });
        return steps.then(() -> Source.of(List.<Step>of(folder::flush, () -> writeTotals(folded))));
    }

    private void writeTotals(List<Row> rows) throws IOException {
        for (Row row : rows) {
            serializers.defaultSerializeValue(MeterTotal.of(row), json);
        }
        rows.clear();
    }

    private static Source<Step> between(Step first, Source<Step> middle, Step last) {
        return Source.<Step>of(List.of(first)).then(() -> middle).then(() -> Source.of(List.of(last)));
    }
}
