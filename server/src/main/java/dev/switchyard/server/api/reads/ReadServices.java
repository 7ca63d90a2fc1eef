package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.runtime.MemoryAccount;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** What a node's reads of rows work with. */
public record ReadServices(
        LedgerClient ledger,
        Settings settings,
        LevelCheckpoints checkpoints,
        RowFiles files,
        MemoryAccount account,
        AmbiguousKeys ambiguousKeys,
        IntSupplier clusterVersion) {
    /** The first page of a span, for a reader that only adds the rows up. */
    CompletableFuture<AdjustmentSpan.Page> adjustmentsToAdd(AdjustmentSpan span, Tiling tiling) {
        // An overlaid window's adjustments are told apart by their positions.
        boolean folded = tiling.overlaid().isEmpty() && clusterVersion.getAsInt() >= ClusterVersion.THIRD;
        return ledger.adjustmentsOf(folded ? span.withFolds() : span);
    }
}
