package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The sealed windows that retention has kept. The ledger's thread changes it, and any thread may read it. */
final class Archive {
    private static final int PAGE_WINDOWS = 256;

    private final SealedStore store;

    /** By size, the start of the first window that is kept. */
    private volatile Map<Long, Long> keptFromS = Map.of();

    Archive(SealedStore store) {
        this.store = store;
    }

    void put(WindowHeader header, SortedMap<Integer, Bytes> blocks) {
        store.put(
                header.window(), header.position(), header.write(new Encoder()).bytes(), blocks);
    }

    void seal(WindowHeader header, IntFunction<Bytes> blockOf) {
        store.seal(
                header.window(), header.position(), header.write(new Encoder()).bytes(), blockOf);
    }

    /** The mark moves first, so a reader that looks at it last never takes a deleted window for an empty one. */
    void dropBefore(Window first) {
        Map<Long, Long> marks = new TreeMap<>(keptFromS);
        marks.merge(first.sizeS(), first.startS(), Math::max);
        keptFromS = marks;
        store.dropBefore(first.sizeS(), first.startS());
    }

    boolean isExpired(Window window) {
        return window.startS() < keptFromS.getOrDefault(window.sizeS(), Long.MIN_VALUE);
    }

    Map<Long, Long> keptFromS() {
        return keptFromS;
    }

    /** Null if the window has no rows. */
    @Nullable
    WindowHeader header(Window window, boolean traced) {
        Bytes stored = store.header(window);
        return stored == null ? null : WindowHeader.read(new Decoder(stored), traced);
    }

    /**
     * A sealed window.
     *
     * @param ifEmpty its header if it has no rows
     * @param tenant null for all
     */
    WindowRows read(WindowHeader ifEmpty, Origin origin, @Nullable String tenant, boolean traced) {
        Window window = ifEmpty.window();
        WindowHeader stored = header(window, traced);
        List<Bytes> blocks = stored == null
                ? List.of()
                : tenant == null
                        ? store.blocks(window)
                        : List.of(RowReader.rowsOf(tenant, store.block(window, Partitioner.bucket(tenant))));
        return isExpired(window)
                ? new WindowRows(window, null, true, origin, List.of())
                : new WindowRows(window, stored == null ? ifEmpty : stored, false, origin, blocks);
    }

    List<WindowHeader> headersAfter(long position, int limit) {
        return store.headersAfter(position, limit).stream()
                .map(each -> WindowHeader.read(new Decoder(each)))
                .toList();
    }

    /** The next windows of a backup, as frames. None means that there are no more. */
    Bytes frames(long afterPosition, long throughPosition) {
        Encoder out = new Encoder();
        for (WindowHeader header : headersAfter(afterPosition, PAGE_WINDOWS)) {
            if (header.position() > throughPosition || out.size() > BackupFormat.PAGE_BYTES) {
                break;
            }
            BackupFormat.writeFrame(new BackupRecord.Sealed(header, store.blocks(header.window())), out);
        }
        return out.bytes();
    }

    void write(Encoder out) {
        out.putList(keptFromS.entrySet(), kept -> out.putVarint(kept.getKey()).putSigned(kept.getValue()));
    }

    void read(Decoder in) {
        Map<Long, Long> marks = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            marks.put(in.getVarint(), in.getSigned());
        }
        keptFromS = marks;
    }
}
