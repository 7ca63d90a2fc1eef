package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.rows.Commit;
import java.util.List;

/** One chunk of a commit, with its blocks as tables take them. */
record Chunk(Commit commit, List<Block> blocks) {
    record Block(long windowStartS, Share rows) {}

    static Chunk of(Commit commit) {
        return new Chunk(
                commit,
                commit.blocks().stream()
                        .map(block -> new Block(block.windowStartS(), Share.all(block.rows())))
                        .toList());
    }

    /** Groups its rows now, if they are known to be readable. */
    Chunk prepared() {
        if (commit.checked()) {
            blocks.forEach(block -> block.rows.prepare());
        }
        return this;
    }
}
