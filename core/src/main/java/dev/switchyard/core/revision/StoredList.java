package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A short list of records under one key, with a copy in memory. Nothing else may write that key. */
final class StoredList<T> {
    private final SortedStore store;
    private final byte[] key;
    private List<T> items;

    StoredList(SortedStore store, byte[] key, Class<T> type) {
        this.store = store;
        this.key = key;
        Bytes stored = store.get(key);
        items = stored.isEmpty() ? List.of() : List.copyOf(new Decoder(stored).getList(in -> in.getJson(type)));
    }

    /** Oldest first. It never changes. */
    List<T> all() {
        return items;
    }

    void add(T item) {
        put(Stream.concat(items.stream(), Stream.of(item)));
    }

    /** And drops the oldest beyond that many. */
    void add(T item, int mostKept) {
        put(Stream.concat(items.stream().skip(Math.max(0, items.size() + 1 - mostKept)), Stream.of(item)));
    }

    void removeIf(Predicate<T> unwanted) {
        put(items.stream().filter(unwanted.negate()));
    }

    void replaceIf(Predicate<T> which, UnaryOperator<T> change) {
        put(items.stream().map(item -> which.test(item) ? change.apply(item) : item));
    }

    void put(Stream<T> all) {
        List<T> next = all.toList();
        if (!next.equals(items)) {
            Encoder out = new Encoder();
            store.put(key, out.putList(next, out::putJson).bytes());
            items = next;
        }
    }
}
