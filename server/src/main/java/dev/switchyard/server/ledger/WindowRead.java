package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.timeline.Epoch;
import org.jspecify.annotations.Nullable;

/** A window as the ledger's leader sent it, but for its rows. It has owners at least once it is final. */
public record WindowRead(WindowRows rows, @Nullable Epoch owners) {}
