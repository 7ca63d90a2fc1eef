package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An incomplete window lacks what the backup had sealed in it, so a period is read from smaller ones there. */
public final class PartlyRestored {
    private PartlyRestored() {}

    /** Whether the first smallest window of an incomplete one was restored, and has not expired. */
    public static CompletableFuture<Boolean> is(Window incomplete, LedgerClient ledger, Settings settings) {
        return ledger.window(new Window(settings.smallestS(), incomplete.startS()), Selection.NONE, Duration.ZERO)
                .thenApply(first -> first.origin() != Origin.INCOMPLETE && !first.expired());
    }
}
