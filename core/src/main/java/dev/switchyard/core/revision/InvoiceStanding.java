package dev.switchyard.core.revision;

import dev.switchyard.protocol.WindowRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether some cells were fit for an invoice at one point of the ledger: sealed, with nothing awaited and no flaw. A reader
 * takes the adjustments through its position.
 *
 * @param sealed until all the windows are, a recompute can still give an order for them
 * @param awaited why an invoice must wait, if it must
 * @param flaws why the totals are incomplete, however long one waits
 */
public record InvoiceStanding(
        long position, boolean sealed, @Nullable String awaited, List<String> flaws) {

    public static final String BACKFILLS =
            "some backfilled events are not adjustments yet, and status shows if a job is stuck on one";

    /** @param tenant null for all */
    public record Query(@Nullable String tenant, List<WindowRun> runs) {
        public Cells cells() {
            return Cells.of(runs, Tenants.named(tenant));
        }
    }
}
