package dev.switchyard.core.ledger;

import dev.switchyard.protocol.Window;

/** One state of a final window, as the root has shown it. Its rows can never change, so a shard needs no barrier. */
public record AsOf(Window window, long tickS) {
    public static AsOf of(WindowHeader header) {
        return new AsOf(header.window(), header.asOfS());
    }
}
