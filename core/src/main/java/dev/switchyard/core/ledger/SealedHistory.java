package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sealed windows that retention has kept. The ledger's thread changes it, and any thread may read it. */
final class SealedHistory {
    private static final int PAGE_WINDOWS = 256;

    /** Only for the ledger's thread. */
    final SealingTimes sealingTimes = new SealingTimes();

    private final SealedStore store;

    private volatile KeptWindows kept = KeptWindows.ALL;

    SealedHistory(SealedStore store) {
        this.store = store;
    }

    /** @param blocks those of the record's that belong here */
    void put(Sealed record, SortedMap<Integer, Bytes> blocks) {
        WindowHeader header = record.header();
        Source<Page> pages = Source.<Map.Entry<Integer, Bytes>>of(List.copyOf(blocks.entrySet()))
                .flatMap(block -> Source.of(
                        record.isWhole()
                                ? Page.of(block.getKey(), block.getValue())
                                : Page.sorted(block.getKey(), block.getValue())));
        if (record.last()) {
            store.put(
                    header.window(),
                    header.position(),
                    header.write(new Encoder()).bytes(),
                    pages);
        } else {
            store.putAhead(header.window(), pages);
        }
    }

    void seal(WindowHeader header, Rows rows, Runnable release) {
        store.seal(
                header.window(), header.position(), header.write(new Encoder()).bytes(), rows, release);
    }

    /** The mark moves first, so a reader that looks at it last never takes a deleted window for an empty one. */
    void dropBefore(Window first, List<WindowRun> toSpare) {
        KeptWindows before = kept;
        kept = before.from(first, toSpare);
        if (!kept.spared().equals(before.spared())) {
            store.adjustments().put(AdjustmentKeys.SPARED, Json.encode(kept.spared()));
        }
        kept.expired(first.sizeS()).forEach(store::drop);
        baseRows().dropBefore(first);
    }

    BaseRows baseRows() {
        return new BaseRows(store.adjustments());
    }

    /** @param exact whether the base's rows were stored if they differed */
    GuardedSides sides(Window window, Bytes wanted, boolean exact) {
        Function<BucketSet, Source<Page>> own =
                header(window, false) == null ? buckets -> Source.empty() : store.rows(window)::pages;
        GuardedSides found = GuardedSides.of(
                exact ? GuardedSides.Certainty.EXACT : GuardedSides.Certainty.ROUGH,
                own,
                baseRows().of(window).orElse(own),
                wanted);
        return window.startS() < kept.fromS(window.sizeS()) ? GuardedSides.none(GuardedSides.Certainty.ROUGH) : found;
    }

    boolean isExpired(Window window) {
        return !kept.has(window);
    }

    KeptWindows kept() {
        return kept;
    }

    /** The start of the first window of that size with rows, from this one on; {@link Long#MAX_VALUE} if there is none. */
    long firstWithRowsS(Window from) {
        Bytes stored = store.firstHeaderFrom(from);
        return stored == null
                ? Long.MAX_VALUE
                : WindowHeader.read(new Decoder(stored), false).window().startS();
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
     */
    WindowScan read(WindowHeader ifEmpty, Origin origin, Selection wanted, boolean traced) {
        Window window = ifEmpty.window();
        WindowHeader stored = header(window, traced);
        if (isExpired(window)) {
            return new WindowScan(new WindowRows(window, null, true, origin, List.of()), Source.empty());
        }
        Source<Bytes> blocks = stored == null
                ? Source.empty()
                : wanted.from(store.rows(window)).then(() -> stillKept(window));
        return new WindowScan(
                new WindowRows(window, stored == null ? ifEmpty : stored, false, origin, List.of()), blocks);
    }

    /** Comes after a window's last row, since some may have been deleted before they were read. */
    private Source<Bytes> stillKept(Window window) {
        if (isExpired(window)) {
            throw new RowsGoneException(window + " expired while it was read");
        }
        return Source.empty();
    }

    List<WindowHeader> headersAfter(long position, int limit) {
        return store.headersAfter(position, limit).stream()
                .map(each -> WindowHeader.read(new Decoder(each)))
                .toList();
    }

    /** The next windows of a backup, as frames. None means that there are no more. {@link Sealed#tooLarge} comes alone. */
    Bytes frames(long afterPosition, long throughPosition) {
        Encoder out = new Encoder();
        for (WindowHeader header : headersAfter(afterPosition, PAGE_WINDOWS)) {
            if (header.position() > throughPosition || out.size() > BackupFormat.PAGE_BYTES) {
                break;
            }
            Sealed record = record(header);
            if (!record.isWhole()) {
                return out.size() > 0 ? out.bytes() : BackupFormat.frame(record);
            }
            BackupFormat.writeFrame(record, out);
        }
        return out.bytes();
    }

    private Sealed record(WindowHeader header) {
        Source<Page> pages = store.rows(header.window()).pages(BucketSet.ALL);
        List<Page> first = Page.take(pages, Sealed.MAX_WHOLE_BYTES);
        return pages.next() == null ? Sealed.of(header, first, 0, true) : Sealed.tooLarge(header);
    }

    void write(Encoder out) {
        out.putList(
                kept.fromS().entrySet(), mark -> out.putVarint(mark.getKey()).putSigned(mark.getValue()));
    }

    void read(Decoder in) {
        Map<Long, Long> marks = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            marks.put(in.getVarint(), in.getSigned());
        }
        Bytes spared = store.adjustments().get(AdjustmentKeys.SPARED);
        kept = new KeptWindows(marks, spared.isEmpty() ? List.of() : List.of(Json.decode(spared, WindowRun[].class)));
    }
}
