package dev.switchyard.core.spill;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes its items one at a time, when asked. A stream's iterator would hold all that one step of a flatMap gives. */
@FunctionalInterface
public interface Source<T> {
    /** Null at the end, and at each call after it. */
    @Nullable
    T next();

    static <T> Source<T> of(List<? extends T> items) {
        Iterator<? extends T> rest = items.iterator();
        return () -> rest.hasNext() ? rest.next() : null;
    }

    static <T> Source<T> empty() {
        return () -> null;
    }

    /** These items and then others, whose source is made only when they are reached. */
    default Source<T> then(Supplier<Source<T>> others) {
        return Source.<Supplier<Source<T>>>of(List.of(() -> this, others)).flatMap(Supplier::get);
    }

    default <R> Source<R> map(Function<T, R> change) {
        return () -> {
            T item = next();
            return item == null ? null : change.apply(item);
        };
    }

    default Source<T> filter(Predicate<T> wanted) {
        return () -> {
            T item = next();
            while (item != null && !wanted.test(item)) {
                item = next();
            }
            return item;
        };
    }

    default <R> Source<R> flatMap(Function<T, Source<R>> expand) {
        Source<Source<R>> parts = map(expand);
        return new Source<>() {
            private @Nullable Source<R> part = empty();

            @Override
            public @Nullable R next() {
                for (; part != null; part = parts.next()) {
                    R item = part.next();
                    if (item != null) {
                        return item;
                    }
                }
                return null;
            }
        };
    }

    default void forEach(Consumer<T> receiver) {
        for (T item = next(); item != null; item = next()) {
            receiver.accept(item);
        }
    }

    default List<T> toList() {
        List<T> all = new ArrayList<>();
        forEach(all::add);
        return all;
    }
}
