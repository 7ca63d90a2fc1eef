package dev.switchyard.core.archive;

import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A patch without a recompute leaves unsealed windows with rows of two builds. No archive has those rows or the older build, so a
 * restore computes them all with the newer. Their totals may change by that, and their invoices wait for an operator's word.
 */
record PatchedWindows(RestorePoint point, Routing routing, Settings settings) {
    /** @param afterS an earlier restore has dealt with the patches up to this time */
    static List<Order> orders(RestorePoint point, long afterS) {
        PatchedWindows windows = new PatchedWindows(point, point.timeline().routing(), point.settings());
        Map<String, LedgerOrder> lastFences = new TreeMap<>();
        for (Epoch epoch : windows.routing.epochs()) {
            LedgerOrder order = epoch.order();
            if (order != null && order.kind() == LedgerOrder.Kind.FENCE && !epoch.closed()) {
                lastFences.put(order.version(), order);
            }
        }
        return lastFences.values().stream()
                .filter(fence ->
                        fence.atS() > afterS && Build.revision(fence.build()) > 0 && !windows.isRecomputed(fence))
                .map(windows::openAt)
                .filter(Cells::any)
                .map(cells -> new Order(windows.around(cells.span()), cells, null, null, Order.State.REPRICED))
                .toList();
    }

    private boolean isRecomputed(LedgerOrder fence) {
        LedgerOrder last = new Recomputes(point.timeline(), settings).lastOrder(fence.version());
        return last != null
                && last.reach() != null
                && last.reach().whole()
                && !Build.isOlder(last.build(), fence.build());
    }

    /** The version's cells that had opened by the fence, and that the backup lacks. */
    private Cells openAt(LedgerOrder fence) {
        Cells cells = Cells.NONE;
        for (long sizeS : settings.windowsS()) {
            for (long startS = point.relivedFromS();
                    startS <= Math.min(fence.atS(), point.throughS());
                    startS += sizeS) {
                Window window = new Window(sizeS, startS);
                if (!point.hasSealed(window) && !getsItsBasesRows(window, fence.version())) {
                    cells = cells.union(
                            Cells.of(window, Tenants.of(routing.at(startS).buckets(Lane.owner(fence.version())))));
                }
            }
        }
        return cells;
    }

    private boolean getsItsBasesRows(Window window, String version) {
        GuardTerms guard = routing.guardOf(window.startS());
        return guard != null && guard.candidate().equals(version) && guard.allowsNoDifference();
    }

    private Target around(Window span) {
        return new Target(
                Window.containing(settings.largestS(), span.startS()).startS(),
                Window.containing(settings.largestS(), span.endS() - 1).endS(),
                null);
    }
}
