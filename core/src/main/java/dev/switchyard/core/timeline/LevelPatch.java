package dev.switchyard.core.timeline;

import dev.switchyard.core.control.DoubtRules;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A patch that gave an owner new levels. The build before it recorded none of their events.
 *
 * @param meters the new ones
 * @param firstS no event that reaches the new build in time has an earlier time
 * @param atS when the version took that build
 */
public record LevelPatch(long epoch, String version, String build, List<String> meters, long firstS, long atS) {
    public static List<LevelPatch> allIn(Routing routing, Settings settings) {
        return routing.epochs().stream()
                .flatMap(epoch -> in(epoch, routing, settings).stream())
                .toList();
    }

    public static Optional<LevelPatch> ofEpoch(long number, Routing routing, Settings settings) {
        return allIn(routing, settings).stream()
                .filter(patch -> patch.epoch == number)
                .findAny();
    }

    /** After a patch by release 0.5, spans have sealed without its late starts, and so must stay. */
    private static Optional<LevelPatch> in(Epoch epoch, Routing routing, Settings settings) {
        LevelMeters build = epoch.levels();
        if (build == null || build.fromS() == 0 || epoch.clusterVersion() < ClusterVersion.SECOND) {
            return Optional.empty();
        }
        Routing before = new Routing(routing.epochs().stream()
                .takeWhile(earlier -> earlier.number() < epoch.number())
                .toList());
        List<String> had = before.levelsOf(build.version());
        List<String> added =
                build.meters().stream().filter(meter -> !had.contains(meter)).toList();
        if (added.isEmpty()
                || before.epochs().stream()
                        .noneMatch(earlier -> earlier.owners().containsKey(build.version()))) {
            return Optional.empty();
        }
        long loggedS = Math.min(build.fromS(), Objects.requireNonNullElse(build.backlogFromS(), Long.MAX_VALUE));
        long earliestS = Math.max(0, loggedS - Math.max(settings.latenessS(), settings.graceS()) - 1);
        long firstS = Window.containing(settings.smallestS(), earliestS).startS();
        return Optional.of(
                new LevelPatch(epoch.number(), build.version(), build.build(), added, firstS, build.fromS()));
    }

    /** False if {@link #mayHaveMissed} holds for no time in the window. */
    public boolean reaches(Window window) {
        return firstS < window.endS() && window.startS() <= latestFenceS();
    }

    /** Whether a late event can have this time, and the build before it may have computed a later one. That works on until its fence. */
    public boolean mayHaveMissed(long timeS, Routing routing, Settings settings) {
        long opensS = Window.containing(settings.smallestS(), timeS).startS();
        return firstS <= timeS && (opensS < atS || opensS < missedUntilS(routing, latestFenceS()));
    }

    private long latestFenceS() {
        return atS + DoubtRules.MOST_UNFENCED_S;
    }

    /** The build before it has computed no event of a window that opens then or later, as far as is known by now. */
    public long missedUntilS(Routing routing, long nowS) {
        return 1 + Math.min(latestFenceS(), fence(routing).map(LedgerOrder::atS).orElse(Math.max(atS, nowS)));
    }

    /** The order that ended the commits of the build before it. */
    public Optional<LedgerOrder> fence(Routing routing) {
        return routing.epochs().stream()
                .filter(later -> later.number() > epoch)
                .flatMap(later -> Stream.ofNullable(later.order()))
                .filter(order -> order.version().equals(version)
                        && (order.kind() == LedgerOrder.Kind.FENCE || order.kind() == LedgerOrder.Kind.REPLACE))
                .findFirst();
    }
}
