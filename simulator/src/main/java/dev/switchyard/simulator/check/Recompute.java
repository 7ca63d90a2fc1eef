package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Window;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One hold of a version's windows, and what became of it. */
final class Recompute {
    final long holdEpoch;
    final long heldAtS;
    final boolean byHand;
    /** The hold, and later the order to replace. */
    LedgerOrder order;
    /** The windows that had sealed when the ledger began to hold the rest; null until it does. */
    @Nullable
    Set<Window> missed;
    /** Whether another order came before the ledger had finished, so that any shard may have replaced its rows or not. */
    boolean cutShort;

    /** The epoch of the order to replace, and when the ledger reached it. */
    long replaceEpoch = Long.MAX_VALUE;

    long replacedAtMs = Long.MAX_VALUE;

    Recompute(long holdEpoch, boolean byHand, LedgerOrder order) {
        this.holdEpoch = holdEpoch;
        this.byHand = byHand;
        this.order = order;
        heldAtS = order.atS();
    }

    /** Whether that state of a window is from after the replacement. A held window's {@code as_of} may stay before it. */
    boolean showsIn(WindowHeader header) {
        return order.kind() == LedgerOrder.Kind.REPLACE
                && missed != null
                && !missed.contains(header.window())
                && (header.sealed()
                        || header.asOfS() > order.atS()
                        || header.amendedAtS().stream().anyMatch(tickS -> tickS > order.atS()));
    }
}
