package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.RestatedSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Offers adjustments to the ledger and reads them, from any node. Reads are linearizable. */
public final class RemoteAdjustments {
    /**
     * The adjustments at one moment.
     *
     * @param cursors by partition, the serial of the last entry whose backfills are among them
     */
    public record Cut(long newest, List<Long> cursors, List<RestatedSpan> restated) {}

    /** Some adjustments of the windows of one size, from the first until a time. */
    public record Span(Window first, long untilS, Selection rows, long afterPosition, long throughPosition) {}

    record PageQuery(long afterPosition, @Nullable String tenant, int limit) {}

    private final LedgerCalls calls;

    RemoteAdjustments(LedgerCalls calls) {
        this.calls = calls;
    }

    /** Gives the cursor of the slice's partition afterwards. */
    public CompletableFuture<Long> offer(AdjustmentSlice slice) {
        return calls.call(GroupId.LEDGER, LedgerWire.ADJUST, slice::write, reply -> new Decoder(reply).getVarint());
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
                        reply -> Json.decode(reply, AdjustmentView.Page.class)),
                page -> {
                    passed.set(page.next());
                    return !page.adjustments().isEmpty();
                });
    }

    /** Those of one window and bucket come in order of position. Empty if they are too many for one reply. */
    public CompletableFuture<Optional<List<AdjustmentBlock>>> blocks(Span span) {
        return calls.call(GroupId.LEDGER, LedgerWire.ADJUSTMENT_BLOCKS, out -> out.putJson(span), reply -> {
            Decoder in = new Decoder(reply);
            boolean fit = in.getBoolean();
            List<AdjustmentBlock> blocks = new ArrayList<>();
            while (in.hasMore()) {
                blocks.add(AdjustmentBlock.read(in));
            }
            return fit ? Optional.of(blocks) : Optional.empty();
        });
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
