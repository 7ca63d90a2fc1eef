package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.storage.RocksSealedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes and stores a sealed window on a thread of its own, and serves it from its table meanwhile. */
final class WriteBehindStore implements SealedStore, AutoCloseable {
    private static final int MAX_UNSTORED = 256;

    private record Unstored(long position, Bytes header, Rows rows) {}

    private final RocksSealedStore store;
    private volatile @Nullable RuntimeException damage;
    private final Loop writer = new Loop("sealer", failure -> damage = failure);

    /** A window leaves it only once it is in the store, so a read must look here first. */
    private final Map<Window, Unstored> unstored = new ConcurrentHashMap<>();

    private final AtomicInteger pendingSnapshots = new AtomicInteger();

    WriteBehindStore(RocksSealedStore store) {
        this.store = store;
    }

    @Override
    public void seal(Window window, long position, Bytes header, Rows rows, Runnable release) {
        if (unstored.size() >= MAX_UNSTORED) {
            drain();
        }
        unstored.put(window, new Unstored(position, header, rows));
        writer.execute(() -> {
            store.put(window, position, header, rows.pages(BucketSet.ALL));
            unstored.remove(window);
            release.run();
        });
    }

    @Override
    public void put(Window window, long position, Bytes header, Source<Page> pages) {
        awaitSnapshot();
        store.put(window, position, header, pages);
    }

    @Override
    public void putAhead(Window window, Source<Page> pages) {
        awaitSnapshot();
        store.putAhead(window, pages);
    }

    @Override
    public @Nullable Bytes header(Window window) {
        Unstored held = unstored.get(window);
        return held != null ? held.header : store.header(window);
    }

    @Override
    public Rows rows(Window window) {
        Unstored held = unstored.get(window);
        return held != null ? held.rows : store.rows(window);
    }

    @Override
    public @Nullable Bytes firstHeaderFrom(Window window) {
        TreeMap<Window, Bytes> headers = new TreeMap<>();
        unstored.forEach((each, held) -> headers.put(each, held.header));
        Bytes stored = store.firstHeaderFrom(window);
        if (stored != null) {
            headers.put(WindowHeader.read(new Decoder(stored)).window(), stored);
        }
        return headers.tailMap(window).entrySet().stream()
                .filter(each -> each.getKey().sizeS() == window.sizeS())
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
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
    public void drop(WindowRun windows) {
        if (unstored.keySet().stream()
                .anyMatch(window -> window.sizeS() == windows.sizeS() && window.startS() < windows.toS())) {
            drain();
        }
        awaitSnapshot();
        store.drop(windows);
    }

    @Override
    public SortedStore adjustments() {
        return new Adjustments(store.adjustments());
    }

    /** Throws if a window could not be stored for damage. The store then lacks it for good. */
    void requireSound() {
        RuntimeException met = damage;
        if (met != null) {
            throw met;
        }
    }

    boolean isStoring() {
        return !unstored.isEmpty() || pendingSnapshots.get() > 0;
    }

    /**
     * Runs a task on the writer's thread, and gives it what adds the store to a snapshot's folder. That then holds just
     * the writes that came before this call: later windows queue behind the task, and other writes wait for it.
     */
    void snapshotLater(Consumer<Consumer<Path>> task) {
        pendingSnapshots.incrementAndGet();
        writer.execute(() -> {
            try {
                task.accept(into -> {
                    requireSound();
                    store.snapshotTo(into);
                });
            } finally {
                pendingSnapshots.decrementAndGet();
            }
        });
    }

    private void awaitSnapshot() {
        if (pendingSnapshots.get() > 0) {
            drain();
        }
    }

    private final class Adjustments implements SortedStore {
        private final SortedStore stored;

        Adjustments(SortedStore stored) {
            this.stored = stored;
        }

        @Override
        public void put(byte[] key, Bytes value) {
            awaitSnapshot();
            stored.put(key, value);
        }

        @Override
        public Bytes get(byte[] key) {
            return stored.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] until, Predicate<Bytes> visitor) {
            stored.scan(from, until, visitor);
        }

        @Override
        public void delete(byte[] from, byte[] until) {
            awaitSnapshot();
            stored.delete(from, until);
        }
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
