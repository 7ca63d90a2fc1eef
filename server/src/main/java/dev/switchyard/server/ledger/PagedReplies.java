package dev.switchyard.server.ledger;

import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.server.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the ledger's long answers into pages. Each page is a ticket for the next, and then whole items. The node that
 * asks takes them as fast as it can, whatever its own reader does, so an answer is never open for long.
 */
final class PagedReplies {
    static final long LAST = 0;
    /** There was more, but the caller wanted only one page. */
    static final long CUT = -1;

    private static final int MOST_OPEN = 128;
    private static final long PATIENCE_S = 10;

    @FunctionalInterface
    interface Item {
        void addTo(Encoder page);
    }

    private static final class Answer {
        final Source<Item> items;
        final long beganMs = Loop.nowMs();
        boolean isLong;

        Answer(Source<Item> items) {
            this.items = items;
        }
    }

    private final Map<Long, Answer> byTicket = new LinkedHashMap<>();
    /** Oldest first. It also has those of which a page is being made. */
    private final Set<Answer> open = new LinkedHashSet<>();

    /** When the oldest open answer began, or else now. The files that it may read must stay. */
    synchronized long oldestMs() {
        return open.isEmpty() ? Loop.nowMs() : open.iterator().next().beganMs;
    }

    Bytes page(Source<Item> items, boolean moreWanted) {
        Answer answer = new Answer(items);
        synchronized (this) {
            open.add(answer);
        }
        return page(answer, moreWanted);
    }

    private Bytes page(Answer answer, boolean moreWanted) {
        boolean goesOn = false;
        try {
            Encoder out = new Encoder(answer.isLong ? RowSink.PAGE_BYTES : 1024).putFixed(LAST);
            for (Item item = answer.items.next(); item != null; item = answer.items.next()) {
                item.addTo(out);
                if (out.size() > RowSink.PAGE_BYTES - RowSink.PAGE_BYTES / 12) {
                    answer.isLong = true;
                    goesOn = moreWanted;
                    return goesOn
                            ? withTicket(out, keep(answer))
                            : new Encoder().putFixed(CUT).bytes();
                }
            }
            return out.bytes();
        } finally {
            close(goesOn ? null : answer);
        }
    }

    private static Bytes withTicket(Encoder page, long ticket) {
        System.arraycopy(new Encoder().putFixed(ticket).array(), 0, page.array(), 0, Long.BYTES);
        return page.bytes();
    }

    /** A ticket is good once, so that a repeated call fails and never skips a page. */
    Bytes next(long ticket) {
        Answer answer = redeem(ticket);
        if (answer == null) {
            throw new RowsGoneException("the ledger's leader no longer has the rest of this read");
        }
        return page(answer, true);
    }

    private synchronized long keep(Answer answer) {
        if (byTicket.size() == MOST_OPEN) {
            close(redeem(byTicket.keySet().iterator().next()));
        }
        long ticket = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        byTicket.put(ticket, answer);
        CompletableFuture.delayedExecutor(PATIENCE_S, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> close(redeem(ticket)));
        return ticket;
    }

    private synchronized @Nullable Answer redeem(long ticket) {
        return byTicket.remove(ticket);
    }

    private synchronized void close(@Nullable Answer answer) {
        open.remove(answer);
    }
}
