package dev.switchyard.core.level;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which levels the owners of one cluster's windows define. A patch changes that from its time on, and a recompute for whole windows. */
final class OwnersLevels {
    private final Routing routing;
    private final Settings settings;
    /** Those that note a build's levels, and the recomputes since the first of them. */
    private final List<Epoch> changes;

    OwnersLevels(Routing routing, Settings settings) {
        this.routing = routing;
        this.settings = settings;
        changes = routing.epochs().stream()
                .dropWhile(epoch -> epoch.levels() == null)
                .filter(epoch -> epoch.levels() != null
                        || (epoch.order() != null && epoch.order().kind() == LedgerOrder.Kind.REPLACE))
                .toList();
    }

    /** No owner defines a level in an earlier window; {@link Long#MAX_VALUE} if none ever does. */
    long sinceS(long firstWindowS) {
        long sinceS = Long.MAX_VALUE;
        for (Epoch epoch : changes) {
            LevelMeters build = epoch.levels();
            long fromS =
                    build != null ? build.fromS() : firstReplacedS(Objects.requireNonNull(epoch.order()), firstWindowS);
            sinceS = Math.min(sinceS, Math.max(firstWindowS, fromS));
        }
        return sinceS;
    }

    /** Each version's windows seal in order, so the recompute found all sealed that its slowest had let seal. */
    private long firstReplacedS(LedgerOrder order, long firstWindowS) {
        long sealedS = order.sealedS().values().stream().min(Long::compare).orElse(firstWindowS);
        return Math.min(sealedS, order.atS()) - LevelHistory.sealDelayS(settings);
    }

    /** Every time that {@link #of} compares a window's bounds with. */
    List<Long> turnsS() {
        List<Long> turnsS = new ArrayList<>();
        routing.epochs().forEach(epoch -> turnsS.add(epoch.effectiveFromS()));
        for (Epoch epoch : changes) {
            LedgerOrder order = epoch.order();
            if (order == null) {
                turnsS.add(Objects.requireNonNull(epoch.levels()).fromS());
            } else {
                turnsS.addAll(List.of(order.atS(), Objects.requireNonNullElse(order.replayAfterS(), order.atS())));
                order.sealedS().values().forEach(sealedS -> turnsS.add(sealedS - LevelHistory.sealDelayS(settings)));
            }
        }
        return turnsS;
    }

    /** By the time from which they hold, beginning with the window's start. */
    NavigableMap<Long, List<String>> of(Window window, String owner) {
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
