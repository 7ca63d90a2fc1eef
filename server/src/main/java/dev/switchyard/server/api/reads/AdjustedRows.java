package dev.switchyard.server.api.reads;

import dev.switchyard.core.rows.RowDifference;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Adds windows' adjustments to their rows while both pass by. Most only add, in any order. A restated maximum replaces,
 * so in a window that has one, such rows are held back in a sorter, and merged in order within that window.
 *
 * <p>There a row's key is its window's number, its own key, and its place among all that were held back. So the sorter merges
 * none, and gives those of one series and window together, in the order in which they came.
 */
final class AdjustedRows {
    private static final int PLACE_DIGITS = 10;

    private final Map<Window, Integer> replaced = new TreeMap<>();
    private final RowSorter heldBack;
    private long places;

    AdjustedRows(RowSorter heldBack) {
        this.heldBack = heldBack;
    }

    /** For each window in which some row is replaced, before any row passes. */
    void noteReplaced(Window window) {
        replaced.putIfAbsent(window, replaced.size());
    }

    /** Those in which some row is replaced, in order. */
    Set<Window> replacedWindows() {
        return replaced.keySet();
    }

    /** Takes each of a window's own blocks, and then its adjustments in order. Returns the rows that it does not hold back. */
    Bytes pass(Window window, Bytes block) {
        Integer number = replaced.get(window);
        if (number == null) {
            return block;
        }
        Encoder passed = new Encoder();
        Encoder held = new Encoder();
        Encoder key = new Encoder();
        for (RowReader row = new RowReader(block); row.next(); ) {
            if (!RowDifference.subtracts(row.aggregate())) {
                key.truncate(0);
                key.putVarint(number).putBytes(row.keyBytes());
                key.putUtf8(HexFormat.of().toHexDigits(places++, PLACE_DIGITS));
                row.state().write(held.putBytes(row.tenantBytes()).putBytes(key.bytes()));
            } else {
                row.copyTo(passed);
            }
        }
        heldBack.addUnique(0, held.bytes());
        return passed.bytes();
    }

    /** Once, after the last adjustment: the other rows. */
    void release(Consumer<Bytes> blocks) {
        RowTable merged = new RowTable();
        byte[] lastSeries = {};
        int lastWindow = -1;
        Source<Page> pages = heldBack.pages();
        for (Page page = pages.next(); page != null; page = pages.next()) {
            Encoder finished = new Encoder();
            for (RowReader row = new RowReader(page.rows()); row.next(); ) {
                Decoder key = new Decoder(row.keyBytes());
                int window = key.getInt();
                byte[] series = new Encoder()
                        .putBytes(row.tenantBytes())
                        .putBytes(key.getBytes())
                        .bytes()
                        .copy();
                if (window != lastWindow || !Arrays.equals(series, lastSeries)) {
                    finished.putRaw(merged.encode());
                    merged.clear();
                }
                merged.add(series, 0, series.length, row.state());
                lastSeries = series;
                lastWindow = window;
            }
            blocks.accept(finished.bytes());
        }
        blocks.accept(merged.encode());
    }
}
