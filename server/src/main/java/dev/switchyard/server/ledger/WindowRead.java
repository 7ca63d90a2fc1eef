package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.WindowRows;
import dev.switchyard.core.timeline.Epoch;
import org.jspecify.annotations.Nullable;

/** A window as the ledger's leader sent it. It has owners at least once it is final. */
record WindowRead(WindowRows rows, @Nullable Epoch owners) {}
