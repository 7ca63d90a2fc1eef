package dev.switchyard.simulator.node;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A {@link SortedStore} in a map. */
final class MemorySortedStore implements SortedStore {
    private final TreeMap<byte[], Bytes> values = new TreeMap<>(Arrays::compareUnsigned);

    void putAll(MemorySortedStore other) {
        values.putAll(other.values);
    }

    @Override
    public void put(byte[] key, Bytes value) {
        values.put(key, value);
    }

    @Override
    public Bytes get(byte[] key) {
        return values.getOrDefault(key, Bytes.EMPTY);
    }

    @Override
    public void scan(byte[] from, byte[] until, Predicate<Bytes> visitor) {
        for (Bytes value : values.subMap(from, until).values()) {
            if (!visitor.test(value)) {
                return;
            }
        }
    }

    @Override
    public void delete(byte[] from, byte[] until) {
        values.subMap(from, until).clear();
    }
}
