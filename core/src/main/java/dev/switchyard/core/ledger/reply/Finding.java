package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Window;

/**
 * One shard's comparison of a guarded window.
 *
 * @param number counts that shard's findings from 1
 */
public record Finding(int shard, long number, Comparison part) {
    public Finding {
        part = part.brief();
    }

    public Window window() {
        return part.window();
    }
}
