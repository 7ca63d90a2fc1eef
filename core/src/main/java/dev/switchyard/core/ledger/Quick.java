package dev.switchyard.core.ledger;

import java.util.function.Supplier;

/** The rest of a read, where that uses no disk and takes less time than waking another thread for it would. */
public record Quick<T>(Supplier<T> rest) implements Supplier<T> {
    public static <T> Supplier<T> onlyIf(boolean quick, Supplier<T> rest) {
        return quick ? new Quick<>(rest) : rest;
    }

    @Override
    public T get() {
        return rest.get();
    }
}
