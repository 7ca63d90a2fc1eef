package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes heads and orders of what the snapshots and backups of releases 0.3 and 0.4 hold. */
record OlderLists(AdjustmentBook adjustments, Revisions revisions, Settings settings) {
    /** Ends the id of a build that no node has. */
    private static final String UNKNOWN = "+unknown";

    private static final long MOST_BETWEEN_PIECES_S = 1200;

    /** One that is restated in part, by adjustments after that position. */
    record Span(long fromS, long untilS, long afterPosition) {
        /** Only the adjustments show which cells it has changed. */
        Order order() {
            return new Order(new Target(fromS, untilS, null), Cells.NONE, null, afterPosition, Order.State.OPEN);
        }
    }

    /** A recomputed window's backfills. A negative epoch is an earlier cluster's. */
    record Stale(
            long epoch,
            Window window,
            BucketSet buckets,
            String version,
            @Nullable String build,
            @Nullable String like) {
        Order order() {
            Order order = Order.ofRecompute(window, buckets, new Recompute(epoch, version, build, like));
            return epoch < 0 ? order.in(Order.State.INHERITED) : order;
        }
    }

    /** The last window of a size that release 0.3 has restated. */
    record Seen(Window window, String version, long atS) {}

    static List<Order> orders(List<Span> spans, List<Stale> stale) {
        return Stream.concat(spans.stream().map(Span::order), stale.stream().map(Stale::order))
                .toList();
    }

    void convertOnce(long inheritedPosition, Routing routing) {
        SortedStore store = adjustments.view().store();
        if (store.get(AdjustmentKeys.CONVERTED).isEmpty()) {
            orders(
                            new StoredList<>(store, AdjustmentKeys.OLDER_UNFINISHED, Span.class).all(),
                            new StoredList<>(store, AdjustmentKeys.OLDER_STALE, Stale.class).all())
                    .forEach(revisions.orders::add);
            findTornCells();
            findHeadsOfRelease03(inheritedPosition, routing);
            markConverted();
        }
    }

    void markConverted() {
        adjustments.view().store().put(AdjustmentKeys.CONVERTED, Bytes.of(new byte[] {1}));
    }

    void findTornCells() {
        revisions.orders.replaceIf(
                order -> !order.cells().any(),
                order -> withTornCells(order, Objects.requireNonNullElse(order.tornAfter(), Long.MAX_VALUE)));
    }

    Order withTornCells(Order order, long afterPosition) {
        Target span = order.target();
        BitSet changed = new BitSet();
        visitRestated(afterPosition, block -> {
            if (span.holds(block.window())) {
                changed.set(block.bucket());
            }
        });
        Tenants tenants = Tenants.of(BucketSet.of(changed.stream()));
        return order.with(order.cells().union(Cells.within(span.fromS(), span.untilS(), settings.windowsS(), tenants)));
    }

    /**
     * That release recorded no heads, but its restated adjustments name their version. Release 0.4 also wrote such
     * adjustments: in a span that it listed, and to mend a recomputed window's backfills.
     */
    void findHeadsOfRelease03(long afterPosition, Routing routing) {
        List<Target> listed = new ArrayList<>();
        adjustments
                .view()
                .store()
                .scan(AdjustmentKeys.olderSpan(Long.MIN_VALUE), AdjustmentKeys.olderSpan(Long.MAX_VALUE), stored -> {
                    Decoder in = new Decoder(stored);
                    return listed.add(new Target(in.getSigned(), in.getSigned(), null));
                });
        List<LedgerOrder> mended = routing.epochs().stream()
                .map(Epoch::order)
                .filter(Objects::nonNull)
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE && order.reach() != null)
                .toList();
        List<Head> found = new ArrayList<>(revisions.heads.all().stream()
                .filter(head -> head.number() == 0)
                .toList());
        List<Head> gaps = new ArrayList<>();
        StoredList<Seen> seen =
                new StoredList<>(adjustments.view().store(), AdjustmentKeys.OLDER_LAST_RESTATED, Seen.class);
        List<Seen> last = new ArrayList<>(seen.all());
        visitRestated(afterPosition, block -> {
            Window window = block.window();
            if (listed.stream().noneMatch(span -> span.holds(window))
                    && mended.stream()
                            .allMatch(order ->
                                    window.startS() > order.atS() || order.foundSealed(window, routing, settings))) {
                last.stream()
                        .filter(before -> mayBeOfOneRun(before, block))
                        .forEach(before -> gaps.add(new Head(
                                0,
                                new Target(before.window().endS(), window.startS(), null),
                                block.version(),
                                block.version() + UNKNOWN)));
                last.removeIf(before -> before.window().sizeS() == window.sizeS());
                last.add(new Seen(window, block.version(), block.atS()));
                add(Target.of(window), block.version(), found);
            }
        });
        seen.put(last.stream());
        gaps.removeIf(gap -> Head.of(gap.target(), found).isPresent());
        List<Head> later =
                revisions.heads.all().stream().filter(head -> head.number() > 0).toList();
        revisions.heads.put(Stream.of(gaps, found, later).flatMap(List::stream));
    }

    /** A run left no trace where nothing differed. So nobody knows who is to bill the windows between these, and their backfills wait. */
    private static boolean mayBeOfOneRun(Seen before, AdjustmentBlock next) {
        return before.window().sizeS() == next.window().sizeS()
                && before.window().endS() < next.window().startS()
                && before.version().equals(next.version())
                && next.atS() - before.atS() <= MOST_BETWEEN_PIECES_S;
    }

    /** Joins it to the last head if it can, since every step of a backfill carries them all. */
    private static void add(Target window, String version, List<Head> heads) {
        if (Head.of(window, heads)
                        .filter(last -> last.version().equals(version))
                        .isPresent()
                && heads.stream().noneMatch(head -> !head.version().equals(version) && window.holds(head.target()))) {
            return;
        }
        heads.removeIf(head -> window.holds(head.target()));
        Head last = heads.isEmpty() ? null : heads.get(heads.size() - 1);
        boolean joins = last != null && last.version().equals(version) && last.untilS() == window.fromS();
        long fromS = joins ? heads.remove(heads.size() - 1).fromS() : window.fromS();
        heads.add(new Head(0, new Target(fromS, window.untilS(), null), version, Build.unrecordedId(version)));
    }

    private void visitRestated(long afterPosition, Consumer<AdjustmentBlock> visitor) {
        adjustments.view().visit(afterPosition, null, block -> {
            if (block.restated()) {
                visitor.accept(block);
            }
            return true;
        });
    }
}
