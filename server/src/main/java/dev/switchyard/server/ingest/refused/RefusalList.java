package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Verdict;
import org.jspecify.annotations.Nullable;

/** Each has a store of its own, so that a flood of invalid events cannot push out late ones, which can still be billed. */
enum RefusalList {
    LATE("late"),
    INVALID_OR_EARLY("refused");

    final String folder;

    RefusalList(String folder) {
        this.folder = folder;
    }

    /** Null if the verdict is no refusal. */
    static @Nullable RefusalList of(Verdict verdict) {
        return switch (verdict) {
            case TOO_LATE -> LATE;
            case TOO_EARLY, INVALID -> INVALID_OR_EARLY;
            default -> null;
        };
    }
}
