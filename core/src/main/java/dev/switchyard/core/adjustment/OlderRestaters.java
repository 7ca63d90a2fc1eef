package dev.switchyard.core.adjustment;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Release 0.3 recorded no {@link Restaters}, but its restated adjustments name their version. This makes the record from those.
 * The spans all have the number 0, so that the backfills in an old log count as they did.
 */
public record OlderRestaters(SortedStore store) {
    /** Oldest first. */
    public List<Restaters.Span> all() {
        return list().all();
    }

    /** Whether that release wrote the slice. Every later one restates in a run. */
    public static boolean isOlder(AdjustmentSlice slice) {
        return slice.basis().partition() == AdjustmentSlice.Basis.RESTATING && slice.run() == 0;
    }

    /** Reads all adjustments, the first time that this release opens a snapshot. */
    public void convertOnce(AdjustmentView view, long inheritedPosition, Routing routing, Settings settings) {
        if (store.get(AdjustmentKeys.OLDER_RESTATERS).isEmpty()) {
            convertAfter(inheritedPosition, view, routing, settings);
        }
    }

    public void convertAfter(long position, AdjustmentView view, Routing routing, Settings settings) {
        List<RestatedSpan> later = new RestatedSpans(store).all();
        List<LedgerOrder> mended = routing.epochs().stream()
                .map(Epoch::order)
                .filter(Objects::nonNull)
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE && order.reach() != null)
                .toList();
        List<Restaters.Span> spans = new ArrayList<>(all());
        view.visit(position, null, block -> {
            Window window = block.window();
            // Release 0.4 also writes such blocks: for a span that it marks, and to mend a recomputed window's
            // backfills.
            if (block.restated()
                    && later.stream()
                            .noneMatch(span -> span.fromS() <= window.startS() && window.endS() <= span.untilS())
                    && mended.stream().noneMatch(order -> reached(order, window, routing, settings))) {
                add(window, block.version(), spans);
            }
            return true;
        });
        list().put(spans);
    }

    private static boolean reached(LedgerOrder recompute, Window window, Routing routing, Settings settings) {
        return window.startS() <= recompute.atS() && !Sealing.covers(recompute.sealedS(), window, routing, settings);
    }

    /** Joins it to the last span if it can, since every step of a backfill carries them all. */
    private static void add(Window window, String version, List<Restaters.Span> spans) {
        if (Restaters.lastOf(window, spans)
                        .filter(last -> last.version().equals(version))
                        .isPresent()
                && spans.stream().noneMatch(span -> !span.version().equals(version) && isWithin(span, window))) {
            return;
        }
        spans.removeIf(span -> isWithin(span, window));
        long fromS = window.startS();
        Restaters.Span last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
        if (last != null && last.version().equals(version) && last.untilS() == fromS) {
            fromS = spans.remove(spans.size() - 1).fromS();
        }
        spans.add(new Restaters.Span(0, fromS, window.endS(), version, Build.unrecordedId(version)));
    }

    private static boolean isWithin(Restaters.Span span, Window window) {
        return window.startS() <= span.fromS() && span.untilS() <= window.endS();
    }

    private StoredList<Restaters.Span> list() {
        return new StoredList<>(store, AdjustmentKeys.OLDER_RESTATERS, Restaters.Span.class);
    }
}
