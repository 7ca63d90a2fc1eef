package dev.switchyard.connectors.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Totals and adjustments of windows that are ready, as text. */
interface Export {
    /**
     * @param unsealed how many of the windows can still be amended
     * @param lacksCorrectionsAfter null unless some are from a lost cluster's backup, which was taken at this time
     */
    record Summary(
            long windows,
            long rows,
            long unsealed,
            @Nullable Instant lacksCorrectionsAfter) {
        Summary(long windows, long rows, long unsealed) {
            this(windows, rows, unsealed, null);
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
