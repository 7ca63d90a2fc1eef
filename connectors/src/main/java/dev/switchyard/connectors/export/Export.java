package dev.switchyard.connectors.export;

import java.io.IOException;
import java.io.Writer;

/** Totals and adjustments of windows that are ready, as text. */
interface Export {
    /** @param unsealed how many of the windows can still be amended */
    record Summary(long windows, long rows, long adjustments, long unsealed) {}

    Summary writeTo(Writer out) throws IOException;
}
