package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.EndingLevels;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Plan;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.RampRules;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.balance.Ailments;
import dev.switchyard.core.control.balance.ReplicaRoom;
import dev.switchyard.core.control.balance.Returns;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.leader.Status.Health;
import dev.switchyard.core.control.leader.Status.VersionState;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.ReplicaStatus;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts together what control has decided and what nodes and the ledger say.
 *
 * @param ledger null if it has not answered lately
 * @param clockOffsetMs the cluster's clock less the monotonic clock
 */
public record StatusReport(
        Charter charter,
        Timeline timeline,
        Config config,
        Roster roster,
        NodeReports census,
        Ailments ailments,
        Returns returns,
        @Nullable LedgerSummary ledger,
        long clockOffsetMs,
        @Nullable ClockTrouble clockTrouble,
        long nowMs) {
    /** By then its node has said why, if it can tell. */
    private static final int MANY_CRASHES = 6;

    /**
     * Makes the status.
     *
     * @param askedMs a node counts as caught up only if it has said so since then
     * @param waiting what holds the plan back
     */
    public Status status(long askedMs, @Nullable String waiting, @Nullable String degraded) {
        return status(askedMs, waiting, degraded, List.of());
    }

    /** With warnings that only the leader has. */
    Status status(long askedMs, @Nullable String waiting, @Nullable String degraded, List<String> more) {
        Map<GroupId, NodeReports.Lead> leaders = census.leaders(nowMs);
        ReplicaRoom room = new ReplicaRoom(roster, census, nowMs);
        List<Status.Group> groups = roster.placement().keySet().stream()
                .map(group -> group(group, leaders.get(group), room))
                .toList();
        boolean replicasCaughtUp = degraded == null
                && timeline.timeS() > 0
                && groups.stream().allMatch(group -> caughtUp(group, room, askedMs));
        List<Status.Node> nodes = nodes(groups);
        long certainSinceS = latestOfNodes(Heartbeat.Remembered::certainSinceS);
        HoldReport holds =
                ledger == null ? null : new HoldReport(new Recomputes(timeline, charter.settings()), ledger, stuck());
        return new Status(
                charter.clusterId(),
                Release.NUMBER,
                timeline.routing().clusterVersion(),
                UpgradeProgress.of(timeline.routing().clusterVersion(), roster, census, nowMs),
                Words.time(timeline.timeS()),
                timeline.routing().newestNumber(),
                config.revision(),
                replicasCaughtUp && nodes.stream().noneMatch(node -> returns.isReturning(node.name(), census, nowMs)),
                degraded == null && ledger == null ? "the ledger does not answer, so lag is missing" : degraded,
                clockTrouble != null && clockTrouble.stopped() ? clockTrouble.message() : null,
                Stream.concat(more.stream(), warnings(nodes, groups).stream()).toList(),
                charter.settings(),
                config.retention(),
                Words.time(Math.max(firstTickS(), latestOfNodes(Heartbeat.Remembered::sinceS))),
                certainSinceS == 0 ? null : Words.time(certainSinceS),
                identityWarnings().roomRunsOutAt(),
                archive().since(),
                archive().through(),
                config.versions().stream()
                        .filter(version -> version.stage() != JobVersion.Stage.LOADING)
                        .map(this::version)
                        .toList(),
                config.ramp() == null ? null : ramp(config.ramp(), waiting),
                holds == null ? List.of() : holds.guards(),
                holds == null ? List.of() : holds.waits(),
                stuck(),
                ledger == null ? List.of() : ledger.work(),
                ledger != null && ledger.memory().holding() ? ledgerFull(ledger.memory()) : null,
                ledger == null ? List.of() : lanes(ledger),
                nodes,
                groups,
                waiting(),
                config.tokens().values().stream()
                        .sorted(Comparator.comparing(Grant::name))
                        .toList());
    }

    private long firstTickS() {
        return timeline.runs().isEmpty() ? 0 : timeline.runs().get(0).firstS();
    }

    /** Any replica may come to lead, so the one that remembers least counts. */
    private long latestOfNodes(ToLongFunction<Heartbeat.Remembered> time) {
        return census.allUp(nowMs).stream()
                .map(node -> node.beat().remembered())
                .mapToLong(time)
                .reduce(0, Math::max);
    }

    private IdentityWarnings identityWarnings() {
        return new IdentityWarnings(config.retention(), beats(), timeline.timeS());
    }

    private ArchiveReport archive() {
        return new ArchiveReport(
                config.retention().archive(),
                timeline.routing().logs(charter.settings()),
                timeline.routing().clusterVersion() >= ClusterVersion.THIRD,
                census.lastBeats(),
                beats());
    }

    private List<Heartbeat> beats() {
        return census.allUp(nowMs).stream().map(NodeReports.Heard::beat).toList();
    }

    private List<String> warnings(List<Status.Node> nodes, List<Status.Group> groups) {
        List<String> warnings = new ArrayList<>();
        if (clockTrouble != null) {
            warnings.add(clockTrouble.message());
        }
        if (timeline.routing().neverOpened()) {
            warnings.add("The cluster is closed to events until `switchyard restore` opens it."
                    + " If the old one is lost and senders cannot wait, run: switchyard reopen");
        } else if (Past.holds(timeline, config.past())) {
            warnings.add(
                    "The cluster is closed to events until its restore from an archive has ended. If that has failed, run it again.");
        } else if (timeline.routing().closed()) {
            warnings.add(
                    "The cluster is closed to events for a planned move. If that is called off, run: switchyard reopen");
        }
        for (Status.Node node : nodes) {
            node.idleVersions().stream()
                    .filter(idle -> idle.cause() != null)
                    .forEach(idle ->
                            warnings.add(idle.version() + " does not run on " + node.name() + ": " + idle.cause()));
        }
        warnings.addAll(identityWarnings().all());
        warnings.addAll(EndingLevels.statusWarnings(config, timeline.routing()));
        if (ledger != null && ledger.levelsInDoubt() != null) {
            warnings.add("Invoices count as incomplete: " + ledger.levelsInDoubt() + ".");
        }
        archive().warning(timeline.timeS()).ifPresent(warnings::add);
        if (ledger != null) {
            ledger.openFlaws().forEach(flaw -> warnings.add("Invoices count as incomplete: " + flaw + "."));
            archive().beginsTooLate(ledger.sealing(), charter.settings()).ifPresent(warnings::add);
        }
        for (String zone : census.complete(roster, nowMs) ? census.silentZones(roster, nowMs) : Set.<String>of()) {
            warnings.add(
                    "No node of zone %s is up. Its replicas are rebuilt elsewhere only after %s of silence. If it will not be back, drain its nodes."
                            .formatted(zone, Durations.format(roster.replaceZoneAfterS())));
        }
        warnings.addAll(ailments.warnings());
        warnings.addAll(ReplicaWarnings.of(beats()));
        CertificateWarning.of(nodes, Instant.ofEpochMilli(nowMs + clockOffsetMs))
                .ifPresent(warnings::add);
        List<Status.Group> homeless =
                groups.stream().filter(Status.Group::waitsForRoom).toList();
        if (!homeless.isEmpty()) {
            warnings.add(noRoom(homeless));
        }
        warnings.addAll(census.invitations().warnings());
        return warnings;
    }

    private static String noRoom(List<Status.Group> groups) {
        Status.Group largest = Collections.max(groups, Comparator.comparingLong(Status.Group::bytes));
        return "No node has the disk or memory for a new replica of %s (%d MiB)%s. Add a node, free some disk, or shorten the log's retention."
                .formatted(
                        largest.group(),
                        largest.bytes() >> 20,
                        groups.size() == 1 ? "" : ", or of " + (groups.size() - 1) + " more");
    }

    private boolean caughtUp(Status.Group group, ReplicaRoom room, long askedMs) {
        return group.leader() != null
                && group.movingTo() == null
                && !room.willSpread(group.group(), group.leader())
                && group.replicas().stream()
                        .allMatch(replica -> replica.health() == Health.CURRENT
                                && census.silentMs(replica.node(), nowMs) <= nowMs - askedMs);
    }

    private Status.Version version(JobVersion version) {
        String name = version.name();
        List<String> levels = timeline.routing().levelsOf(name);
        List<String> added = timeline.routing().levelsAddedTo(name);
        String lender = version.borrowed() != null && version.borrowed().any()
                ? version.borrowed().from()
                : null;
        Ramp ramp = config.ramp();
        double moved = RampRules.percentSoFar(config);
        double percent = name.equals(config.base())
                ? BigDecimal.valueOf(100).subtract(BigDecimal.valueOf(moved)).doubleValue()
                : 0;
        if (ramp != null && ramp.unfinished() && name.equals(ramp.candidate())) {
            percent = moved;
        }
        if (version.stage() == JobVersion.Stage.RETIRED
                || timeline.routing().epochs().isEmpty()) {
            VersionState state =
                    version.stage() == JobVersion.Stage.RETIRED ? VersionState.RETIRED : VersionState.STANDBY;
            return new Status.Version(name, state, percent, 0, version.build(), null, levels, added, lender);
        }
        int buckets = timeline.routing().newest().buckets(Lane.owner(name)).size();
        if (buckets == 0 && RetirementCheck.objection(timeline, name, charter.settings(), ledger) != null) {
            Instant until = Words.time(RetirementCheck.endsAtS(timeline, name, charter.settings()));
            return new Status.Version(
                    name, VersionState.DRAINING, percent, 0, version.build(), until, levels, added, lender);
        }
        return new Status.Version(
                name,
                buckets > 0 ? VersionState.ACTIVE : VersionState.STANDBY,
                percent,
                buckets,
                version.build(),
                null,
                levels,
                added,
                lender);
    }

    private Status.Ramp ramp(Ramp ramp, @Nullable String waiting) {
        List<Status.Step> steps = new ArrayList<>();
        Plan plan = ramp.plan();
        boolean paused = ramp.livePlan() != null && ramp.livePlan().paused();
        if (plan != null) {
            List<Long> schedule = plan.scheduleS(timeline.timeS(), charter.settings());
            for (int i = 0; i < schedule.size(); i++) {
                boolean done = i < plan.doneAtS().size();
                boolean expected = ramp.livePlan() != null && !paused;
                steps.add(new Status.Step(
                        plan.steps().get(i), done, done || expected ? Words.time(schedule.get(i)) : null));
            }
        }
        if (ramp.next() != null) {
            steps.add(new Status.Step(ramp.next().percent(), false, ramp.next().at()));
        }
        return new Status.Ramp(
                ramp.from(),
                ramp.candidate(),
                ramp.phase(),
                paused,
                ramp.step().percent(),
                steps,
                ramp.livePlan() == null && ramp.next() == null ? null : waiting,
                ramp.reason());
    }

    /** Only the leader of a log computes, so another node's trouble holds nothing up. A late addition stops its build everywhere. */
    private List<Status.Stuck> stuck() {
        List<Status.Stuck> stuck = new ArrayList<>();
        for (NodeReports.Heard node : census.allUp(nowMs)) {
            boolean computes = node.beat().replicas().stream()
                    .anyMatch(replica -> replica.leading() && replica.group().isPartition());
            for (WorkerReport worker : node.beat().workers()) {
                Lane lane = worker.lane();
                worker.stuck().stream()
                        .filter(event -> event.spoilsCommits() ? !isOnItsWayToLedger(worker) : computes)
                        .forEach(event -> stuck.add(new Status.Stuck(
                                lane.version(),
                                lane.shadow(),
                                lane.role().shown(),
                                node.beat().member().name(),
                                event,
                                remedy(lane.version(), event))));
            }
        }
        return stuck;
    }

    /**
     * Whoever has seen a late addition here must find its invoices refused, so it shows once the ledger has the order,
     * which takes a tick. If that cannot happen now, it shows at once, beside the cause.
     */
    private boolean isOnItsWayToLedger(WorkerReport worker) {
        if (ledger == null
                || (clockTrouble != null && clockTrouble.stopped())
                || worker.stuck().stream().noneMatch(WorkerReport.Stuck::spoilsCommits)) {
            return false;
        }
        if (!config.lateUses().containsKey(worker.build())) {
            return beats().stream().anyMatch(beat -> beat.lateUses().containsKey(worker.build()));
        }
        return new Recomputes(timeline, charter.settings())
                        .ordersAfter(
                                ledger.epoch(),
                                LedgerOrder.Kind.DOUBT,
                                worker.lane().version())
                        .stream()
                        .anyMatch(order -> order.build().equals(worker.build()));
    }

    private String remedy(String version, WorkerReport.Stuck event) {
        if (event.nodeLacks() == WorkerReport.Stuck.Lack.PROCESS) {
            return "raise the node's limits on open files, processes or memory, or drain the node";
        }
        return event.nodeLacks() == WorkerReport.Stuck.Lack.SCRATCH
                ? "make room in that folder, or drain the node"
                : fix(version);
    }

    private static String ledgerFull(LedgerSummary.Memory memory) {
        return "Unsealed windows take %d MiB of the ledger's memory, over its limit of %d MiB, so all workers wait for the slowest log. Events are still accepted, and will be counted once that is freed."
                .formatted(memory.bytes() >> 20, memory.limitBytes() >> 20);
    }

    private String fix(String version) {
        Ramp ramp = config.ramp();
        boolean hasModel = ramp != null
                && ramp.candidate().equals(version)
                && config.builds().containsKey(ramp.from());
        return "switchyard patch " + version
                + (ramp != null && hasModel ? " --like " + ramp.from() : " --jar FIXED.jar");
    }

    private List<Status.LaneLag> lanes(LedgerSummary summary) {
        List<Status.LaneLag> lanes = new ArrayList<>();
        Set<String> live = config.builds().keySet();
        for (LedgerSummary.LaneProgress progress : summary.lanes()) {
            Lane lane = progress.lane();
            if (live.contains(lane.version()) && lane.hasWorker() && !(lane.shadow() && progress.drained())) {
                long[] cursorsS = progress.cursorsS();
                int slowest = IntStream.range(0, cursorsS.length)
                        .reduce((a, b) -> cursorsS[b] < cursorsS[a] ? b : a)
                        .orElseThrow();
                List<WorkerReport> workers = census.allUp(nowMs).stream()
                        .flatMap(node -> node.beat().workers().stream())
                        .filter(worker -> worker.lane().equals(lane))
                        .toList();
                lanes.add(new Status.LaneLag(
                        lane.version(),
                        lane.shadow(),
                        lane.role().shown(),
                        Math.max(0, timeline.timeS() - Math.max(firstTickS(), cursorsS[slowest])),
                        slowest,
                        workers.stream().mapToInt(WorkerReport::crashes).sum(),
                        workers.stream()
                                .mapToDouble(WorkerReport::busyShare)
                                .max()
                                .orElse(0)));
            }
        }
        // Two guards may have one base. Metrics need a single figure for a version in a role.
        return List.copyOf(lanes.stream()
                .collect(Collectors.toMap(
                        lane -> List.of(lane.version(), lane.role()),
                        lane -> lane,
                        (one, other) -> one.lagS() >= other.lagS() ? one : other,
                        LinkedHashMap::new))
                .values());
    }

    private List<Status.Node> nodes(List<Status.Group> groups) {
        Map<String, Integer> replicas = new HashMap<>();
        Map<String, Integer> leaders = new HashMap<>();
        for (Status.Group group : groups) {
            group.replicas().forEach(replica -> replicas.merge(replica.node(), 1, Integer::sum));
            leaders.merge(Objects.requireNonNullElse(group.leader(), ""), 1, Integer::sum);
        }
        List<Status.Node> nodes = new ArrayList<>();
        for (Member member : roster.members()) {
            String name = member.name();
            NodeReports.Heard heard = census.up(name, nowMs);
            nodes.add(new Status.Node(
                    name,
                    member.host(),
                    member.port(),
                    member.zone(),
                    heard == null ? null : heard.beat().release().number(),
                    heard != null,
                    roster.draining(name),
                    heard == null ? null : heard.clockOffsetMs() - clockOffsetMs,
                    replicas.getOrDefault(name, 0),
                    leaders.getOrDefault(name, 0),
                    heard == null ? null : heard.beat().strain().cpu(),
                    heard == null ? null : heard.beat().disk().freeBytes(),
                    census.diskLow(name, nowMs),
                    census.shortOfMemory(name, nowMs),
                    census.strain(name, nowMs).slowOfLate() || ailments.isSick(name),
                    timeline.routing().clusterVersion() >= ClusterVersion.THIRD
                            && returns.isReturning(name, census, nowMs),
                    heard == null ? List.of() : heard.beat().limitsReached(),
                    heard == null ? null : heard.beat().certificateExpires(),
                    heard == null ? List.of() : idleVersions(name)));
        }
        return nodes;
    }

    private List<Status.IdleVersion> idleVersions(String node) {
        List<Status.IdleVersion> idle = new ArrayList<>();
        for (String version : config.builds().keySet()) {
            WorkerReport worker = census.worker(Lane.owner(version), node, nowMs);
            boolean active = !timeline.routing().epochs().isEmpty()
                    && timeline.routing().newest().owners().containsKey(version);
            if (active && (worker == null || !worker.ready())) {
                idle.add(new Status.IdleVersion(version, worker == null ? null : whyIdle(worker)));
            }
        }
        return idle;
    }

    private @Nullable String whyIdle(WorkerReport worker) {
        if (worker.loadError() != null) {
            return worker.loadError();
        }
        if (!worker.stuck().isEmpty() && !isOnItsWayToLedger(worker)) {
            return worker.stuck().get(0).error();
        }
        return worker.crashes() >= MANY_CRASHES ? "its worker keeps dying; see the node's log" : null;
    }

    private Status.Group group(GroupId group, NodeReports.@Nullable Lead lead, ReplicaRoom room) {
        List<Status.ReplicaHealth> replicas = new ArrayList<>();
        for (String node : roster.nodesOf(group)) {
            ReplicaStatus status = census.replica(group, node, nowMs);
            boolean votedOut = roster.nodesOf(group).stream()
                    .map(peer -> census.replica(group, peer, nowMs))
                    .anyMatch(peer -> peer != null && node.equals(peer.votedOut()));
            if (status == null) {
                replicas.add(new Status.ReplicaHealth(
                        node, census.up(node, nowMs) == null ? Health.DOWN : Health.BEHIND, -1, false, votedOut));
            } else {
                Health lagging = status.waitingFor().isEmpty() ? Health.BEHIND : Health.WAITING;
                replicas.add(new Status.ReplicaHealth(
                        node,
                        status.current() && !votedOut ? Health.CURRENT : lagging,
                        status.appliedIndex(),
                        status.loading(),
                        votedOut));
            }
        }
        return new Status.Group(
                group,
                lead == null ? null : lead.node(),
                replicas,
                roster.moves().get(group),
                room.bytesOf(group),
                room.isAwaited(group));
    }

    private List<Status.Waiting> waiting() {
        List<Status.Waiting> waiting = new ArrayList<>();
        for (NodeReports.Heard heard : census.allUp(nowMs)) {
            String node = heard.beat().member().name();
            heard.beat().replicas().stream()
                    .filter(replica -> !replica.waitingFor().isEmpty())
                    .collect(Collectors.groupingBy(
                            ReplicaStatus::waitingFor,
                            LinkedHashMap::new,
                            Collectors.mapping(ReplicaStatus::group, Collectors.toList())))
                    .forEach((peers, groups) ->
                            waiting.add(new Status.Waiting(node, groups, peers, advice(node, peers))));
        }
        return waiting;
    }

    /** In an ordinary restart the peers are up, and answer in a moment. */
    private String advice(String node, List<String> awaited) {
        String peers = String.join(" and ", awaited);
        if (census.allUp(nowMs).stream()
                .map(heard -> heard.beat().member().name())
                .toList()
                .containsAll(awaited)) {
            return "This should end within seconds. If it does not, see the warnings, or check that %s can reach %s"
                    .formatted(node, peers);
        }
        return "Start or reconnect %2$s. Only if %2$s is gone for good, and %1$s's disk was never wiped or restored, run: switchyard declare-current %1$s (with an old disk, that can lose accepted events)"
                .formatted(node, peers);
    }
}
