package dev.switchyard.core.timeline;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which levels an owner defines in a window. A patch changes that from its time on, and a recompute for whole windows. */
public final class DefinedLevels {
    private final Routing routing;
    private final Settings settings;
    private final List<Epoch> changes;

    public DefinedLevels(Routing routing, Settings settings) {
        this.routing = routing;
        this.settings = settings;
        changes = routing.epochs().stream()
                .dropWhile(epoch -> epoch.levels() == null)
                .filter(epoch -> epoch.levels() != null
                        || (epoch.order() != null
                                && (epoch.order().kind() == LedgerOrder.Kind.REPLACE
                                        || epoch.order().kind() == LedgerOrder.Kind.REPLACED)))
                .toList();
    }

    /** The epochs that note a build's levels, and the recomputes since the first of them. */
    public List<Epoch> changes() {
        return changes;
    }

    /** For any part of the window. */
    public boolean include(String meter, Window window, String owner) {
        return of(window, owner).values().stream().anyMatch(meters -> meters.contains(meter));
    }

    /** By the time from which they hold, beginning with the window's start. */
    public NavigableMap<Long, List<String>> of(Window window, String owner) {
        NavigableMap<Long, List<String>> defined = new TreeMap<>(Map.of(window.startS(), List.of()));
        for (Epoch epoch : changes) {
            LevelMeters build = epoch.levels();
            LedgerOrder order = epoch.order();
            if (build != null && build.version().equals(owner) && build.fromS() < window.endS()) {
                defined.put(Math.max(window.startS(), build.fromS()), build.meters());
            } else if (order != null && order.version().equals(owner)) {
                recompute(window, order, epoch.number(), defined);
            }
        }
        return defined;
    }

    private void recompute(Window window, LedgerOrder order, long epoch, Map<Long, List<String>> defined) {
        if (window.startS() > order.atS() || order.foundSealed(window, routing, settings)) {
            return;
        }
        GuardTerms guard = routing.at(window.startS()).guard();
        if (guard != null && order.follows(guard)) {
            Predicate<String> keepsOwn =
                    meter -> order.repairsOnly() && guard.expectDiff().contains(meter);
            List<String> ofBase = asOf(epoch, guard.base());
            defined.replaceAll((fromS, own) -> Stream.concat(
                            own.stream().filter(keepsOwn), ofBase.stream().filter(keepsOwn.negate()))
                    .toList());
        } else if (order.replays(window.startS()) && !order.repairsOnly()) {
            defined.replaceAll((fromS, own) -> asOf(epoch, order.version()));
        }
    }

    private List<String> asOf(long epoch, String version) {
        return new Routing(
                        changes.stream().filter(each -> each.number() <= epoch).toList())
                .levelsOf(version);
    }
}
