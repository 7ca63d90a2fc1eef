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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes heads and orders of what the snapshots and backups of releases 0.3 and 0.4 hold. */
record OlderLists(AdjustmentBook adjustments, Revisions revisions, Settings settings) {
    /** What one run of release 0.3 could cover, in smallest windows. */
    private static final long LONGEST_RUN = 50_000;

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
        visitRestated(afterPosition, block -> {
            Window window = block.window();
            if (listed.stream().noneMatch(span -> span.holds(window))
                    && mended.stream()
                            .allMatch(order ->
                                    window.startS() > order.atS() || order.foundSealed(window, routing, settings))) {
                doubt(reachOfRun(block), block.version(), found);
                add(Target.of(window), block.version(), found);
            }
        });
        List<Head> later =
                revisions.heads.all().stream().filter(head -> head.number() > 0).toList();
        revisions.heads.put(Stream.concat(found.stream(), later.stream()));
    }

    /** All that the run which recorded this can have covered. It took only sealed windows. */
    private Target reachOfRun(AdjustmentBlock block) {
        Window window = block.window();
        long longestS = LONGEST_RUN * settings.smallestS();
        long sealedS = block.atS() - (settings.sealsAtS(window) - window.endS());
        long untilS = Math.min(
                window.startS() + longestS,
                Window.containing(settings.smallestS(), sealedS).startS());
        return new Target(window.endS() - longestS, Math.max(untilS, window.endS()), null);
    }

    /** A run left no trace where nothing differed. So nobody knows who is to bill the rest of its reach, and backfills wait there. */
    private static void doubt(Target reach, String version, List<Head> heads) {
        Predicate<Head> doubted = head -> head.onlyBackfills() && head.target().overlaps(reach);
        long fromS = heads.stream().filter(doubted).mapToLong(Head::fromS).reduce(reach.fromS(), Math::min);
        long untilS = heads.stream().filter(doubted).mapToLong(Head::untilS).reduce(reach.untilS(), Math::max);
        heads.removeIf(doubted);
        heads.replaceAll(
                head -> head.version().equals(version) || !head.target().overlaps(reach)
                        ? head
                        : new Head(0, head.target(), head.version(), head.version() + Head.UNKNOWN));
        heads.add(0, new Head(0, fromS, untilS, version, version + Head.UNKNOWN, null, true));
    }

    /** Joins it to the last head if it can, since every step of a backfill carries them all. */
    private static void add(Target window, String version, List<Head> heads) {
        String build = Build.unrecordedId(version);
        if (Head.of(window, heads).filter(last -> last.build().equals(build)).isPresent()
                && heads.stream().noneMatch(head -> !head.build().equals(build) && window.holds(head.target()))) {
            return;
        }
        heads.removeIf(head -> window.holds(head.target()));
        Head last = heads.isEmpty() ? null : heads.get(heads.size() - 1);
        boolean joins = last != null && last.build().equals(build) && last.untilS() == window.fromS();
        long fromS = joins ? heads.remove(heads.size() - 1).fromS() : window.fromS();
        heads.add(new Head(0, new Target(fromS, window.untilS(), null), version, build));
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
