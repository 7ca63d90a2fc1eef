package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.storage.RocksSealedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes and stores a sealed window on a thread of its own, and serves it from memory meanwhile. */
final class WriteBehindStore implements SealedStore, AutoCloseable {
    private static final int MAX_UNSTORED = 4;

    private record Unstored(long position, Bytes header, IntFunction<Bytes> blockOf) {}

    private final RocksSealedStore store;
    private final Loop writer = new Loop("sealer");

    /** A window leaves it only once it is in the store, so a read must look here first. */
    private final Map<Window, Unstored> unstored = new ConcurrentHashMap<>();

    WriteBehindStore(RocksSealedStore store) {
        this.store = store;
    }

    @Override
    public void seal(Window window, long position, Bytes header, IntFunction<Bytes> blockOf) {
        if (unstored.size() >= MAX_UNSTORED) {
            drain();
        }
        unstored.put(window, new Unstored(position, header, blockOf));
        writer.execute(() -> {
            store.seal(window, position, header, blockOf);
            unstored.remove(window);
        });
    }

    @Override
    public void put(Window window, long position, Bytes header, SortedMap<Integer, Bytes> blocks) {
        store.put(window, position, header, blocks);
    }

    @Override
    public @Nullable Bytes header(Window window) {
        Unstored held = unstored.get(window);
        return held != null ? held.header : store.header(window);
    }

    @Override
    public Bytes block(Window window, int bucket) {
        Unstored held = unstored.get(window);
        return held != null ? held.blockOf.apply(bucket) : store.block(window, bucket);
    }

    @Override
    public List<Bytes> blocks(Window window) {
        Unstored held = unstored.get(window);
        return held != null ? List.copyOf(SealedStore.byBucket(held.blockOf).values()) : store.blocks(window);
    }

    @Override
    public List<Bytes> headersAfter(long position, int limit) {
        TreeMap<Long, Bytes> headers = new TreeMap<>();
        unstored.values().forEach(held -> headers.put(held.position, held.header));
        for (Bytes header : store.headersAfter(position, limit)) {
            headers.put(WindowHeader.read(new Decoder(header)).position(), header);
        }
        return headers.tailMap(position, false).values().stream().limit(limit).toList();
    }

    @Override
    public void dropBefore(long sizeS, long startS) {
        if (unstored.keySet().stream().anyMatch(window -> window.sizeS() == sizeS && window.startS() < startS)) {
            drain();
        }
        store.dropBefore(sizeS, startS);
    }

    @Override
    public SortedStore adjustments() {
        return store.adjustments();
    }

    void snapshotTo(Path folder) {
        drain();
        store.snapshotTo(folder);
    }

    private void drain() {
        writer.await(() -> {});
    }

    @Override
    public void close() {
        drain();
        writer.close();
        store.close();
    }
}
