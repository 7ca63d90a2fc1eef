package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Plan;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.LedgerSummary.LaneProgress;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one plan's candidate is bad. It blames the candidate only for what the base, on the same machine and
 * the same partition, does not suffer too.
 */
final class Guard {
    static final long MAX_LAG_S = 10;
    /** How long a partition's workers get to replay after its leader changes. */
    private static final long SETTLE_MS = 10_000;

    private static final long BEHIND_FOR_MS = 5000;
    private static final long UNREADY_FOR_MS = 40_000;
    private static final long STUCK_FOR_MS = 1500;
    private static final long SATURATED_FOR_MS = 15_000;
    /** One death may be the machine's doing, and the replay that follows shows whether it was. */
    private static final int MAX_CRASHES = 1;

    private final ControlState state;
    private final NodeReports census;
    private final Map<String, Integer> crashesAtFirst = new HashMap<>();
    private Map<String, Sign> signs = new HashMap<>();
    private Map<String, Sign> nextSigns = new HashMap<>();

    /** Something that has been so at every look since a time, and how large it was then. */
    private record Sign(long sinceMs, long size) {}

    /** @param holdsWindows whether the candidate is too slow, and has windows that would wait for it */
    record Verdict(String reason, boolean holdsWindows) {}

    Guard(ControlState state, NodeReports census) {
        this.state = state;
        this.census = census;
    }

    /** Why the candidate must go, if it must. */
    Optional<Verdict> verdict(Ramp ramp, Plan plan, @Nullable LedgerSummary ledger, long nowMs) {
        signs = nextSigns;
        nextSigns = new HashMap<>();
        List<String> reasons = new ArrayList<>();
        List<Verdict> slowness = new ArrayList<>();
        boolean waived = ramp.guard() != 0 && state.timeline.routing().newest().guard() == null;
        if (ledger != null && !waived) {
            difference(ramp, plan, ledger).ifPresent(reasons::add);
        }
        Map<GroupId, NodeReports.Lead> leaders = census.leaders(nowMs);
        for (Lane lane : List.of(Lane.shadowOf(ramp.candidate()), Lane.owner(ramp.candidate()))) {
            boolean owns = !lane.shadow() || ramp.step().percent() > 0;
            Consumer<String> tooSlow = reason -> slowness.add(new Verdict(reason, owns));
            for (NodeReports.Heard node : census.allUp(nowMs)) {
                String name = node.beat().member().name();
                failure(ramp, lane, name, nowMs)
                        .ifPresentOrElse(
                                reasons::add,
                                () -> saturation(ramp, lane, name, nowMs).ifPresent(tooSlow));
            }
            for (int partition = 0; ledger != null && partition < ledger.logs(); partition++) {
                NodeReports.Lead lead = leaders.get(GroupId.partition(partition));
                if (lead != null) {
                    lag(ramp, lane, partition, lead, ledger, nowMs).ifPresent(tooSlow);
                }
            }
        }
        return Stream.concat(reasons.stream().map(reason -> new Verdict(reason, false)), slowness.stream())
                .findFirst();
    }

    /** What is wrong with a worker just now, and will be a verdict if it lasts; null if nothing is. */
    @Nullable
    String suspicion() {
        return shows("stuck ") ? "is failing" : shows("saturated ") ? "has no time to spare" : null;
    }

    private boolean shows(String kind) {
        return nextSigns.keySet().stream().anyMatch(sign -> sign.startsWith(kind));
    }

    static Optional<LaneProgress> progress(LedgerSummary ledger, Lane lane) {
        return ledger.lanes().stream()
                .filter(progress -> progress.lane().equals(lane))
                .findAny();
    }

    private static Optional<String> difference(Ramp ramp, Plan plan, LedgerSummary ledger) {
        // Only a plan from before guards had terms has a tolerance that the ledger does not know.
        double tolerance = ramp.guard() == 0 ? plan.command().tolerancePercent() / 100 : 0;
        return ledger.comparisons().stream()
                .filter(compared ->
                        !plan.command().allowDiff() && compared.window().startS() >= plan.startS())
                .filter(compared -> compared.complete() && compared.forbidden() > 0)
                .filter(compared -> tolerance == 0 || compared.largestShare() > tolerance)
                .findFirst()
                .map(compared -> describe(compared, ramp.candidate(), ramp.from()));
    }

    /** The candidate's sum comes first. */
    private static String amounts(Comparison.Difference row, boolean inShadow) {
        BigDecimal candidates = inShadow ? row.otherSum() : row.ownerSum();
        BigDecimal bases = inShadow ? row.ownerSum() : row.otherSum();
        return candidates.compareTo(bases) == 0
                ? ""
                : ": " + candidates.toPlainString() + " against " + bases.toPlainString();
    }

    static String describe(Comparison compared, String candidate, String base) {
        return "%s's totals differ from %s's in %d of %d rows of %s, by %s%s; see: switchyard diff"
                .formatted(
                        candidate,
                        base,
                        compared.forbidden(),
                        compared.rows(),
                        compared.window(),
                        // It can be a share of the larger side, and then a thousandfold difference is 99.9%.
                        compared.largestShare() < 0.5
                                ? "up to " + Words.percent(100 * compared.largestShare())
                                : "half or more",
                        compared.largest().stream()
                                .findFirst()
                                .map(row -> " (tenant " + row.tenant() + ", meter " + row.meter()
                                        + amounts(row, compared.version().equals(candidate)) + ")")
                                .orElse(""));
    }

    private @Nullable WorkerReport reportOfPresentBuild(Lane lane, String node, long nowMs) {
        WorkerReport report = census.worker(lane, node, nowMs);
        Build build = state.config.builds().get(lane.version());
        return report != null && build != null && report.build().equals(build.id()) ? report : null;
    }

    private Optional<String> failure(Ramp ramp, Lane lane, String node, long nowMs) {
        WorkerReport report = reportOfPresentBuild(lane, node, nowMs);
        if (report == null) {
            return Optional.empty();
        }
        WorkerReport base = census.worker(Lane.owner(ramp.from()), node, nowMs);
        int crashes = newCrashes(node, report) - (base == null ? 0 : newCrashes(node, base));
        List<WorkerReport.Stuck> stuck =
                report.stuck().stream().filter(each -> !each.isOfTheMachine()).toList();
        if (!stuck.isEmpty() && lasted("stuck " + lane + node, 0, nowMs) >= STUCK_FOR_MS) {
            return Optional.of(lane + " " + stuck.get(0).inOneLine());
        }
        if (crashes > MAX_CRASHES) {
            return Optional.of("%s's worker died or hung %d times on %s".formatted(lane, crashes, node));
        }
        return Optional.empty();
    }

    private Optional<String> saturation(Ramp ramp, Lane lane, String node, long nowMs) {
        WorkerReport report = reportOfPresentBuild(lane, node, nowMs);
        WorkerReport base = census.worker(Lane.owner(ramp.from()), node, nowMs);
        boolean saturated =
                lane.shadow() && report != null && base != null && report.busyShare() > 0.9 && base.busyShare() < 0.1;
        if (saturated && lasted("saturated " + node, 0, nowMs) >= SATURATED_FOR_MS) {
            return Optional.of(
                    "%s is too slow: its worker on %s has no time to spare, while %s's is %s busy with the same events"
                            .formatted(
                                    lane,
                                    node,
                                    ramp.from(),
                                    Words.percent(
                                            100 * Objects.requireNonNull(base).busyShare())));
        }
        return Optional.empty();
    }

    private int newCrashes(String node, WorkerReport report) {
        // A node that restarts counts from 0 again.
        return report.crashes()
                - crashesAtFirst.merge(node + report.lane() + report.build(), report.crashes(), Math::min);
    }

    private Optional<String> lag(
            Ramp ramp, Lane lane, int partition, NodeReports.Lead lead, LedgerSummary ledger, long nowMs) {
        String place =
                lane + " " + partition + " " + lead.node() + " " + lead.status().term();
        boolean settled = lasted("led " + place, 0, nowMs) >= SETTLE_MS;
        long cursorS = cursorS(ledger, lane, partition);
        List<Lane> ofBase = List.of(Lane.owner(ramp.from()), new Lane(ramp.from(), Lane.Role.GUARD, ramp.guard()));
        long baseS = ofBase.stream()
                .mapToLong(other -> cursorS(ledger, other, partition))
                .min()
                .orElseThrow();
        WorkerReport worker = census.worker(lane, lead.node(), nowMs);
        boolean ready = worker != null && worker.ready();
        // The ledger moves an idle version's cursors by itself, so only a base at work shows that the partition is
        // well.
        boolean baseAtWork = ofBase.stream()
                .anyMatch(other -> progress(ledger, other)
                        .map(progress -> progress.busyUntilS() >= baseS)
                        .orElse(false));
        boolean toBlame = baseAtWork || worker == null || !ready || worker.busyShare() > 0.5;
        long lagS = baseS - cursorS;
        boolean machineFails = worker != null && worker.stuck().stream().anyMatch(WorkerReport.Stuck::isOfTheMachine);
        if (!settled || !toBlame || machineFails || lagS <= MAX_LAG_S) {
            return Optional.empty();
        }
        return lasted("behind " + place + ready, lagS, nowMs) < (ready ? BEHIND_FOR_MS : UNREADY_FOR_MS)
                ? Optional.empty()
                : Optional.of("%s is too slow: it is %ds behind %s in log %d on %s, and is not catching up"
                        .formatted(lane, lagS, ramp.from(), partition, lead.node()));
    }

    private static long cursorS(LedgerSummary ledger, Lane lane, int partition) {
        return progress(ledger, lane)
                .map(progress -> progress.cursorsS()[partition])
                .orElse(ledger.timeS());
    }

    /** For how long a sign has been seen without a break, and without shrinking. */
    private long lasted(String name, long size, long nowMs) {
        Sign before = signs.get(name);
        Sign sign = before == null || size < before.size() ? new Sign(nowMs, size) : before;
        nextSigns.put(name, sign);
        return nowMs - sign.sinceMs();
    }
}
