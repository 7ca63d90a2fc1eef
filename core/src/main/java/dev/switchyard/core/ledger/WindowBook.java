package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.ledger.ShardReport.Mark;
import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every window that has rows: the live ones in tables and the sealed ones in the store. An empty window costs nothing. */
final class WindowBook {
    private final Settings settings;
    private final Progress progress;
    private final SealedHistory archive;
    private final Restoration restoration;
    private final RowSpace space;
    private final Traffic traffic;
    final Stints stints;
    private final TreeMap<Window, LiveWindow> live = new TreeMap<>();

    private long position;

    WindowBook(Settings settings, Progress progress, SealedHistory archive, Restoration restoration, RowSpace space) {
        this.space = space;
        this.settings = settings;
        this.progress = progress;
        this.archive = archive;
        this.restoration = restoration;
        traffic = new Traffic(settings, progress);
        stints = new Stints(settings, progress);
    }

    void add(Window window, Commit commit, Share rows) {
        if (restoration.keepsRowsOf(window)) {
            return;
        }
        LiveWindow target = open(window);
        if (commit.fromS() < settings.closesAtS(window)) {
            target.add(commit.lane().version(), commit.build(), rows);
        } else {
            target.amend(commit.toS(), commit.lane().version(), commit.build(), rows);
        }
    }

    /** Takes the amendment of a commit that is made again, unless readers have seen the first one. */
    void addAgain(Window window, Commit commit, Share rows) {
        LiveWindow held = live.get(window);
        if (held != null && commit.fromS() >= settings.closesAtS(window) && !held.isPast(commit.fromS())) {
            add(window, commit, rows);
        }
    }

    /** Has all of a version's amendments from a tick on made again. */
    void redoFrom(String version, long tickS) {
        progress.cursors(Lane.owner(version)).redoAfter(tickS - 1, progress.shard());
        live.values().forEach(each -> each.dropAmendments(version, tickS - 1));
    }

    private LiveWindow open(Window window) {
        return live.computeIfAbsent(window, absent -> new LiveWindow(window, space));
    }

    /**
     * Puts a table in the place of a version's rows through the order's tick. A window that had closed by then gets a new
     * version for it, unless the rows are the same.
     */
    void replace(Window window, LedgerOrder order, long shownAtS, BucketSet buckets, SpillTable rows) {
        LiveWindow held = live.get(window);
        boolean closed = settings.closesAtS(window) <= order.atS();
        RunSet old = held == null ? RunSet.NONE : held.rowsThrough(order.atS()).only(buckets);
        if (Differences.between(
                                        window,
                                        progress.routing().at(window.startS()),
                                        order.version(),
                                        order.atS(),
                                        old,
                                        rows.rows(),
                                        1)
                                .differing()
                        == 0
                || restoration.keepsRowsOf(window)) {
            rows.discard();
        } else if (closed) {
            open(window).replaceAt(shownAtS, order.version(), order.build(), buckets, rows);
        } else {
            open(window).replace(order.version(), order.build(), buckets, rows);
        }
    }

    Set<Window> liveWindows() {
        return live.keySet();
    }

    /** On the root: notes rows that a shard holds. */
    void mark(String version, Mark mark) {
        if (restoration.keepsRowsOf(mark.window())) {
            return;
        }
        LiveWindow target = open(mark.window());
        if (isAmendment(mark)) {
            target.amend(mark.tickS(), version, mark.build(), Share.all(Bytes.EMPTY));
        } else {
            target.add(version, mark.build(), Share.all(Bytes.EMPTY));
        }
    }

    boolean isAmendment(Mark mark) {
        return mark.tickS() > settings.closesAtS(mark.window());
    }

    /** On a shard: where a version has added rows after one tick, amendments only through another. */
    Stream<Mark> marks(String version, long afterS, long throughS) {
        return live.values().stream()
                .flatMap(each -> each.marks(version, settings.closesAtS(each.window), afterS, throughS));
    }

    /** Brings every live window up to the cursors. Reads rely on this having run after the last commit. */
    void settle() {
        position = Math.max(position, restoration.leastPosition());
        for (Iterator<LiveWindow> windows = live.values().iterator(); windows.hasNext(); ) {
            LiveWindow each = windows.next();
            long committedS = progress.committedS(each.window);
            if (committedS < settings.closesAtS(each.window)) {
                continue;
            }
            boolean seals = progress.isSealed(each.window);
            // After an outage or a hold, the last amendment is later than the time to seal.
            boolean amended = each.reveal(seals ? Long.MAX_VALUE : committedS);
            boolean appears = each.position == 0 && each.hasRows();
            if (appears && each.window.sizeS() == settings.smallestS()) {
                traffic.show(each.window.startS(), each.rows().countsByBucket());
            }
            if (amended || appears || seals) {
                each.position = ++position;
            }
            if (seals) {
                Runnable release = each.freeze();
                archive.seal(sealedHeader(each), each.rows(), release);
                windows.remove();
            }
        }
    }

    /** What is stored must not depend on what readers may see: an awaited restore hides windows that seal all the same. */
    private WindowHeader sealedHeader(LiveWindow held) {
        long epoch = progress.routing().at(held.window.startS()).number();
        return held.header(true, settings.sealsAtS(held.window), epoch)
                .after(restoration.earlierVersionsOf(held.window));
    }

    void count(Commit chunk) {
        traffic.count(chunk);
        stints.add(chunk);
    }

    long[] traffic() {
        return traffic.byBucket();
    }

    void expireBefore(Window first, List<WindowRun> toSpare) {
        Window last = new Window(first.sizeS(), first.startS() - first.sizeS());
        if (settings.sealsAtS(last) <= progress.allSealedS()
                && first.startS() > archive.kept().fromS(first.sizeS())
                && !restoration.isAwaited()) {
            archive.dropBefore(first, toSpare);
        }
    }

    boolean isFinal(Window window) {
        return !restoration.isAwaited() && (progress.isFinal(window) || restoration.eraOf(window) != null);
    }

    boolean isSealed(Window window) {
        return !restoration.isAwaited() && (progress.isSealed(window) || restoration.eraOf(window) != null);
    }

    /** Null until the window opens. */
    @Nullable
    Epoch epoch(Window window) {
        Era era = restoration.eraOf(window);
        if (era != null) {
            return era.routing().at(window.startS());
        }
        return progress.hasOpened(window) && !restoration.isAwaited()
                ? progress.routing().at(window.startS())
                : null;
    }

    /** Null while pending. A sealed window's has the tick of only its last amendment. */
    @Nullable
    WindowHeader header(Window window) {
        if (!isFinal(window)) {
            return null;
        }
        LiveWindow held = live.get(window);
        WindowHeader stored = held == null ? archive.header(window, false) : null;
        return stored != null ? stored : finalHeader(window, held);
    }

    private WindowHeader finalHeader(LiveWindow held) {
        return finalHeader(held.window, held);
    }

    private WindowHeader finalHeader(Window window, @Nullable LiveWindow held) {
        boolean sealed = isSealed(window);
        long asOfS = Math.min(settings.sealsAtS(window), sealed ? Long.MAX_VALUE : progress.committedS(window));
        long epoch = Objects.requireNonNull(epoch(window)).number();
        WindowHeader own = held == null
                ? new WindowHeader(window, 1, sealed, asOfS, epoch, 0, List.of(), Map.of())
                : held.header(sealed, asOfS, epoch);
        return own.after(restoration.earlierVersionsOf(window));
    }

    /** Takes what can still change now. The result reads the disk or encodes the rows, on any thread. */
    Supplier<WindowScan> read(Window window, Selection wanted, boolean traced) {
        Origin origin = restoration.origin(window);
        if (!isFinal(window)) {
            WindowRows pending = new WindowRows(window, null, false, origin, List.of());
            return new Quick<>(() -> new WindowScan(pending, Source.empty()));
        }
        LiveWindow held = live.get(window);
        WindowHeader header = finalHeader(window, held);
        if (header.sealed()) {
            return () -> archive.read(header, origin, wanted, traced);
        }
        WindowRows head = new WindowRows(window, header, false, origin, List.of());
        String tenant = wanted.tenant();
        if (held == null || wanted.equals(Selection.NONE)) {
            return new Quick<>(() -> new WindowScan(head, Source.empty()));
        }
        RunSet rows = tenant == null ? held.rows() : held.rowsFor(Partitioner.bucket(tenant));
        return Quick.onlyIf(
                tenant != null && rows.isQuickFor(Partitioner.bucket(tenant)),
                () -> new WindowScan(head, wanted.from(rows)));
    }

    /** On a shard: as {@link #read}, for a state that the root has shown. Null if this replica is before it or past it. */
    @Nullable
    Supplier<WindowScan> readAsOf(AsOf wanted, Selection selection) {
        Window window = wanted.window();
        long throughS = wanted.tickS();
        LiveWindow held = live.get(window);
        if (held == null && isSealed(window)) {
            boolean same = wanted.sealed() || !isAmendedAfter(archive.header(window, false), throughS);
            return same ? read(window, selection, false) : null;
        }
        if (restoration.isAwaited()
                || !progress.hasRowsHere(window, throughS)
                || (held != null && held.isPast(throughS))) {
            return null;
        }
        Rows rows = held == null ? RunSet.NONE : held.rowsThrough(throughS);
        return () -> new WindowScan(new WindowRows(window, null, false, Origin.OWN, List.of()), selection.from(rows));
    }

    private static boolean isAmendedAfter(@Nullable WindowHeader header, long tickS) {
        return header != null && header.amendedAtS().stream().anyMatch(amendedAtS -> amendedAtS > tickS);
    }

    /** After a restore, each live window that readers can see has a higher version, which is a change for the feed. */
    void listAgain() {
        position = Math.max(position, restoration.leastPosition());
        live.values().stream().filter(each -> each.position > 0).forEach(each -> each.position = ++position);
    }

    long position() {
        return position;
    }

    /** The feed waits for a restore, since restored windows come first in it. It leaves out incomplete ones. */
    List<WindowHeader> changes(long afterPosition, int limit) {
        if (restoration.isAwaited()) {
            return List.of();
        }
        Predicate<WindowHeader> listed = header -> restoration.origin(header.window()) != Origin.INCOMPLETE;
        List<WindowHeader> found = new ArrayList<>();
        for (List<WindowHeader> page = archive.headersAfter(afterPosition, limit); !page.isEmpty(); ) {
            page.stream().filter(listed).forEach(found::add);
            page = found.size() >= limit || page.size() < limit
                    ? List.of()
                    : archive.headersAfter(page.get(limit - 1).position(), limit);
        }
        live.values().stream()
                .filter(each -> each.position > afterPosition)
                .map(this::finalHeader)
                .filter(listed)
                .forEach(found::add);
        return found.stream()
                .sorted(Comparator.comparingLong(WindowHeader::position))
                .limit(limit)
                .toList();
    }

    /** Null until there is any. */
    @Nullable
    History history() {
        if (progress.timeS() == 0 || restoration.isAwaited()) {
            return null;
        }
        List<Era> eras = new ArrayList<>(restoration.eras());
        eras.add(progress.era(restoration.completeFromS()));
        return new History(
                eras,
                position,
                archive.kept().fromS(),
                live.size(),
                progress.firstTickS(),
                archive.kept().spared(),
                restoration.losses());
    }

    /** One frame, then one for each live window. */
    void write(Consumer<Bytes> frames) {
        Encoder out = new Encoder().putVarint(position).putVarint(live.size());
        archive.write(out);
        traffic.write(out);
        stints.write(out);
        frames.accept(out.bytes());
        for (LiveWindow each : live.values()) {
            Encoder frame = new Encoder();
            each.write(frame);
            frames.accept(frame.bytes());
        }
    }

    /** Returns, by version, the first tick with a malformed amendment. */
    Map<String, Long> read(Supplier<Bytes> frames, boolean old) {
        Map<String, Long> malformedAtS = new TreeMap<>();
        Decoder in = new Decoder(frames.get());
        position = in.getVarint();
        int windows = in.getInt();
        archive.read(in);
        traffic.read(in, old);
        stints.read(in);
        for (int i = 0; i < windows; i++) {
            LiveWindow each = LiveWindow.read(
                    new Decoder(frames.get()),
                    space,
                    (version, tickS) -> malformedAtS.merge(version, tickS, Math::min));
            live.put(each.window, each);
        }
        return malformedAtS;
    }
}
