package dev.switchyard.core.adjustment;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A build that has added after {@code process} returned may have lost any earlier addition the same way. So all that it has
 * computed is a {@link LostCorrection}, window by window, until a recompute or a restatement replaces it.
 */
public record LateAdditions(AdjustmentView view, Routing routing, Settings settings) {
    /**
     * @param sealedS the windows that were due to seal by this tick had done so before the build began
     * @param sealedNowS those that were due by this one have by now
     */
    public void doubt(LedgerOrder order, long sealedS, long sealedNowS) {
        List<LostCorrection> doubts = new ArrayList<>();
        for (long sizeS : settings.windowsS()) {
            addOwned(order, sizeS, firstDueAfterS(sizeS, sealedS), firstDueAfterS(sizeS, sealedNowS), doubts);
        }
        backfilledBy(order)
                .forEach((window, buckets) -> join(
                        within(
                                window.startS(),
                                window.endS(),
                                window.sizeS(),
                                order.version(),
                                BucketSet.of(buckets.stream())),
                        doubts));
        // A restatement replaces all rows, so the last of a window decides.
        for (Restaters.Span span : new Restaters(view.store()).all()) {
            List<LostCorrection> rest = doubts.stream()
                    .flatMap(doubt -> doubt.without(span.fromS(), span.untilS()))
                    .toList();
            doubts.clear();
            doubts.addAll(rest);
            addIfRestatedBy(order, span, doubts);
        }
        new Restaters(view.store()).handedOver().all().forEach(span -> addIfRestatedBy(order, span, doubts));
        new LostCorrections(view.store()).addAll(doubts);
        // Its finishing would pass for the remedy.
        new RestateRuns(view.store()).endThoseOf(order.build());
    }

    private void addIfRestatedBy(LedgerOrder order, Restaters.Span span, List<LostCorrection> doubts) {
        if (span.build().equals(order.build())) {
            for (long sizeS : settings.windowsS()) {
                join(within(span.fromS(), span.untilS(), sizeS, order.version(), BucketSet.ALL), doubts);
            }
        }
    }

    private long firstDueAfterS(long sizeS, long tickS) {
        return Window.containing(sizeS, tickS - Math.max(settings.latenessS(), settings.graceS()))
                .startS();
    }

    private void addOwned(
            LedgerOrder order, long sizeS, long firstS, long firstUnsealedS, List<LostCorrection> doubts) {
        List<Epoch> epochs = routing.epochs();
        long lastS = lastCommitS(order);
        for (int i = 0; i < epochs.size(); i++) {
            Epoch epoch = epochs.get(i);
            long fromS = Math.max(firstS, epoch.effectiveFromS());
            long nextS = Math.min(
                    lastS + 1, i + 1 < epochs.size() ? epochs.get(i + 1).effectiveFromS() : Long.MAX_VALUE);
            if (fromS >= nextS) {
                continue;
            }
            long untilS = Window.containing(sizeS, nextS - 1).endS();
            GuardTerms guard = routing.guardOf(fromS);
            // Until a window has sealed, its comparison may still be waived.
            boolean compared = guard != null && guard.candidate().equals(order.version()) && guard.allowsNoDifference();
            long uncheckedS = compared ? Math.max(fromS, firstUnsealedS) : fromS;
            join(
                    within(uncheckedS, untilS, sizeS, order.version(), epoch.buckets(Lane.owner(order.version()))),
                    doubts);
            if (guard != null && guard.base().equals(order.version())) {
                // A repair may have given the candidate these rows.
                join(within(fromS, untilS, sizeS, guard.candidate(), epoch.guardedBuckets()), doubts);
            }
        }
    }

    /** The build has no rows in windows that open after this: the order's time, or a later build's fence. */
    private long lastCommitS(LedgerOrder doubt) {
        return laterFences(doubt).mapToLong(LedgerOrder::atS).reduce(doubt.atS(), Math::min);
    }

    private Stream<LedgerOrder> laterFences(LedgerOrder doubt) {
        return orders(LedgerOrder.Kind.FENCE)
                .filter(fence ->
                        fence.version().equals(doubt.version()) && Build.isOlder(doubt.build(), fence.build()));
    }

    private Stream<LedgerOrder> orders(LedgerOrder.Kind kind) {
        return orders().filter(order -> order.kind() == kind);
    }

    private Stream<LedgerOrder> orders() {
        return routing.epochs().stream().map(Epoch::order).filter(Objects::nonNull);
    }

    /** Also where it made no row, which is how such a loss mostly looks. */
    private Map<Window, BitSet> backfilledBy(LedgerOrder order) {
        long sinceS = Objects.requireNonNull(order.replayAfterS());
        Map<Window, BitSet> found = new TreeMap<>();
        Predicate<AdjustmentBlock> note = block -> {
            // An empty block has no time.
            if (block.version().equals(order.version()) && (block.size() == 0 || block.atS() >= sinceS)) {
                found.computeIfAbsent(block.window(), added -> new BitSet()).set(block.bucket());
            }
            return true;
        };
        view.visit(0, null, note);
        view.store()
                .scan(
                        AdjustmentKeys.dropped(new Window(1, Long.MIN_VALUE), 0),
                        AdjustmentKeys.dropped(new Window(settings.largestS() + 1, 0), 0),
                        stored -> note.test(AdjustmentBlock.read(new Decoder(stored))));
        return found;
    }

    /** Takes each order to replace once it has been carried out, since until then it may be waived. */
    public void recomputed(LedgerOrder order) {
        LedgerOrder.Reach reach = order.reach();
        if (reach == null || givesDoubtedRows(order)) {
            return;
        }
        new LostCorrections(view.store()).replaceEach(lost -> {
            if (lost.inherited() || !order.version().equals(lost.owner())) {
                return Stream.of(lost);
            }
            long keptUntilS = lost.untilS();
            while (keptUntilS > lost.fromS()
                    && replaces(order, reach, new Window(lost.sizeS(), keptUntilS - lost.sizeS()))) {
                keptUntilS -= lost.sizeS();
            }
            return lost.without(keptUntilS, lost.untilS());
        });
    }

    /** A build can add too late after its rows have caught up, and before they are in place. */
    private boolean givesDoubtedRows(LedgerOrder replace) {
        List<LedgerOrder> since =
                orders().dropWhile(order -> !order.equals(replace)).toList();
        return orders(LedgerOrder.Kind.DOUBT)
                .anyMatch(doubt -> doubt.build().equals(replace.build())
                        || (doubt.version().equals(replace.version()) && since.contains(doubt))
                        || (doubt.version().equals(replace.like())
                                && (since.contains(doubt) || laterFences(doubt).allMatch(since::contains))));
    }

    private boolean replaces(LedgerOrder order, LedgerOrder.Reach reach, Window window) {
        GuardTerms guard = routing.guardOf(window.startS());
        return !Sealing.covers(order.sealedS(), window, routing, settings)
                && (reach.whole() || (guard != null && order.follows(guard) && guard.allowsNoDifference()));
    }

    private static LostCorrection within(long fromS, long untilS, long sizeS, String owner, BucketSet buckets) {
        return LostCorrection.lateAddition(
                owner,
                sizeS,
                Window.containing(sizeS, fromS + sizeS - 1).startS(),
                Window.containing(sizeS, untilS).startS(),
                buckets);
    }

    /** With the last, if it goes on from that. Every read of an invoice's standing decodes them all. */
    private static void join(LostCorrection next, List<LostCorrection> doubts) {
        if (next.fromS() >= next.untilS() || next.buckets().isEmpty()) {
            return;
        }
        LostCorrection last = doubts.isEmpty() ? null : doubts.get(doubts.size() - 1);
        if (last != null
                && last.untilS() == next.fromS()
                && last.between(next.fromS(), next.untilS()).equals(next)) {
            doubts.set(doubts.size() - 1, last.between(last.fromS(), next.untilS()));
        } else {
            doubts.add(next);
        }
    }
}
