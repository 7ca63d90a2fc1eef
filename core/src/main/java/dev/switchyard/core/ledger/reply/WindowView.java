package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Window;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read of one window.
 *
 * @param header null while the window is pending, and once it has expired
 * @param expired whether retention has deleted it
 */
public record WindowView(Window window, @Nullable WindowHeader header, boolean expired, Origin origin, Totals totals) {
    public WindowView(Window window, @Nullable WindowHeader header, boolean expired, Totals totals) {
        this(window, header, expired, Origin.OWN, totals);
    }
}
