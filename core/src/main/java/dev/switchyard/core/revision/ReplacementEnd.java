package dev.switchyard.core.revision;

import dev.switchyard.core.timeline.LedgerOrder;

/** What became of an order to replace a version's rows. */
public record ReplacementEnd(LedgerOrder order, Replaced replaced) {
    public enum Replaced {
        ALL,
        NONE,
        /** It was called off in a sharded ledger, where any shard may have carried it out. */
        UNKNOWN
    }
}
