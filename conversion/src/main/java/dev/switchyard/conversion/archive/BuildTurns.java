package dev.switchyard.conversion.archive;

import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has each event of the unsealed windows computed by the build that computed it in the lost cluster. */
final class BuildTurns {
    /** Each takes a process on every node, and a part of one command. */
    private static final int MOST_FORMER_BUILDS = 16;

    private final RestorePoint point;
    private final Routing routing;
    private final Recomputes recomputes;
    private final List<Stint> stints;
    private final Map<String, Build> builds = new HashMap<>();

    /** For each log from before any split in those windows, the new ones that get its events. */
    private final List<Set<Integer>> heirs;

    private final int newLogs;

    BuildTurns(RestorePoint point, List<ClusterCut> cuts, Partitioner fresh) {
        this.point = point;
        routing = point.timeline().routing();
        recomputes = new Recomputes(point.timeline(), point.settings());
        stints = cuts.stream()
                .flatMap(cut -> Stream.ofNullable(cut.stints()))
                .flatMap(List::stream)
                .filter(stint -> stint.lastS() >= point.relivedFromS())
                .toList();
        cuts.forEach(cut -> cut.builds().forEach(build -> builds.put(build.id(), build)));
        long oldLogs = Arrays.stream(routing.bornS(point.settings()))
                .filter(bornS -> bornS < point.firstTickS())
                .count();
        heirs = IdentityTransfer.heirs(
                point.settings().partitioner().withLogs((int) oldLogs).with(routing.widths()), fresh);
        newLogs = fresh.logs();
    }

    /**
     * With the lost cluster's lanes and ids. Empty if any lane's cannot be repeated: a guard would take it for a difference if only
     * one of its sides kept its builds.
     */
    Optional<List<Turn>> turns() {
        List<Turn> turns = new ArrayList<>();
        for (Lane lane : stints.stream().map(Stint::lane).distinct().sorted().toList()) {
            List<Stint> standing = standing(lane);
            List<String> former = standing.stream()
                    .filter(this::isFormer)
                    .map(Stint::build)
                    .distinct()
                    .sorted()
                    .toList();
            if (!former.isEmpty()
                    && !(former.stream().allMatch(this::canRun) && isPlain(lane) && isInOrder(standing))) {
                return Optional.empty();
            }
            former.forEach(
                    build -> turns.add(new Turn(lane, build, throughS(build, standing), present(lane.version()))));
        }
        // A commit after the archive's end has events that only resends bring, at other ticks.
        return Optional.of(turns)
                .filter(all -> all.stream().allMatch(turn -> Collections.max(turn.throughS()) <= point.throughS()))
                .filter(all -> all.stream().map(Turn::build).distinct().count() <= MOST_FORMER_BUILDS);
    }

    Build build(String id) {
        return Objects.requireNonNull(builds.get(id));
    }

    /** By version, the last commit of a former build whose rows still stand. */
    Map<String, Long> patchedAtS() {
        return stints.stream()
                .map(Stint::lane)
                .distinct()
                .flatMap(lane -> standing(lane).stream())
                .filter(this::isFormer)
                .collect(Collectors.toMap(stint -> stint.lane().version(), Stint::lastS, Math::max));
    }

    /** The lane's stints, as its last recompute has left them. */
    private List<Stint> standing(Lane lane) {
        Stream<Stint> own = stints.stream().filter(stint -> stint.lane().equals(lane));
        LedgerOrder last = recentRecompute(lane.version());
        if (lane.role() == Lane.Role.OWNER && last != null && isWhole(last)) {
            // One that was unfinished takes the present build.
            return last.kind() == LedgerOrder.Kind.HOLD
                    ? List.of()
                    : Stream.concat(
                                    IntStream.range(0, heirs.size())
                                            .mapToObj(log -> new Stint(lane, log, last.build(), 0, last.atS())),
                                    own.filter(stint -> !Build.isOlder(stint.build(), last.build())))
                            .toList();
        }
        return isReplay(lane) || isCopied(lane) ? List.of() : own.toList();
    }

    private static boolean isReplay(Lane lane) {
        return lane.role() == Lane.Role.REPLAY || lane.role() == Lane.Role.GUARD_REPLAY;
    }

    /** Once a guard's windows have taken its rows, those are all of its base's present build. */
    private boolean isCopied(Lane lane) {
        return recomputes.guards().stream()
                .anyMatch(guard -> guard.baseLane().equals(lane) && isRepaired(guard, recomputes));
    }

    static boolean isRepaired(GuardTerms guard, Recomputes recomputes) {
        return recomputes.ordersAfter(guard.number(), LedgerOrder.Kind.HOLD, guard.candidate()).stream()
                .anyMatch(hold -> hold.follows(guard));
    }

    /** Whether its stints tell all. They do not after a recompute of only some windows, or one that a patch fell into. */
    private boolean isPlain(Lane lane) {
        LedgerOrder last = recentRecompute(lane.version());
        return lane.shadow()
                || last == null
                || (isWhole(last)
                        && stints.stream()
                                .noneMatch(stint -> stint.lane().role() == Lane.Role.REPLAY
                                        && stint.lane().version().equals(lane.version())
                                        && Build.isOlder(last.build(), stint.build())));
    }

    private @Nullable LedgerOrder recentRecompute(String version) {
        LedgerOrder last = recomputes.lastOrder(version);
        return last != null && last.atS() >= point.relivedFromS() ? last : null;
    }

    private static boolean isWhole(LedgerOrder order) {
        return order.reach() != null && order.reach().whole();
    }

    /** Whether each new log can go from one build to the next, though it may have the events of several old ones. */
    private boolean isInOrder(List<Stint> standing) {
        return IntStream.range(0, newLogs)
                .mapToObj(log -> in(log, standing).toList())
                .allMatch(own -> own.stream()
                        .allMatch(one -> own.stream()
                                .allMatch(other ->
                                        !Build.isOlder(one.build(), other.build()) || endsBefore(one, other))));
    }

    /** An event is computed up to a flush before its commit, and the older build may have been replaced for failing on it. */
    private boolean endsBefore(Stint older, Stint newer) {
        return older.lastS()
                <= (older.log() == newer.log()
                        ? newer.firstS() - 1
                        : Window.containing(point.settings().flushS(), newer.firstS() - 1)
                                .startS());
    }

    private List<Long> throughS(String build, List<Stint> standing) {

        return IntStream.range(0, newLogs)
                .mapToObj(log -> in(log, standing)
                        .filter(stint -> stint.build().equals(build))
                        .mapToLong(Stint::lastS)
                        .reduce(0, Math::max))
                .toList();
    }

    private Stream<Stint> in(int newLog, List<Stint> some) {
        return some.stream()
                .filter(stint -> heirs.get(stint.log() % heirs.size()).contains(newLog));
    }

    private boolean isFormer(Stint stint) {
        return !stint.build().equals(present(stint.lane().version()));
    }

    private String present(String name) {
        return point.jobs().versions().stream()
                .filter(version -> version.name().equals(name))
                .findAny()
                .orElseThrow()
                .build()
                .id();
    }

    private boolean canRun(String build) {
        return builds.containsKey(build) && !point.jobs().lateUses().containsKey(build);
    }
}
