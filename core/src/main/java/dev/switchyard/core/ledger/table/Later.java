package dev.switchyard.core.ledger.table;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A result that another thread is working out. Whoever needs it sooner waits for that thread, or does the work itself. */
public final class Later<T> {
    private @Nullable Supplier<T> work;
    private @Nullable T result;
    private volatile boolean tried;

    Later(Supplier<T> work) {
        this.work = work;
    }

    public static <T> Later<T> done(T result) {
        Later<T> done = new Later<>(() -> result);
        done.attempt();
        return done;
    }

    /** Whether {@link #get} would not wait for another thread. */
    public boolean isDone() {
        return tried;
    }

    public synchronized T get() {
        if (work != null) {
            result = work.get();
            work = null;
        }
        tried = true;
        return Objects.requireNonNull(result);
    }

    void attempt() {
        try {
            T unused = get();
        } catch (RuntimeException e) {
            tried = true; // Whoever needs the result will meet the same failure.
        }
    }
}
