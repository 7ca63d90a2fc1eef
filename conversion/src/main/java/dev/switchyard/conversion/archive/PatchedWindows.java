package dev.switchyard.conversion.archive;

import dev.switchyard.core.backup.Era;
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
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A patch without a recompute leaves unsealed windows with rows of two builds. Where {@link BuildTurns} cannot repeat that, a restore
 * computes them all with the newer. Their totals may change by that, and their invoices wait for an operator's word.
 *
 * @param patchedAtS by version, a time after which no former build has committed
 */
record PatchedWindows(RestorePoint point, Map<String, Long> patchedAtS) {
    /** @param recorded what the ledger's stints tell, which may not be all */
    static PatchedWindows of(RestorePoint point, Map<String, Long> recorded, List<Era> eras) {
        // An earlier restore has dealt with the patches before it, or has repeated them, which left stints.
        long restoredS = eras.stream()
                .flatMap(era -> Stream.ofNullable(era.restoredAtS()))
                .reduce(0L, Math::max);
        Recomputes recomputes = new Recomputes(point.timeline(), point.settings());
        Map<String, Long> patchedAtS = new TreeMap<>(recorded);
        point.timeline().routing().epochs().stream()
                .dropWhile(Epoch::closed)
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .filter(order -> order.kind() == LedgerOrder.Kind.FENCE && order.atS() > restoredS)
                .filter(fence -> Build.revision(fence.build()) > 0 && !isRecomputed(fence, recomputes))
                .forEach(fence -> patchedAtS.merge(fence.version(), fence.atS(), Math::max));
        return new PatchedWindows(point, patchedAtS);
    }

    private static boolean isRecomputed(LedgerOrder fence, Recomputes recomputes) {
        LedgerOrder last = recomputes.lastOrder(fence.version());
        return last != null
                && last.reach() != null
                && last.reach().whole()
                && !Build.isOlder(last.build(), fence.build());
    }

    /** The versions that it has an order for. */
    Set<String> owners() {
        return patchedAtS.entrySet().stream()
                .filter(patch -> openAt(patch.getKey(), patch.getValue()).any())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    List<Order> orders() {
        return patchedAtS.entrySet().stream()
                .map(patch -> openAt(patch.getKey(), patch.getValue()))
                .filter(Cells::any)
                .map(cells -> new Order(
                        Target.around(cells.span(), point.settings()), cells, null, null, Order.State.REPRICED))
                .toList();
    }

    /** The guards that have ended, and would now find their patched bases' new prices a reason to roll back. */
    Set<Long> spoiltGuards() {
        Routing routing = point.timeline().routing();
        Recomputes recomputes = new Recomputes(point.timeline(), point.settings());
        return recomputes.guards().stream()
                .filter(guard -> !guard.equals(routing.newest().guard()) && !BuildTurns.isRepaired(guard, recomputes))
                .filter(guard -> unsealedAt(patchedAtS.getOrDefault(guard.base(), 0L))
                        .anyMatch(window -> guard.equals(routing.guardOf(window))))
                .map(GuardTerms::number)
                .collect(Collectors.toSet());
    }

    /** The cells that the version owned or guarded by then, and that the backup lacks. */
    private Cells openAt(String version, long timeS) {
        Routing routing = point.timeline().routing();
        Set<Long> spoilt = spoiltGuards();
        Cells cells = Cells.NONE;
        for (Window window : unsealedAt(timeS).toList()) {
            Epoch epoch = routing.at(window.startS());
            GuardTerms guard = routing.guardOf(window.startS());
            boolean getsItsBasesRows = guard != null
                    && guard.candidate().equals(version)
                    && guard.allowsNoDifference()
                    && !spoilt.contains(guard.number());
            if (!getsItsBasesRows) {
                cells = cells.union(Cells.of(window, Tenants.of(epoch.buckets(Lane.owner(version)))));
            }
            if (guard != null && guard.base().equals(version)) {
                cells = cells.union(Cells.of(window, Tenants.of(epoch.guardedBuckets())));
            }
        }
        return cells;
    }

    private Stream<Window> unsealedAt(long timeS) {
        return point.settings().windowsS().stream()
                .flatMap(sizeS -> LongStream.iterate(
                                point.relivedFromS(),
                                startS -> startS <= Math.min(timeS, point.throughS()),
                                startS -> startS + sizeS)
                        .mapToObj(startS -> new Window(sizeS, startS)))
                .filter(window -> !point.hasSealed(window));
    }
}
