package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Window;
import java.util.List;

/**
 * One state of a final window, as the root has shown it. Its rows can never change, so a shard needs no barrier.
 *
 * @param tickS it has the amendments through this tick, which is past {@code as_of} if sealing was late
 */
public record AsOf(Window window, long tickS, boolean sealed) {
    public static AsOf of(WindowHeader header) {
        List<Long> amendedAtS = header.amendedAtS();
        long lastS = amendedAtS.isEmpty() ? header.asOfS() : amendedAtS.get(amendedAtS.size() - 1);
        return new AsOf(header.window(), Math.max(header.asOfS(), lastS), header.sealed());
    }
}
