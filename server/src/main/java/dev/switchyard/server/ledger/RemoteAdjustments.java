package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Offers adjustments to the ledger and reads them, from any node. Reads are linearizable. */
public final class RemoteAdjustments {
    record PageQuery(long afterPosition, @Nullable String tenant, int limit) {}

    private final LedgerCalls calls;

    RemoteAdjustments(LedgerCalls calls) {
        this.calls = calls;
    }

    /** Gives how the slice's partition stands afterwards. */
    public CompletableFuture<BackfillStanding> offer(AdjustmentSlice slice) {
        return calls.call(
                GroupId.LEDGER, LedgerWire.ADJUST, slice::write, reply -> Json.decode(reply, BackfillStanding.class));
    }

    /** Waits up to {@code wait} if there are none. A null tenant means all. */
    public CompletableFuture<AdjustmentView.Page> page(
            long afterPosition, @Nullable String tenant, int limit, Duration wait) {
        AtomicLong passed = new AtomicLong(afterPosition);
        return RemoteLedger.waiting(
                Loop.nowMs() + wait.toMillis(),
                waitMs -> calls.call(
                        GroupId.LEDGER,
                        LedgerWire.ADJUSTMENT_PAGE,
                        out -> out.putJson(new PageQuery(passed.get(), tenant, limit))
                                .putVarint(waitMs),
                        waitMs,
                        reply -> Json.decode(ForeignPosition.checked(reply, afterPosition), AdjustmentView.Page.class)),
                page -> {
                    passed.set(page.next());
                    return !page.adjustments().isEmpty();
                });
    }

    public CompletableFuture<AdjustmentSpan.Page> firstPage(AdjustmentSpan span) {
        return calls.call(
                GroupId.LEDGER, LedgerWire.ADJUSTMENT_BLOCKS, out -> out.putJson(span), AdjustmentSpan.Page::decode);
    }

    CompletableFuture<InvoiceStanding> standing(InvoiceStanding.Query query) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.INVOICE_STANDING,
                out -> out.putJson(query),
                reply -> Json.decode(reply, InvoiceStanding.class));
    }

    /** Ends once the ledger's time is past that, or after the wait. */
    public CompletableFuture<Bytes> awaitTickAfter(long timeS, Duration wait) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.TICK_AFTER,
                out -> out.putVarint(timeS).putVarint(wait.toMillis()),
                wait.toMillis(),
                reply -> reply);
    }

    /** Gives how things stand afterwards. */
    public CompletableFuture<Cut> revise(Revise step) {
        return calls.call(
                GroupId.LEDGER, LedgerWire.REVISE, out -> out.putJson(step), reply -> Json.decode(reply, Cut.class));
    }

    public CompletableFuture<Cut> cut() {
        return calls.call(
                GroupId.LEDGER, LedgerWire.ADJUSTMENT_CUT, LedgerCalls.NO_BODY, reply -> Json.decode(reply, Cut.class));
    }

    /** The next adjustments of a backup, as frames. None means that there are no more. */
    CompletableFuture<Bytes> frames(long afterPosition, long throughPosition) {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.ADJUSTMENT_FRAMES,
                out -> out.putVarint(afterPosition).putVarint(throughPosition),
                reply -> reply);
    }
}
