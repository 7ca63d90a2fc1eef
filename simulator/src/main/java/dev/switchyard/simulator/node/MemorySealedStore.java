package dev.switchyard.simulator.node;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link SealedStore} in a map. */
public final class MemorySealedStore implements SealedStore {
    private record Stored(long position, Bytes header, List<Page> pages) {}

    private final Map<Window, List<Page>> ahead = new TreeMap<>();
    private final Map<Window, Stored> windows = new TreeMap<>();
    private final MemorySortedStore adjustments = new MemorySortedStore();

    public MemorySealedStore copy() {
        MemorySealedStore copy = new MemorySealedStore();
        copy.windows.putAll(windows);
        copy.ahead.putAll(ahead);
        copy.adjustments.putAll(adjustments);
        return copy;
    }

    @Override
    public SortedStore adjustments() {
        return adjustments;
    }

    @Override
    public void put(Window window, long position, Bytes header, Source<Page> pages) {
        putAhead(window, pages);
        if (windows.putIfAbsent(window, new Stored(position, header, Objects.requireNonNull(ahead.remove(window))))
                != null) {
            throw new IllegalStateException(window + " was sealed twice");
        }
    }

    @Override
    public @Nullable Bytes firstHeaderFrom(Window window) {
        return windows.keySet().stream()
                .filter(each -> each.sizeS() == window.sizeS() && each.startS() >= window.startS())
                .findFirst()
                .map(this::header)
                .orElse(null);
    }

    @Override
    public @Nullable Bytes header(Window window) {
        Stored stored = windows.get(window);
        return stored == null ? null : stored.header;
    }

    @Override
    public void putAhead(Window window, Source<Page> pages) {
        ahead.put(
                window,
                Source.<Page>of(ahead.getOrDefault(window, List.of()))
                        .then(() -> pages)
                        .toList());
    }

    @Override
    public Rows rows(Window window) {
        Stored stored = windows.get(window);
        List<Page> pages = stored == null ? List.of() : stored.pages;
        return new Rows() {
            @Override
            public Source<Page> pages(BucketSet buckets) {
                return Source.<Page>of(pages).filter(page -> buckets.contains(page.bucket()));
            }

            @Override
            public Source<Bytes> of(String tenant) {
                return Source.<Page>of(pages).map(page -> RowReader.rowsOf(tenant, page.rows()));
            }
        };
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
    public void drop(WindowRun run) {
        windows.keySet()
                .removeIf(window ->
                        window.sizeS() == run.sizeS() && window.startS() >= run.fromS() && window.startS() < run.toS());
    }
}
