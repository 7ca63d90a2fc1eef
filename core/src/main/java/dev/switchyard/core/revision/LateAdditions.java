package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A build that has added after {@code process} returned may have lost any earlier addition the same way. So all that it has
 * computed has a {@link Flaw}, until a recompute or a restatement replaces it.
 */
record LateAdditions(AdjustmentView view, Revisions revisions, Routing routing, Settings settings) {
    /**
     * @param sealedS the windows that were due to seal by this tick had done so before the build began
     * @param sealedNowS those that were due by this one have by now
     */
    void doubt(LedgerOrder order, long sealedS, long sealedNowS) {
        caught().of(order, sealedS, sealedNowS, revisions.heads.all())
                .forEach(
                        (owner, cells) -> revisions.flaws.add(new Flaw(Flaw.Cause.LATE_ADDITION, cells, false, owner)));
    }

    private CaughtCells caught() {
        return new CaughtCells(view, routing, settings);
    }

    void recomputed(LedgerOrder order) {
        LedgerOrder.Reach reach = order.reach();
        if (reach == null || givesDoubtedRows(order)) {
            return;
        }
        Predicate<Flaw> owned = flaw -> order.version().equals(flaw.owner());
        List<WindowRun> replaced = new ArrayList<>();
        revisions.flaws.all().stream()
                .filter(owned)
                .flatMap(flaw -> flaw.cells().runs().stream())
                .forEach(run -> {
                    long fromS = run.toS();
                    while (fromS > run.fromS()
                            && replaces(order, reach, new Window(run.sizeS(), fromS - run.sizeS()))) {
                        fromS -= run.sizeS();
                    }
                    replaced.add(new WindowRun(run.sizeS(), fromS, run.toS()));
                });
        revisions.putRight(Cells.of(replaced, Tenants.ALL), owned);
    }

    /** A build can add too late after its rows have caught up, and before they are in place. */
    private boolean givesDoubtedRows(LedgerOrder replace) {
        List<LedgerOrder> since =
                caught().orders().dropWhile(order -> !order.equals(replace)).toList();
        return caught().orders(LedgerOrder.Kind.DOUBT)
                .anyMatch(doubt -> doubt.build().equals(replace.build())
                        || (doubt.version().equals(replace.version()) && since.contains(doubt))
                        || (doubt.version().equals(replace.like())
                                && (since.contains(doubt)
                                        || caught().laterFences(doubt).allMatch(since::contains))));
    }

    private boolean replaces(LedgerOrder order, LedgerOrder.Reach reach, Window window) {
        GuardTerms guard = routing.guardOf(window.startS());
        return !order.foundSealed(window, routing, settings)
                && (reach.whole() || (guard != null && order.follows(guard) && guard.allowsNoDifference()));
    }
}
