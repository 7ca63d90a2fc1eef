package dev.switchyard.core.archive;

import java.util.function.Supplier;

/** Starts a read of the store, perhaps on another thread. */
public interface ReadAhead {
    ReadAhead NONE = new ReadAhead() {
        @Override
        public <T> Supplier<T> start(Supplier<T> read) {
            return read;
        }
    };

    /** The result waits for it, and throws what it threw. */
    <T> Supplier<T> start(Supplier<T> read);
}
