package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A short list of records under one key. */
final class StoredList<T> {
    private final SortedStore store;
    private final byte[] key;
    private final Class<T> type;

    StoredList(SortedStore store, byte[] key, Class<T> type) {
        this.store = store;
        this.key = key;
        this.type = type;
    }

    /** Oldest first. */
    List<T> all() {
        Bytes stored = store.get(key);
        return stored.isEmpty() ? List.of() : new Decoder(stored).getList(in -> in.getJson(type));
    }

    void add(T item) {
        put(Stream.concat(all().stream(), Stream.of(item)).toList());
    }

    void removeIf(Predicate<T> unwanted) {
        List<T> before = all();
        if (before.stream().anyMatch(unwanted)) {
            put(before.stream().filter(unwanted.negate()).toList());
        }
    }

    void put(List<T> all) {
        Encoder out = new Encoder();
        store.put(key, out.putList(all, out::putJson).bytes());
    }
}
