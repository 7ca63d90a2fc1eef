package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;

/**
 * A read of one window whose rows are fetched only as they are wanted, since there may be more than fit in memory.
 *
 * @param head with no blocks
 */
public record WindowScan(WindowRows head, Source<Bytes> blocks) {
    public WindowRows whole() {
        return new WindowRows(head.window(), head.header(), head.expired(), head.origin(), blocks.toList());
    }
}
