package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.balance.Leaders.Handover;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of handing over leaders: from nodes that must not lead, from busy nodes to those that would be less busy, and
 * from nodes that lead many logs to those that lead few. Most requests wait for every log, so the busiest leader sets the pace.
 */
public final class LeaderBalancer {
    private static final int FORCED_FROM_A_NODE = 4;
    /** From this many nodes on, control and the ledger lead on different ones. */
    private static final int LARGE_CLUSTER = 6;

    /** A new leader's workers start from the last flush. */
    private static final int MOST_REPLAY_S = 5;
    /** Time for them to catch up before a window waits for them. */
    private static final int LEAST_UNTIL_CLOSE_S = 5;

    /** A handover between busy nodes can cost senders more than the election did, and a restart would undo it anyway. */
    private static final long FAILOVER_MS = 60_000;

    /** Below this, acks hardly wait for a core, and a handover would cost more than it gains. */
    static final double BUSY_CPU = 0.6;
    /** Above this, a new leader cannot work off the backlog that its handover leaves. */
    private static final double MOST_CPU = 0.85;
    /** Readings of like machines differ from their mean by up to this much. */
    static final double NOISE_CPU = 0.1;
    /** Only a node that is this far above the others keeps senders waiting for longer than they do. */
    private static final double EXCESS_CPU = 2 * NOISE_CPU;

    /** Bursts and flushes are shorter. A node that is nearly saturated waits no longer. */
    private static final long BRIEF_MS = 8000;
    /** A neighbour's noise mostly is. */
    private static final long LASTING_MS = 30_000;

    /** For so long, a JVM is busy without leading anything. */
    private static final long COLD_MS = 120_000;

    private final Roster roster;
    private final NodeReports census;
    private final LoadHistory history;
    private final Ailments ailments;
    private final boolean patching;
    private final long nowMs;
    private final Workload workload;
    private final Leaders leaders;
    private final boolean calm;
    private final boolean failingOver;
    /** One, unless nodes have so many logs that one alone would not show. */
    private final int step;

    private final Map<String, List<ReplicaInstruction>> errands = new TreeMap<>();
    private final Map<String, Integer> taken = new TreeMap<>();
    private final List<Handover> planned = new ArrayList<>();
    private final int fewest;

    /** The most logs that a node would lead if those that are up shared them evenly. */
    private final int fairShare;

    private final Set<String> returning;
    private final DoubleSummaryStatistics cpus;
    private final boolean roundDue;

    /** @param patching while a new build replays, only a log's present leader has the old one to keep its windows final */
    public LeaderBalancer(
            Settings settings,
            long logTimeS,
            Roster roster,
            NodeReports census,
            LoadHistory history,
            Ailments ailments,
            boolean patching,
            long nowMs) {
        this.roster = roster;
        this.census = census;
        this.history = history;
        this.ailments = ailments;
        this.patching = patching;
        this.nowMs = nowMs;
        Map<GroupId, NodeReports.Lead> leads = census.leaders(nowMs);
        workload = new Workload(roster, census, history, leads, nowMs);
        leaders = new Leaders(roster, census, leads, workload, nowMs);
        calm = !patching && isCalm(settings, logTimeS);
        failingOver = census.failingOver(roster, leads, FAILOVER_MS, nowMs);
        step = Math.max(1, (int) workload.logsPerNode() / 2);
        roundDue = calm && (workload.isIdle() || history.isRoundDue(nowMs));
        cpus = census.allUp(nowMs).stream()
                .mapToDouble(node -> node.beat().strain().urgentCpu())
                .summaryStatistics();
        fairShare =
                (int) Math.ceil(workload.logsPerNode() * roster.seats().size() / Math.max(1, cpus.getCount()) - 1e-6);
        returning = roster.seats().keySet().stream()
                .filter(node -> history.returns().isReturning(node, census, nowMs))
                .collect(Collectors.toSet());
        fewest = roster.seats().keySet().stream().mapToInt(leaders::count).min().orElse(0);
    }

    /** An instruction travels with the next tick, which should come soon after a flush and not soon before a close. */
    private static boolean isCalm(Settings settings, long logTimeS) {
        long sizeS = settings.smallestS();
        long untilCloseS = Math.floorMod(settings.graceS() - (logTimeS + 1), sizeS);
        return logTimeS % settings.flushS() <= MOST_REPLAY_S && untilCloseS >= Math.min(LEAST_UNTIL_CLOSE_S, sizeS - 1);
    }

    /** By the node that leads now. */
    public Map<String, List<ReplicaInstruction>> plan() {
        leaders.nodes().forEach(this::force);
        leaders.nodes().stream()
                .sorted(Comparator.comparingDouble(node -> -busyShare(node)))
                .forEach(this::relieve);
        if (failingOver && !patching && history.returns().isBusy()) {
            byMostLogs().filter(this::isPiled).forEach(node -> give(node, step, () -> unpiling(node)));
        }
        if (calm) {
            byMostLogs().forEach(node -> give(node, step, () -> givingBack(node)));
            byMostLogs()
                    .filter(node -> roundDue || strain(node).slow())
                    .forEach(node -> give(node, step, () -> evening(node)));
        }
        if (roundDue && !failingOver && leaders.nodes().stream().anyMatch(node -> census.shortOfMemory(node, nowMs))) {
            Set<String> crowded = FollowersOnly.nodes(roster.placement());
            crowded.stream().sorted().forEach(node -> give(node, 1, () -> freeingMemory(node, crowded)));
        }
        noteHandovers();
        return errands;
    }

    private void force(String node) {
        List<GroupId> groups = leaders.groupsOf(node);
        boolean mustLeave = mustLeave(node);
        boolean leaves = mustLeave || (ailments.isSick(node) && !patching);
        boolean crowded = roster.seats().size() >= LARGE_CLUSTER && groups.contains(GroupId.LEDGER);
        // Control goes last, since its next leader would have to find the same again.
        for (GroupId group : groups.stream()
                .sorted(Comparator.comparing(GroupId.CONTROL::equals))
                .toList()) {
            if ((leaves || (crowded && group.equals(GroupId.CONTROL)))
                    && given(node) < FORCED_FROM_A_NODE
                    && history.isHeard(node, nowMs)) {
                handOver(group, node, next -> mustLeave || !ailments.isSick(next.to()));
            }
        }
    }

    /** In place of a round: a successor for each group of a node that is stopping, chosen together. */
    public List<ReplicaInstruction> successors(String node) {
        leaders.groupsOf(node).forEach(group -> handOver(group, node, any -> true));
        noteHandovers();
        return errands.getOrDefault(node, List.of());
    }

    private void noteHandovers() {
        planned.forEach(handover -> history.handed(handover.from(), handover.to(), nowMs));
    }

    /** To the follower that leads least, unless it would be saturated. One that has just been given a log by an earlier round does not show it yet. */
    private void handOver(GroupId group, String from, Predicate<Handover> allowed) {
        leaders.handovers(group, from).stream()
                .filter(allowed)
                .min(Comparator.<Handover, Boolean>comparing(next -> ailments.isSick(next.to()))
                        .thenComparing(next -> !census.isWarm(next.to(), nowMs))
                        .thenComparing(this::wouldCrowd)
                        .thenComparing(next -> busyShareAfter(next) > MOST_CPU && !readTheSameCores(next.to(), from))
                        .thenComparingInt(next -> leaders.count(next.to()))
                        .thenComparing(next -> !history.isHeard(next.to(), nowMs))
                        .thenComparingInt(next -> leaders.kept(next.to()) + taken.getOrDefault(next.to(), 0))
                        .thenComparingDouble(this::busyShareAfter))
                .ifPresent(this::order);
    }

    private Stream<String> byMostLogs() {
        return leaders.nodes().stream().sorted(Comparator.comparingInt(node -> -leaders.count(node)));
    }

    /** Each group elects by itself, so the loss of a zone can leave one node with far more than the others. */
    private boolean isPiled(String node) {
        return leaders.count(node) > Math.max(2, fairShare + step - 1);
    }

    /** It waits neither for a round nor for a calm moment, and goes by counts: just after a loss, every reading is off. */
    private List<Handover> unpiling(String from) {
        return !isPiled(from)
                ? List.of()
                : leaders.chain(
                        from,
                        node -> leaders.count(node) < fairShare,
                        (node, work) -> canLead(node) && !strain(node).slow() && !history.rests(node, nowMs));
    }

    /** A node that has restarted led its share before, and its own reading is still that of its start. */
    private List<Handover> givingBack(String from) {
        int count = leaders.count(from);
        return count <= fewest + 1 || returning.isEmpty()
                ? List.of()
                : leaders.chain(
                        from,
                        node -> returning.contains(node) && leaders.count(node) + 1 < count,
                        (node, work) -> isReady(node) && (returning.contains(node) || !isSpared(node)));
    }

    private boolean mustLeave(String node) {
        return roster.draining(node) || census.diskLow(node, nowMs) || census.cannotStartWorkers(node, nowMs);
    }

    private void relieve(String node) {
        boolean relievable = !relief(node).isEmpty();
        long forMs = history.relievableForMs(node, relievable, nowMs);
        boolean lasts = forMs >= (busyShare(node) >= 1 - NOISE_CPU ? BRIEF_MS : LASTING_MS);
        boolean due = strain(node).slow() || (lasts && roundDue);
        if (calm && relievable && due && give(node, smallStep(), () -> relief(node))) {
            history.relieved(node, nowMs);
        }
    }

    /** Moving control or the ledger stalls every window for a moment, so they go last. */
    private List<Handover> relief(String from) {
        double busy = busyShare(from);
        boolean setsThePace = strain(from).slow() || busy >= Math.max(BUSY_CPU, meanCpuBeside(from) + EXCESS_CPU);
        if (!setsThePace || history.isNewToLeading(from, nowMs)) {
            return List.of();
        }
        double mostCpu = strain(from).slow() ? MOST_CPU : Math.min(mostCpuAfter(from), mostCpuWithExtraLog(from));
        Leaders.Room room = (node, work) -> isReady(node) && !isSpared(node) && workload.cpuWith(node, work) <= mostCpu;
        List<Handover> chain = leaders.chain(from, any -> true, room);
        if (!chain.isEmpty() || given(from) > 0) {
            return chain;
        }
        return leaders.groupsOf(from).stream()
                .filter(group -> !group.isPartition() && !(group.equals(GroupId.CONTROL) && isBusyWithLogs(from)))
                .flatMap(group -> leaders.handovers(group, from).stream())
                .filter(next -> room.test(next.to(), workload.leading(next.group())) && !wouldCrowd(next))
                .sorted(Comparator.comparingDouble(next -> strain(next.to()).cpu()))
                .limit(1)
                .toList();
    }

    /** Control costs next to nothing, so it leaves only a machine that is itself the trouble. */
    private boolean isBusyWithLogs(String node) {
        return census.logsLedBy(node, nowMs) > 0 && !strain(node).slow();
    }

    private boolean wouldCrowd(Handover next) {
        List<GroupId> groups = Stream.concat(Stream.of(next.group()), leaders.groupsOf(next.to()).stream())
                .toList();
        return roster.seats().size() >= LARGE_CLUSTER && groups.containsAll(List.of(GroupId.CONTROL, GroupId.LEDGER));
    }

    /** It stops short of making any node busier than the giver, so that {@link #relief} has no reason to undo it. */
    private List<Handover> evening(String from) {
        int count = leaders.count(from);
        Strain giver = strain(from);
        if (count <= fewest + 1 || (!giver.slow() && failingOver)) {
            return List.of();
        }
        // The loss of a node with several shares would swamp its followers.
        double easyCpu = count > 2 * workload.logsPerNode() ? BUSY_CPU + NOISE_CPU : BUSY_CPU - NOISE_CPU;
        double mostCpu = Math.max(easyCpu, mostCpuAfter(from));
        return leaders.chain(from, node -> leaders.count(node) + 1 < count, (node, work) -> {
            double after = workload.cpuWith(node, work);
            // Once senders wait, a saturated giver's reading no longer shows how much it has to do.
            boolean fits = (giver.slow() ? workload.cpuWith(node, 0) < MOST_CPU : after <= mostCpu)
                    || readTheSameCores(node, from)
                    || sharesAShortage(node, from);
            return isReadyFor(from, node) && (isSpared(node) ? cutsRestShort(node, from, after) : fits);
        });
    }

    /** Time would not mend a node that leads far more than its share, so its senders wait neither for it nor for other groups. */
    private boolean isReadyFor(String from, String node) {
        if (!strain(from).slow()) {
            return isReady(node);
        }
        return leadsFarMore(from, node) ? canLead(node) : isReady(node) && !history.isNewToLeading(from, nowMs);
    }

    private List<Handover> freeingMemory(String from, Set<String> crowded) {
        return leaders.chain(
                from,
                node -> leaders.count(node) == 0,
                (node, work) -> isReady(node)
                        && !isSpared(node)
                        && !crowded.contains(node)
                        && workload.cpuWith(node, work) <= BUSY_CPU - NOISE_CPU);
    }

    /** After a fault that slowed every node, all of them rest, for minutes. The one with the most logs cannot wait for that. */
    private boolean cutsRestShort(String node, String from, double cpuAfter) {
        if (strain(from).slow() && cpuAfter <= BUSY_CPU) {
            return true;
        }
        return isBehind(from)
                && sharesAShortage(node, from)
                && (cpuAfter <= MOST_CPU || leadsFarMore(from, node))
                && !history.couldNotKeepALog(node, nowMs);
    }

    /**
     * Where every core is saturated, no reading shows room, and the node with the most logs would stay behind for good.
     * Only a taker that has started far more recently than the giver would do worse.
     */
    private boolean sharesAShortage(String node, String from) {
        long upMs = census.upForMs(node, nowMs);
        return busyShare(from) >= MOST_CPU
                && (isBehind(from) || (leadsFarMore(from, node) && busyShare(node) <= busyShare(from)))
                && !strain(node).slow()
                && (upMs >= COLD_MS || upMs + LASTING_MS >= census.upForMs(from, nowMs));
    }

    private boolean isBehind(String node) {
        return strain(node).slow() || history.hasStarvedWorkers(node, nowMs);
    }

    private boolean leadsFarMore(String node, String other) {
        return leaders.count(node) > leaders.count(other) + 2;
    }

    /** For moves that make the counts less even, whose effect is harder to foretell. */
    private int smallStep() {
        return Math.max(1, step / 2);
    }

    /** Returns whether the node gave any. */
    private boolean give(String node, int most, Supplier<List<Handover>> next) {
        boolean may = strain(node).slow() ? history.isHeard(node, nowMs) : history.isSettled(node, nowMs);
        int before = given(node);
        while (may && given(node) < most && !taken.containsKey(node)) {
            List<Handover> chain = next.get();
            chain.forEach(this::order);
            may = !chain.isEmpty();
        }
        return given(node) > before;
    }

    private void order(Handover handover) {
        errands.computeIfAbsent(handover.from(), node -> new ArrayList<>())
                .add(new ReplicaInstruction(handover.group(), null, handover.to()));
        taken.merge(handover.to(), 1, Integer::sum);
        planned.add(handover);
        leaders.apply(handover);
    }

    /** Leading one group would slow a restarted node's catching up in the others. */
    private boolean isReady(String node) {
        return canLead(node) && census.allCurrent(roster, node, nowMs) && !census.isLoading(node, nowMs);
    }

    /** Its JVMs may have yet to compile a leader's code, so a round at most doubles what it leads. */
    private boolean canLead(String node) {
        return taken.getOrDefault(node, 0) < Math.max(1, Math.min(step, leaders.kept(node)))
                && given(node) == 0
                && !ailments.isSick(node)
                && history.isSettled(node, nowMs)
                && census.workersLoaded(node, nowMs)
                && !census.warmingUp(node, nowMs);
    }

    /** How busy a handover may leave its taker: clearly less than the giver is, and not the next to need relief. */
    private double mostCpuAfter(String giver) {
        double unremarkable = Math.max(BUSY_CPU, meanCpuBeside(giver) + 1.5 * NOISE_CPU);
        return Math.min(Math.min(strain(giver).urgentCpu() - NOISE_CPU, unremarkable), MOST_CPU);
    }

    /** Some node must lead an extra log. A spell of a neighbour's noise would only pass it from one like machine to the next. */
    private double mostCpuWithExtraLog(String giver) {
        boolean extra = leaders.count(giver) > Math.ceil(workload.logsPerNode());
        return extra ? history.lastingCpu(giver, nowMs) - EXCESS_CPU : MOST_CPU;
    }

    private double meanCpuBeside(String node) {
        return (cpus.getSum() - strain(node).urgentCpu()) / Math.max(1, cpus.getCount() - 1);
    }

    private boolean isSpared(String node) {
        return strain(node).slowOfLate() || history.rests(node, nowMs);
    }

    /** A node whose senders wait counts as saturated, whatever the cause: a bad link or disk shows in no CPU. */
    private double busyShare(String node) {
        return strain(node).slow() ? 1 : strain(node).urgentCpu();
    }

    private double busyShareAfter(Handover next) {
        return Math.max(busyShare(next.to()), workload.cpuWith(next.to(), workload.leading(next.group())));
    }

    private boolean readTheSameCores(String node, String other) {
        long hosts = roster.members(List.of(node, other)).stream()
                .map(Member::host)
                .distinct()
                .count();
        return hosts == 1 && Math.abs(strain(node).cpu() - strain(other).cpu()) <= NOISE_CPU;
    }

    private int given(String node) {
        return errands.getOrDefault(node, List.of()).size();
    }

    private Strain strain(String node) {
        return census.strain(node, nowMs);
    }
}
