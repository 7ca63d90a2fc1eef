package dev.switchyard.core.level;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.DefinedLevels;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One cluster's {@link DefinedLevels}, and the times at which they can change. */
final class OwnersLevels {
    private final Routing routing;
    private final Settings settings;
    private final DefinedLevels defined;
    private final List<LevelPatch> patches;

    OwnersLevels(Routing routing, Settings settings) {
        this.routing = routing;
        this.settings = settings;
        defined = new DefinedLevels(routing, settings);
        patches = LevelPatch.allIn(routing, settings);
    }

    /** No owner defines a level in an earlier window; {@link Long#MAX_VALUE} if none ever does. */
    long sinceS(long firstWindowS) {
        LongStream changedS = defined.changes().stream()
                .mapToLong(epoch -> epoch.levels() != null
                        ? epoch.levels().fromS()
                        : firstReplacedS(Objects.requireNonNull(epoch.order()), firstWindowS));
        return LongStream.concat(changedS, patches.stream().mapToLong(LevelPatch::firstS))
                .map(fromS -> Math.max(firstWindowS, fromS))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** The time before each patch that gave an owner new levels, for the buckets that it had throughout. */
    Stream<Speaker> beforePatches(LevelQuery.Part part, BucketSet wanted) {
        WindowRun run = part.windows();
        Stream.Builder<Speaker> found = Stream.builder();
        patches.forEach(patch -> {
            long untilS = patch.atS();
            long firstS = patch.firstS();
            BucketSet owned = wanted;
            for (long fromS = untilS; fromS > firstS && !owned.isEmpty(); ) {
                Epoch owners =
                        routing.at(Window.containing(run.sizeS(), fromS - 1).startS());
                owned = owned.intersection(owners.buckets(Lane.owner(patch.version())));
                fromS = Math.max(
                        firstS,
                        Window.containing(run.sizeS(), owners.effectiveFromS() - 1)
                                .endS());
                found.add(new Speaker(part.asSizeS(), fromS, untilS, owned, null, List.of(), false, patch.meters()));
            }
        });
        return found.build().filter(before -> before.fromS() < run.toS() && run.fromS() <= before.untilS());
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
