package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.WindowRead;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A window as readers see it, but for its totals. A pending one holds no numbers. */
record WindowReply(
        @Nullable Instant start,
        String status,
        @Nullable Long version,
        @Nullable Boolean sealed,
        @Nullable Instant asOf,
        @Nullable Long epoch,
        @Nullable List<Instant> amendedAt,
        @Nullable Map<String, List<String>> builds) {

    static WindowReply pending(@Nullable Instant start) {
        return new WindowReply(start, "pending", null, null, null, null, null, null);
    }

    /** The window's object, with these sorted rows as its totals. */
    static Source<JsonParts.Step> steps(JsonParts json, WindowRead read, boolean traced, Source<Bytes> rows) {
        WindowHeader header = read.rows().header();
        if (header == null) {
            return json.object(
                    pending(Instant.ofEpochSecond(read.rows().window().startS())), Source.empty());
        }
        return json.object(
                of(header, read.rows().origin(), traced),
                json.array(
                        "totals",
                        json.rows(
                                rows,
                                bucket -> Objects.requireNonNull(read.owners()).owner(bucket))));
    }

    /** @param traced whether to list the amendments and builds, of which a month of windows would be mostly made */
    private static WindowReply of(WindowHeader header, Origin origin, boolean traced) {
        return new WindowReply(
                Instant.ofEpochSecond(header.window().startS()),
                origin == Origin.INCOMPLETE ? "incomplete" : "final",
                header.version(),
                header.sealed() && origin != Origin.INCOMPLETE,
                Instant.ofEpochSecond(header.asOfS()),
                header.epoch(),
                traced
                        ? header.amendedAtS().stream()
                                .map(Instant::ofEpochSecond)
                                .toList()
                        : null,
                traced ? header.builds() : null);
    }

    /** Null while the window is pending. An expired one must not pass for pending or for empty, nor an incomplete one for final. */
    static @Nullable WindowHeader headerOf(WindowRows view, boolean incompleteWanted) {
        if (view.expired()) {
            throw new Problem(410, "the window " + view.window() + " is past its retention, and has been deleted");
        }
        if (view.origin() == Origin.INCOMPLETE && !incompleteWanted) {
            throw new Problem(
                    410,
                    "the window " + view.window()
                            + " was not sealed in the backup that this cluster was restored from, so events may be lost; add incomplete=true to read what there is");
        }
        return view.header();
    }
}
