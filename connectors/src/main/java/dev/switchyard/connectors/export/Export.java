package dev.switchyard.connectors.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Totals and adjustments of windows that are ready, as text. */
interface Export {
    /**
     * @param unsealed how many of the windows can still be amended
     * @param lacksCorrectionsAfter null unless some are from a lost cluster's backup, which was taken at this time
     * @param ambiguousKeys sentences that name keys of levels with several events at one time
     */
    record Summary(
            long windows,
            long rows,
            long unsealed,
            @Nullable Instant lacksCorrectionsAfter,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ambiguousKeys) {
        Summary(long windows, long rows, long unsealed) {
            this(windows, rows, unsealed, null, List.of());
        }
    }

    /** Throws {@link UncheckedIOException}, and does not flush. */
    Summary writeTo(Writer out);

    default Summary writeAndFlush(Writer out) throws IOException {
        try {
            Summary summary = writeTo(out);
            out.flush();
            return summary;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    static void write(Writer out, String text) {
        try {
            out.write(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
