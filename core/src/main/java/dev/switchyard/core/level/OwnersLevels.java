package dev.switchyard.core.level;

import dev.switchyard.core.timeline.DefinedLevels;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;

/** One cluster's {@link DefinedLevels}, and the times at which they can change. */
final class OwnersLevels {
    private final Routing routing;
    private final Settings settings;
    private final DefinedLevels defined;

    OwnersLevels(Routing routing, Settings settings) {
        this.routing = routing;
        this.settings = settings;
        defined = new DefinedLevels(routing, settings);
    }

    /** No owner defines a level in an earlier window; {@link Long#MAX_VALUE} if none ever does. */
    long sinceS(long firstWindowS) {
        long sinceS = Long.MAX_VALUE;
        for (Epoch epoch : defined.changes()) {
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
        for (Epoch epoch : defined.changes()) {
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

    NavigableMap<Long, List<String>> of(Window window, String owner) {
        return defined.of(window, owner);
    }
}
