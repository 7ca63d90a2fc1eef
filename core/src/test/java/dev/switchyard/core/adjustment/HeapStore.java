package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import java.util.Arrays;
import java.util.Iterator;
import java.util.TreeMap;
import java.util.function.Predicate;

public final class HeapStore implements SortedStore {
    private final TreeMap<byte[], Bytes> values = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public void put(byte[] key, Bytes value) {
        values.put(key, Bytes.of(value.copy()));
    }

    @Override
    public Bytes get(byte[] key) {
        return values.getOrDefault(key, Bytes.EMPTY);
    }

    @Override
    public void scan(byte[] from, byte[] until, Predicate<Bytes> visitor) {
        Iterator<Bytes> found = values.subMap(from, until).values().iterator();
        for (boolean wanted = true; wanted && found.hasNext(); ) {
            wanted = visitor.test(found.next());
        }
    }

    @Override
    public void delete(byte[] from, byte[] until) {
        values.subMap(from, until).clear();
    }
}
