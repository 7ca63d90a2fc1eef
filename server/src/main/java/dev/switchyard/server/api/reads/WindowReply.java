package dev.switchyard.server.api.reads;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.ledger.TenantWindow;
import dev.switchyard.server.ledger.WindowRead;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A window as readers see it. A pending one holds no numbers. */
final class WindowReply {
    private WindowReply() {}

    /** The window's object, with these sorted rows as its totals. */
    static Source<JsonParts.Step> steps(JsonParts json, WindowRead read, boolean traced, Source<Bytes> rows) {
        WindowHeader header = read.rows().header();
        if (header == null) {
            return json.objectWith(
                    out -> writeStatus(out, read.rows().window().startS(), UsageTotals.PENDING), Source.empty());
        }
        return json.objectWith(
                out -> writeHeader(out, header, read.rows(), traced),
                json.array(
                        "totals",
                        json.rows(
                                rows,
                                bucket -> Objects.requireNonNull(read.owners()).owner(bucket))));
    }

    /** The same as {@link #steps} write, at once. */
    static Response of(TenantWindow small, boolean incompleteWanted) {
        WindowHeader header = headerOf(small.head(), incompleteWanted);
        if (header == null) {
            return WindowQuery.PENDING;
        }
        JsonParts.Fields fields = out -> writeHeader(out, header, small.head(), true);
        return Response.of(
                200, Response.JSON, new JsonParts().smallObject(fields, "totals", small.rows(), small.owner()));
    }

    private static void writeStatus(JsonGenerator out, long startS, String status) throws IOException {
        out.writeStringField("start", Instant.ofEpochSecond(startS).toString());
        out.writeStringField("status", status);
    }

    /** @param traced whether to list the amendments and builds, of which a month of windows would be mostly made */
    private static void writeHeader(JsonGenerator out, WindowHeader header, WindowRows head, boolean traced)
            throws IOException {
        boolean incomplete = head.origin() == Origin.INCOMPLETE || head.mayLackAdditions();
        writeStatus(out, header.window().startS(), incomplete ? "incomplete" : "final");
        out.writeNumberField("version", header.version());
        out.writeBooleanField("sealed", header.sealed() && !incomplete);
        if (incomplete) {
            out.writeBooleanField("settled", header.sealed());
        }
        out.writeStringField("as_of", Instant.ofEpochSecond(header.asOfS()).toString());
        out.writeNumberField("epoch", header.epoch());
        if (!traced) {
            return;
        }
        out.writeArrayFieldStart("amended_at");
        writeTimes(out, header.amendedAtS());
        out.writeEndArray();
        out.writeObjectFieldStart("builds");
        for (Map.Entry<String, List<String>> owner : header.builds().entrySet()) {
            out.writeFieldName(owner.getKey());
            out.writeArray(
                    owner.getValue().toArray(String[]::new), 0, owner.getValue().size());
        }
        out.writeEndObject();
    }

    /** A busy window has 900, so only the first of each minute is formatted. */
    private static void writeTimes(JsonGenerator out, List<Long> timesS) throws IOException {
        char[] text = {};
        long minute = Long.MIN_VALUE;
        for (long timeS : timesS) {
            if (Math.floorDiv(timeS, 60) != minute) {
                minute = Math.floorDiv(timeS, 60);
                text = Instant.ofEpochSecond(timeS).toString().toCharArray();
            }
            int second = Math.floorMod(timeS, 60);
            text[text.length - 3] = (char) ('0' + second / 10);
            text[text.length - 2] = (char) ('0' + second % 10);
            out.writeString(text, 0, text.length);
        }
    }

    /** Null while the window is pending. An expired one must not pass for pending or for empty, nor an incomplete one for final. */
    static @Nullable WindowHeader headerOf(WindowRows view, boolean incompleteWanted) {
        if (view.expired()) {
            throw new Problem(410, Obstacles.describeExpired(view.window()));
        }
        if (view.origin() == Origin.INCOMPLETE && !incompleteWanted) {
            throw new Problem(
                    410, Obstacles.describeLost(view.window()) + "; add incomplete=true to read what there is");
        }
        return view.header();
    }
}
