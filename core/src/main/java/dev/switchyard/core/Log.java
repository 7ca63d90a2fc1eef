package dev.switchyard.core;

import dev.switchyard.protocol.Bytes;

/** The one thing that a leader can do to its group. It learns of success when the entry is applied. */
@FunctionalInterface
public interface Log {
    /**
     * Proposes an entry. Entries may be lost or, after a failure, applied with gaps between them.
     *
     * @param onDoubt runs later, on the caller's thread, if the log cannot confirm the entry
     */
    void append(Bytes entry, Runnable onDoubt);

    /** The same, with something that follows from the entry and saves its readers work. A log need not keep or deliver it. */
    default void append(Bytes entry, Bytes hint, Runnable onDoubt) {
        append(entry, onDoubt);
    }
}
