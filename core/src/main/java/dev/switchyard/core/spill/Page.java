package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows of one bucket. Nearly every bucket fits one page, and is never sorted. A larger one is sorted and cut into pages,
 * so that it can be merged and searched without ever being in memory whole.
 *
 * @param sorted if false, this is the bucket's only page
 */
public record Page(int bucket, Bytes rows, boolean sorted) {
    public static final int BYTES = 32 * 1024;
    public static final int MARK_BYTES = 32;

    /** A bucket's rows, each series once. */
    public static List<Page> of(int bucket, Bytes rows) {
        return rows.length() <= BYTES ? List.of(new Page(bucket, rows, false)) : sorted(bucket, rows);
    }

    /** No series may have two rows. */
    public static List<Page> sorted(int bucket, Bytes rows) {
        List<Page> pages = new ArrayList<>();
        SortedRows order = new SortedRows(List.of(rows));
        RowReader row = order.reader();
        for (int i = 0; i < order.size(); ) {
            Encoder out = new Encoder(Math.min(rows.length(), BYTES + BYTES / 8));
            while (i < order.size() && out.size() < BYTES) {
                order.moveTo(i++, row).copyTo(out);
            }
            pages.add(new Page(bucket, out.bytes(), true));
        }
        return pages;
    }

    /** Whether its rows are in order, with no series twice. */
    static boolean isSorted(Bytes rows) {
        RowReader before = new RowReader(rows);
        RowReader row = new RowReader(rows);
        row.next();
        while (before.next() && row.next()) {
            if (RowReader.compare(before, row) >= 0) {
                return false;
            }
        }
        return true;
    }

    /** For a library that takes no offset. It copies only if it must. */
    public byte[] wholeArray() {
        return rows.length() == rows.array().length ? rows.array() : rows.copy();
    }

    /** The next pages, until they hold so many bytes or there are no more. */
    public static List<Page> take(Source<Page> pages, int bytes) {
        List<Page> taken = new ArrayList<>();
        for (int left = bytes; left > 0; ) {
            Page page = pages.next();
            if (page == null) {
                break;
            }
            taken.add(page);
            left -= page.rows.length();
        }
        return taken;
    }

    /** @param block not empty, and all of one bucket */
    public static Page holding(Bytes block) {
        RowReader first = new RowReader(block);
        first.next();
        return new Page(first.bucket(), block, false);
    }

    /** As {@link #cut}, but it does not read a block that is small enough. */
    public static Source<Bytes> pieces(Bytes block, int pieceBytes) {
        return block.isEmpty() || block.length() > pieceBytes ? cut(block, pieceBytes) : Source.of(List.of(block));
    }

    /** Cuts a block at the ends of rows, into pieces of a little over that size. */
    public static Source<Bytes> cut(Bytes block, int pieceBytes) {
        RowReader row = new RowReader(block);
        return () -> {
            int from = row.end();
            while (row.end() - from < pieceBytes && row.next()) {
                // Only its end is wanted.
            }
            return row.end() == from ? null : new Bytes(block.array(), from, row.end() - from);
        };
    }

    /**
     * The mark of a sorted page's last tenant. A tenant's rows begin in the first page whose mark is not below its own,
     * and end at the latest in the first whose mark is above it.
     */
    public byte[] lastMark() {
        Bytes tenant = Bytes.EMPTY;
        for (RowReader row = new RowReader(rows); row.next(); ) {
            tenant = row.tenantBytes();
        }
        return mark(tenant);
    }

    /** The start of a name, padded with zeros, so that marks keep the order of names. */
    public static byte[] mark(Bytes tenant) {
        byte[] mark = new byte[MARK_BYTES];
        for (int i = 0; i < Math.min(MARK_BYTES, tenant.length()); i++) {
            mark[i] = (byte) RowKey.rank(tenant.array()[tenant.offset() + i]);
        }
        return mark;
    }
}
