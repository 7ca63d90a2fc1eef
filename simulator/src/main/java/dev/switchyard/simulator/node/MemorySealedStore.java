package dev.switchyard.simulator.node;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link SealedStore} in a map. */
public final class MemorySealedStore implements SealedStore {
    private record Stored(long position, Bytes header, SortedMap<Integer, Bytes> blocks) {}

    private final Map<Window, Stored> windows = new TreeMap<>();
    private final MemorySortedStore adjustments = new MemorySortedStore();

    public MemorySealedStore copy() {
        MemorySealedStore copy = new MemorySealedStore();
        copy.windows.putAll(windows);
        copy.adjustments.putAll(adjustments);
        return copy;
    }

    @Override
    public SortedStore adjustments() {
        return adjustments;
    }

    @Override
    public void put(Window window, long position, Bytes header, SortedMap<Integer, Bytes> blocks) {
        if (windows.putIfAbsent(window, new Stored(position, header, blocks)) != null) {
            throw new IllegalStateException(window + " was sealed twice");
        }
    }

    @Override
    public @Nullable Bytes header(Window window) {
        Stored stored = windows.get(window);
        return stored == null ? null : stored.header;
    }

    @Override
    public Bytes block(Window window, int bucket) {
        Stored stored = windows.get(window);
        return stored == null ? Bytes.EMPTY : stored.blocks.getOrDefault(bucket, Bytes.EMPTY);
    }

    @Override
    public List<Bytes> blocks(Window window) {
        Stored stored = windows.get(window);
        return stored == null ? List.of() : List.copyOf(stored.blocks.values());
    }

    @Override
    public List<Bytes> headersAfter(long position, int limit) {
        return windows.values().stream()
                .filter(stored -> stored.position > position)
                .sorted(Comparator.comparingLong(Stored::position))
                .limit(limit)
                .map(Stored::header)
                .toList();
    }

    @Override
    public void dropBefore(long sizeS, long startS) {
        windows.keySet().removeIf(window -> window.sizeS() == sizeS && window.startS() < startS);
    }
}
