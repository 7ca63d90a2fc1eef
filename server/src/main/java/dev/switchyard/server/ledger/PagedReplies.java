package dev.switchyard.server.ledger;

import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Cuts the ledger's long answers into pages. Each page is a ticket for the next, and then whole items. The node that
 * asks takes them as fast as it can, whatever its own reader does, so an answer is never open for long.
 */
final class PagedReplies {
    static final long LAST = 0;
    /** There was more, but the caller wanted only one page. */
    static final long CUT = -1;

    private static final int MOST_OPEN = 64;
    private static final long PATIENCE_S = 10;

    private final Map<Long, Source<Bytes>> open = new LinkedHashMap<>();

    Bytes page(Source<Bytes> items, boolean moreWanted) {
        Encoder out = new Encoder(1024).putFixed(LAST);
        for (Bytes item = items.next(); item != null; item = items.next()) {
            if (out.putRaw(item).size() > RowSink.PAGE_BYTES - RowSink.PAGE_BYTES / 16) {
                int size = out.size();
                out.truncate(0);
                out.putFixed(moreWanted ? keep(items) : CUT);
                out.truncate(moreWanted ? size : Long.BYTES);
                break;
            }
        }
        return out.bytes();
    }

    /** A ticket is good once, so that a repeated call fails and never skips a page. */
    Bytes next(long ticket) {
        Source<Bytes> items;
        synchronized (this) {
            items = open.remove(ticket);
        }
        if (items == null) {
            throw new RowsGoneException("the ledger's leader no longer has the rest of this read");
        }
        return page(items, true);
    }

    private synchronized long keep(Source<Bytes> items) {
        if (open.size() == MOST_OPEN) {
            open.remove(open.keySet().iterator().next());
        }
        long ticket = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        open.put(ticket, items);
        CompletableFuture.delayedExecutor(PATIENCE_S, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> forget(ticket));
        return ticket;
    }

    private synchronized void forget(long ticket) {
        open.remove(ticket);
    }
}
