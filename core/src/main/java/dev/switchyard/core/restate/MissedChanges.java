package dev.switchyard.core.restate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.revision.AbsentOwners;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.LateStart;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the changes that a key had after its {@link LateStart}, and that the build before the patch did not record. */
final class MissedChanges {
    private record Key(String tenant, String meter, String name) {
        Key(RowReader row, LevelChange change) {
            this(row.tenant(), row.meter(), new String(change.key().copy(), UTF_8));
        }
    }

    private record Moment(Key key, long timeNanos) {
        static Moment of(RowReader row) {
            LevelChange change = Objects.requireNonNull(LevelChange.of(row));
            return new Moment(new Key(row, change), change.timeNanos());
        }
    }

    private final RestateHost node;
    private final Routing routing;

    /** Some whole windows of the largest size. */
    private final Window large;

    private final Cells cells;
    private final LevelPatch patch;
    private final Map<Key, Long> startsNanos = new HashMap<>();
    private boolean anyInTime;
    private boolean anyBackfilled;

    private MissedChanges(RestateHost node, Revise.Begin plan) {
        this.node = node;
        routing = node.timeline().routing();
        cells = plan.cells();
        patch = Objects.requireNonNull(plan.levelPatch());
        long largestS = node.settings().largestS();
        long fromS = Window.containing(largestS, cells.span().startS()).startS();
        large = new Window(Window.containing(largestS, cells.span().endS() - 1).endS() - fromS, fromS);
    }

    /** None, and so no need of the log, if no key has such a start. */
    static List<Recount> recounts(RestateHost node, Revise.Begin plan, Cut cut) {
        return new MissedChanges(node, plan).recounts(cut);
    }

    private List<Recount> recounts(Cut cut) {
        node.settings().windowsS().forEach(sizeS -> findStarts(sizeS, cut));
        Map<String, Build> builds = new HashMap<>();
        Map<String, Set<String>> metersByBuild = new TreeMap<>();
        startsNanos.keySet().stream().map(Key::meter).distinct().forEach(meter -> {
            Build build = buildOf(meter);
            builds.put(build.id(), build);
            metersByBuild.computeIfAbsent(build.id(), first -> new TreeSet<>()).add(meter);
        });
        long firstS = cells.runs().stream()
                .filter(run -> run.sizeS() == node.settings().smallestS())
                .mapToLong(WindowRun::fromS)
                .min()
                .orElse(large.startS());
        List<Recount> recounts = new ArrayList<>();
        metersByBuild.forEach((id, meters) -> {
            for (long sizeS : node.settings().windowsS()) {
                recounts.add(new Recount(
                                node,
                                List.of(sizeS),
                                Build.versionOf(id),
                                Objects.requireNonNull(builds.get(id)),
                                false,
                                row -> meters.contains(row.meter()) && wasMissed(row, sizeS))
                        .narrowedBy(MissedChanges::whereEventsAreLacking)
                        .since(firstS));
            }
        });
        try {
            recounts.forEach(recount -> recount.requirePossible(large, cut));
        } catch (Obstacle e) {
            // A backfill can come days after the log has gone. Its level was defined by then, so the rows stand.
            if (large.sizeS() > node.settings().largestS()
                    || !anyBackfilled
                    || !e.isRefusal()
                    || hasFailedBefore(cut)) {
                throw e;
            }
            return List.of();
        }
        return recounts;
    }

    /** Then a start that came in time is still to be searched for. A backfill's own order may have failed for any passing fault. */
    private boolean hasFailedBefore(Cut cut) {
        return anyInTime
                && cut.unfinished().toMend().stream()
                        .anyMatch(order -> order.state() == Order.State.OPEN
                                && !order.byBackfill()
                                && order.cells().meets(cells));
    }

    private void findStarts(long sizeS, Cut cut) {
        Selection rows = new Selection(null, cells.tenants().touchedBuckets());
        Window first = Window.containing(sizeS, patch.firstS());
        long missedUntilS = Math.max(patch.atS(), patch.missedUntilS(routing, large.endS()));
        long untilS = Window.containing(sizeS, Math.min(missedUntilS, large.endS()) - 1)
                .endS();
        node.read(
                first,
                (int) ((untilS - first.startS()) / sizeS),
                rows,
                Long.MAX_VALUE,
                (block, place) -> noteStarts(new Window(sizeS, first.startS() + place * sizeS), block, true));
        for (AdjustmentSpan left = new AdjustmentSpan(first, untilS, rows, cut.newest(), null); left != null; ) {
            AdjustmentSpan.Page page = node.firstPage(left);
            page.blocks().forEach(block -> noteStarts(block.window(), block.rows(), false));
            left = left.after(page);
        }
    }

    private void noteStarts(Window window, Bytes rows, boolean inTime) {
        for (RowReader row = new RowReader(rows); row.next(); ) {
            LevelChange start = LateStart.in(row, window, patch, routing, node.settings());
            if (start != null && (inTime || start.timeS() >= patch.atS())) {
                anyInTime |= inTime;
                anyBackfilled |= !inTime;
                startsNanos.merge(new Key(row, start), start.timeNanos(), Math::min);
            }
        }
    }

    /** @param difference a row of how the windows differ once they are computed again */
    private boolean wasMissed(RowReader difference, long sizeS) {
        LevelChange change = LevelChange.of(difference);
        if (change == null) {
            return false;
        }
        Window window = Window.containing(sizeS, change.timeS());
        return startsNanos.getOrDefault(new Key(difference, change), Long.MAX_VALUE) <= change.timeNanos()
                && cells.at(window).holds(difference)
                && routing.at(window.startS()).owner(difference.bucket()).equals(patch.version());
    }

    /** A later patch may give a recorded event another row, by its dimensions or its expiry. */
    private static Bytes whereEventsAreLacking(Bytes differences) {
        Map<Moment, Long> lacking = new HashMap<>();
        for (RowReader row = new RowReader(differences); row.next(); ) {
            lacking.merge(Moment.of(row), row.count(), Long::sum);
        }
        return RowReader.rowsWhere(row -> lacking.getOrDefault(Moment.of(row), 0L) > 0, differences);
    }

    /** The one that would bill a backfill of that level. */
    private Build buildOf(String meter) {
        Map<String, Build> deployed = node.builds();
        String version = patch.version();
        Optional<String> keptId = AbsentOwners.levelsLeftTo(version, routing, deployed.keySet()).entrySet().stream()
                .filter(left -> left.getValue().contains(meter))
                .map(Map.Entry::getKey)
                .findAny();
        Build build = keptId.isPresent()
                ? node.keptBuilds().get(keptId.orElseThrow())
                : deployed.get(deployed.containsKey(version) ? version : Recompute.baseOf(routing, deployed.keySet()));
        if (build == null) {
            throw Obstacle.refused("the cluster has no build of " + version + " that defines the level " + meter);
        }
        return build;
    }
}
