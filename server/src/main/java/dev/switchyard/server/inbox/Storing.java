package dev.switchyard.server.inbox;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.inbox.Runs;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.server.inbox.InboxChoice.Attempt;
import dev.switchyard.server.inbox.InboxChoice.Ending;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request for stored acks: it tries inboxes until one takes it, and then the homes. It passes from thread to thread. */
final class Storing {
    /** With the homes' own patience, a sender then still waits for only a few seconds. */
    private static final long TRY_FOR_MS = 2000;

    private final Gateway homes;
    private final InboxService inboxes;
    private final int count;
    private final PieceTable pieces;
    private final long beganNs = System.nanoTime();
    private final List<InboxChoice.Way> tried = new ArrayList<>(1);

    /** Empty if the node's own inbox has taken them all, which saves a copy. */
    private Bytes rows = Bytes.EMPTY;

    private boolean inDoubt;

    Storing(Gateway homes, InboxService inboxes, int count, PieceTable pieces) {
        this.homes = homes;
        this.inboxes = inboxes;
        this.count = count;
        this.pieces = pieces;
    }

    /** @param lent may be reused once this returns */
    CompletableFuture<BatchResult> begin(Bytes lent) {
        InboxMachine own = inboxes.open();
        Attempt first =
                own == null ? inboxes.choice.next(tried, false, Loop.nowMs()) : inboxes.choice.first(Loop.nowMs());
        if (first == null) {
            return homes.submit(lent, count, pieces);
        }
        if (own == null || first.way.address != null) {
            rows = Bytes.of(lent.copy());
            return send(first);
        }
        CompletableFuture<Receipt> receipt = new CompletableFuture<>();
        rows = own.store(lent, count, pieces, receipt);
        return follow(first, receipt);
    }

    private CompletableFuture<BatchResult> send(Attempt attempt) {
        String address = attempt.way.address;
        Bytes run = pieces.ended(rows);
        return follow(attempt, address == null ? inboxes.storeHere(run) : inboxes.neighbours.store(address, run));
    }

    private CompletableFuture<BatchResult> follow(Attempt attempt, CompletableFuture<Receipt> answer) {
        return answer.handle((receipt, failure) -> {
                    Receipt heard = failure == null ? receipt : Neighbours.receiptAfter(failure);
                    Ending ending = failure != null || heard.inDoubt()
                            ? Ending.NO_ANSWER
                            : heard.isUnjudged() ? Ending.UNABLE : Ending.TAKEN;
                    inboxes.choice.ended(attempt, ending, Loop.nowMs());
                    tried.add(attempt.way);
                    return heard;
                })
                .thenCompose(this::goOn);
    }

    private CompletableFuture<BatchResult> goOn(Receipt receipt) {
        inDoubt |= receipt.inDoubt();
        long storeUs = (System.nanoTime() - beganNs) / 1000;
        Attempt next = receipt.isUnjudged() && !rows.isEmpty() && storeUs < 1000 * TRY_FOR_MS
                ? inboxes.choice.next(tried, inboxes.open() != null, Loop.nowMs())
                : null;
        if (next != null) {
            return send(next);
        }
        int rest = count - receipt.stored().cardinality();
        // A home could call a new event the duplicate of its own copy that is in doubt.
        if (rest == 0 || inDoubt) {
            return CompletableFuture.completedFuture(new StoredResult(receipt, storeUs, count, null));
        }
        return rest == count
                ? homes.submit(rows, count, pieces)
                : homes.submit(Runs.only(rows, place -> !receipt.stored().get(place)), rest, pieces)
                        .thenApply(judged -> new StoredResult(receipt, storeUs, count, judged));
    }
}
