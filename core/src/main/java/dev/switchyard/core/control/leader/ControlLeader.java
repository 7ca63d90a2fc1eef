package dev.switchyard.core.control.leader;

import dev.switchyard.core.Log;
import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.RampRules;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Refusal;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.balance.Ailments;
import dev.switchyard.core.control.balance.Complaints;
import dev.switchyard.core.control.balance.LeaderBalancer;
import dev.switchyard.core.control.balance.LoadHistory;
import dev.switchyard.core.control.balance.LogSplitter;
import dev.switchyard.core.control.balance.ReplicaBalancer;
import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.balance.Widener;
import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.clock.TimeWitness;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.Timekeepers;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What control does for one term as leader: it ticks, takes commands, drives the plan and places replicas.
 *
 * <p>One thread calls it, with a monotonic clock. Its host replays each committed entry on the state and then calls
 * {@link #applied}, calls {@link #poll} when asked to, and passes on what nodes and the ledger say.
 */
public final class ControlLeader {
    private static final long LOOK_EVERY_MS = 250;
    /** It balances once after each tick, and this often while there are none. */
    private static final long BALANCE_EVERY_MS = 1500;
    /** A handover that its node has not fetched by then is out of date. */
    private static final long ERRANDS_LAST_MS = 2500;

    private static final long LEDGER_FRESH_MS = 3000;
    private static final long TRAFFIC_FRESH_MS = 30_000;
    private static final long BETWEEN_WIDENINGS_S = 30;

    private final Charter charter;
    private final ControlState state;
    private final ClusterClock clock;
    private final Decider decider;
    private final NodeReports census;
    private final LoadHistory history = new LoadHistory();
    private final Ailments ailments = new Ailments();
    private final BuildWatch builds;
    private final PlanDriver driver;
    private final RepairDriver repairs;
    private final RememberFitter fitter;
    private final InboxKeeper inboxes;
    private final CommandDesk desk;
    private final Map<String, Member> joining = new TreeMap<>();
    /** The nodes that have called from elsewhere, so that their seats' addresses are free. Two may have swapped. */
    private final Set<String> leftTheirSeats = new HashSet<>();

    private final Map<String, List<ReplicaInstruction>> errands = new HashMap<>();
    private @Nullable LedgerSummary ledger;
    private long ledgerAtMs;
    private long @Nullable [] traffic;
    private long trafficAtMs;
    private @Nullable List<WaitingBackfills> waitingBackfills;
    private long nowMs;
    private long tickedS;
    private long lookAtMs;
    private long balanceAtMs;
    private long balancedS;
    private long errandsEndMs;

    /** @param forbidden the changes that are dropped for now */
    public ControlLeader(
            Charter charter, ControlState state, ClusterClock clock, Log log, Predicate<Change> forbidden, long nowMs) {
        this.charter = charter;
        this.state = state;
        this.clock = clock;
        this.nowMs = nowMs;
        decider = new Decider(state, log, forbidden, this::settled, nowMs);
        census = new NodeReports(nowMs);
        builds = new BuildWatch(state, census);
        driver = new PlanDriver(state, census);
        repairs = new RepairDriver(state, builds);
        fitter = new RememberFitter(state, census);
        inboxes = new InboxKeeper(state, census);
        desk = new CommandDesk(
                state, census, builds, request -> propose(prepare(request)), this::isRecomputing, this::isReplaying);
        lookAtMs = balanceAtMs = errandsEndMs = nowMs;
    }

    /** Does whatever is due, and returns the time by which it must be called again. */
    public long poll(long nowMs) {
        this.nowMs = nowMs;
        long nextTickMs = tick();
        if (nowMs >= lookAtMs) {
            lookAtMs = nowMs + LOOK_EVERY_MS;
            builds.verdicts(ledger, nowMs).forEach(this::propose);
            builds.fences(nowMs).forEach(this::propose);
            fitter.next(nowMs).ifPresent(this::propose);
            inboxes.look(nowMs).forEach(this::propose);
            inboxes.overdueFloors().ifPresent(decider::raise);
            if (!isReliving()) {
                Optional<Change> planned = driver.next(recentLedger(), recentTraffic(), nowMs);
                repairs.next(recentLedger(), nowMs).or(() -> planned).ifPresent(this::propose);
            }
            if (state.hasUnusedJars()) {
                propose(new Change.ForgetJars());
            }
            decider.look();
            desk.poll(nowMs);
        }
        if (nowMs >= balanceAtMs || state.timeS() > balancedS) {
            balancedS = state.timeS();
            balanceAtMs = nowMs + BALANCE_EVERY_MS;
            balance();
        }
        return Math.min(nextTickMs, lookAtMs);
    }

    /** A restore is taking the logs through the past, so nothing may be decided from how far they are. */
    private boolean isReliving() {
        return state.config.past() != null && Past.holds(state.timeline, state.config.past());
    }

    public void applied(ControlEntry entry, long nowMs) {
        this.nowMs = nowMs;
        decider.applied(entry);
    }

    private void settled(Change change) {
        if (change instanceof Change.Order order) {
            if (order.request().command() instanceof Command.ConfirmTime confirmed && order.objection() == null) {
                clock.confirm(confirmed.time(), nowMs);
            }
            desk.applied(order, nowMs);
        } else if (change instanceof Change.Fence) {
            desk.poll(nowMs);
        } else if (change instanceof Change.Moves) {
            orderMoves();
        }
    }

    /** Takes a heartbeat, and returns why the node may not join, or null if it may. */
    public @Nullable String hear(Heartbeat beat, long receivedMs) {
        Member member = beat.member();
        Roster.Seat seat = state.roster.seats().get(member.name());
        if (seat == null || !seat.member().equals(member)) {
            if (seat != null
                    && !seat.member().peerAddress().equals(member.peerAddress())
                    && census.silentMs(member.name(), receivedMs) < NodeReports.DOWN_AFTER_MS) {
                return "a node named " + member.name() + " runs at "
                        + seat.member().peerAddress() + "; pick another name";
            }
            if (seat != null) {
                leftTheirSeats.add(member.name());
            }
            for (Member other : state.roster.members()) {
                if (other.peerAddress().equals(member.peerAddress())
                        && !leftTheirSeats.contains(other.name())
                        && !other.name().equals(member.name())) {
                    return member.peerAddress() + " belongs to " + other.name()
                            + "; start under that name, or remove it first";
                }
            }
            joining.put(member.name(), member);
            return null;
        }
        if (!seat.started()) {
            joining.put(member.name(), member);
        }
        leftTheirSeats.remove(member.name());
        census.hear(beat, receivedMs);
        // At once, so that it is on its way to the log before status can show it.
        builds.lateUses(beat).forEach(this::propose);
        builds.foundingLevels(beat).forEach(this::propose);
        return null;
    }

    public void hearOfInboxes(String node, InboxNews news) {
        inboxes.hear(node, news);
    }

    public void hear(Complaints complaints, long receivedMs) {
        ailments.hear(complaints, receivedMs);
    }

    /** Whether a node should turn load balancers away. That is never so of more than a third of them. */
    public boolean stalls(String node) {
        return ailments.stalls(node);
    }

    /** What a node should now do for the groups that it leads. Each is handed out once. */
    public List<ReplicaInstruction> takeErrands(String node) {
        return Objects.requireNonNullElse(errands.remove(node), List.of());
    }

    /** To whom a node that is stopping should hand each of its groups. */
    public List<ReplicaInstruction> successors(String node, long nowMs) {
        this.nowMs = nowMs;
        return census.complete(state.roster, nowMs) ? leaderBalancer().successors(node) : List.of();
    }

    /** For every node's {@link TimeWitness}. */
    public ClockNews clockNews(long nowMs) {
        return clock.news(nowMs);
    }

    /** A partition takes no events while it has a replica on one of these, since a follower remembers them too. */
    public List<String> fullNodes(long nowMs) {
        return census.full(nowMs);
    }

    /** Only then do logs outlast their retention for a flaw, which must never stop ingest. */
    public boolean disksAreAmple(long nowMs) {
        return census.allUp(nowMs).stream().allMatch(node -> node.beat().disk().leavesAmpleRoom());
    }

    public boolean watchesLedger() {
        return state.config.livePlan() != null || repairs.needsLedger();
    }

    /** Whether what the ledger has sealed bears on a command. */
    public static boolean dependsOnLedger(Command command) {
        return command instanceof Command.Retire
                || command instanceof Command.Waive
                || command instanceof Command.Patch
                || (command instanceof Command.Rollback rollback && rollback.recompute());
    }

    /** Needed every second while it {@link #watchesLedger}, and just before {@link #status} and a command that depends on it. */
    public void observe(LedgerSummary summary, long nowMs) {
        ledger = summary;
        ledgerAtMs = nowMs;
    }

    /** Needed every few seconds while there is a plan, and just before {@code ramp set} and {@link #preview}. */
    public void observeTraffic(long[] byBucket, long nowMs) {
        traffic = byBucket;
        trafficAtMs = nowMs;
    }

    /** Asking takes seconds while a backfill is stuck, so a resend that has its answer must not. */
    public boolean dependsOnBackfills(Request request) {
        return request.command() instanceof Command.Retire && state.answer(request.id()) == null;
    }

    /** Needed just before a request that depends on it: what each log says, if it answers. No answers at all mean that none could be asked. */
    public void observeBackfills(List<Optional<List<WaitingBackfills>>> byLog) {
        waitingBackfills = byLog.isEmpty() || byLog.contains(Optional.empty())
                ? null
                : byLog.stream().flatMap(Optional::stream).flatMap(List::stream).toList();
    }

    /** See {@link Widener#choose}. */
    public void spreadLargeTenants(long[] byBucket, long leastEvents) {
        if (maySpreadLargeTenants()) {
            Partitioner partitioner = state.timeline.routing().newest().partitioner(state.settings);
            // A log that is outgrowing every node is too full at any rate.
            Map<Integer, Integer> wider =
                    Widener.choose(partitioner, state.settings, byBucket, history.hasOutsizedLog() ? 0 : leastEvents);
            if (!wider.isEmpty()) {
                propose(new Change.Widen(wider));
            }
        }
    }

    public boolean maySpreadLargeTenants() {
        Routing routing = state.timeline.routing();
        return routing.logs(state.settings) >= Widener.LEAST_LOGS
                && !routing.closed()
                && !isReliving()
                && state.timeS() > routing.widths().sinceS() + BETWEEN_WIDENINGS_S;
    }

    /** The reply comes at most once, and not at all if this leader is deposed first. */
    public void execute(Request request, Consumer<Outcome> reply, long nowMs) {
        this.nowMs = nowMs;
        if (state.timeS() == 0 && request.command() instanceof Command.ConfirmTime confirmed) {
            // No command can be logged before the first tick, which may be waiting for this one.
            String objection = clock.objection(confirmed.time(), nowMs);
            if (objection != null) {
                reply.accept(Outcome.refused(objection));
                return;
            }
            clock.confirm(confirmed.time(), nowMs);
        }
        desk.take(request, reply);
    }

    public Outcome preview(Command.RampStart plan, long nowMs) {
        this.nowMs = nowMs;
        try {
            long[] recent = Objects.requireNonNullElse(recentTraffic(), new long[Partitioner.BUCKETS]);
            return Outcome.done("nothing has moved", Previewer.preview(state, plan, recent));
        } catch (Refusal refusal) {
            return Outcome.refused(refusal.reason());
        }
    }

    /** Whether every node that may be up has spoken since then, so that a status would be up to date. */
    public boolean heardAllSince(long askedMs, long nowMs) {
        return census.complete(state.roster, nowMs)
                && census.allUp(nowMs).stream().allMatch(node -> node.atMs() >= askedMs);
    }

    public Status status(long askedMs, long nowMs) {
        this.nowMs = nowMs;
        long offsetMs = clock.shownOffsetMs();
        return new StatusReport(
                        charter,
                        state.timeline,
                        state.config,
                        state.roster,
                        census,
                        ailments,
                        history.returns(),
                        recentLedger(),
                        offsetMs,
                        clock.trouble(),
                        nowMs)
                .status(askedMs, driver.waiting(), null, inboxes.warnings());
    }

    private long tick() {
        if (!decider.catchUp() && state.timeS() == 0) {
            // The first tick may be any time at all, so the log must hold no earlier one.
            return Long.MAX_VALUE;
        }
        clock.vote(
                Timekeepers.read(state.roster, census, state.timeS(), nowMs), Math.max(tickedS, state.timeS()), nowMs);
        ClockTrouble trouble = clock.trouble();
        if (clock.offsetMs().isEmpty() || (trouble != null && trouble.stopped())) {
            return Long.MAX_VALUE;
        }
        long timeMs = nowMs + clock.offsetMs().getAsLong();
        long timeS = Math.floorDiv(timeMs, 1000);
        if (timeS > Math.max(tickedS, state.timeS())) {
            tickedS = timeS;
            decider.tick(timeS, inboxes.floors());
        }
        return nowMs + 1000 - Math.floorMod(timeMs, 1000);
    }

    private void balance() {
        if (!joining.isEmpty()) {
            propose(new Change.Joined(
                    List.copyOf(joining.values()), UpgradeProgress.sharedVersion(state.roster, census, nowMs)));
            joining.clear();
        }
        if (!census.complete(state.roster, nowMs)) {
            return;
        }
        history.look(state.roster, census, nowMs);
        ailments.look(state.roster, census, history, nowMs);
        place().ifPresent(this::propose);
        handOver();
        orderMoves();
    }

    private LeaderBalancer leaderBalancer() {
        return new LeaderBalancer(
                charter.settings(), state.timeS(), state.roster, census, history, ailments, desk.awaitsPatch(), nowMs);
    }

    private void handOver() {
        Map<String, List<ReplicaInstruction>> planned = leaderBalancer().plan();
        if (nowMs >= errandsEndMs) {
            errands.clear();
        }
        if (!planned.isEmpty()) {
            errands.putAll(planned);
            errandsEndMs = nowMs + ERRANDS_LAST_MS;
        }
    }

    /** A new log is founded from its parent's replicas, so no log moves during a split. The other groups do. */
    private Optional<? extends Change> place() {
        LogSplitter splitter = new LogSplitter(charter, state, census, nowMs);
        Births births = state.roster.births();
        Optional<Change> born = births == null ? Optional.empty() : splitter.born(births);
        if (born.isPresent()) {
            return born;
        }
        Optional<Change.Moves> moves = new ReplicaBalancer(state.roster, census, history, nowMs).plan();
        return births == null
                        && moves.isEmpty()
                        && state.roster.moves().isEmpty()
                        && state.timeS() > 0
                        && !Past.holds(state.timeline, state.config.past())
                ? splitter.split()
                : moves;
    }

    private void orderMoves() {
        errands.values().forEach(unsent -> unsent.removeIf(errand -> errand.moveTo() != null));
        new TreeMap<>(census.leaders(nowMs)).forEach((group, lead) -> {
            // A move that was given up halfway leaves a fourth replica.
            if (state.roster.moves().containsKey(group) || lead.status().nodes().size() > Placement.REPLICAS) {
                errands.computeIfAbsent(lead.node(), node -> new ArrayList<>())
                        .add(new ReplicaInstruction(group, state.roster.goalOf(group), null));
            }
        });
    }

    /** Adds to a command what the state machine cannot know. */
    private Change.Order prepare(Request request) {
        BucketSet buckets = null;
        String objection = null;
        if (request.command() instanceof Command.RampSet set) {
            long[] recent = recentTraffic();
            if (recent == null && set.by() == Command.By.TRAFFIC && set.percent() > 0 && set.percent() < 100) {
                objection = "the ledger does not answer, so the traffic is unknown; try again, or use --by buckets";
            }
            buckets = BucketPicker.pick(
                    RampRules.inContext(state.config, set),
                    state.timeline.routing().newest().buckets(Lane.owner(set.version())),
                    RampRules.percentSoFar(state.config),
                    Objects.requireNonNullElse(recent, new long[Partitioner.BUCKETS]));
        } else if (request.command() instanceof Command.Retire retire) {
            objection = RetirementCheck.objection(state.timeline, retire.version(), state.settings, recentLedger());
            objection = objection != null
                    ? objection
                    : RetirementCheck.duty(
                            state.timeline, retire.version(), state.config.builds(), state.settings, recentLedger());
            objection = objection != null
                    ? objection
                    : RetirementCheck.backfills(
                            state.timeline.routing(), retire.version(), state.settings, waitingBackfills);
        } else if (request.command() instanceof Command.RemoveNode remove && census.up(remove.node(), nowMs) != null) {
            objection = remove.node() + " is running and would join again; stop it first";
        } else if (request.command() instanceof Command.FinalizeUpgrade upgrade) {
            objection = UpgradeProgress.towards(upgrade.clusterVersion(), state.roster, census, nowMs)
                    .objection();
        } else if (request.command() instanceof Command.ConfirmTime confirmed) {
            objection = clock.objection(confirmed.time(), nowMs);
        } else if (request.command() instanceof Command.SetRetention retention) {
            objection = fitter.objection(retention);
        }
        LedgerSummary seen = dependsOnLedger(request.command()) ? recentLedger() : null;
        String rebuilt = rebuiltBy(request.command());
        Map<String, Long> sealedS = seen == null ? null : seen.sealing().sealedS();
        String held = request.command() instanceof Command.Waive waive ? waive.version() : rebuilt;
        if (seen != null && held != null) {
            sealedS = seen.sealing().sealedOf(held);
        }
        boolean recomputing = seen != null && held != null && isRecomputing(held);
        List<String> allHeld = new Recomputes(state.timeline, state.settings)
                .lastOrders().keySet().stream().filter(this::isRecomputing).toList();
        return new Change.Order(
                request, state.config.revision(), buckets, objection, sealedS, recomputing, allHeld, stuckGuards());
    }

    private @Nullable String rebuiltBy(Command command) {
        if (command instanceof Command.Patch patch) {
            return patch.version();
        }
        Ramp ramp = state.config.ramp();
        return command instanceof Command.Rollback rollback && rollback.recompute() && ramp != null
                ? ramp.candidate()
                : null;
    }

    /** Also if the ledger has not said lately. */
    private boolean isRecomputing(String version) {
        LedgerSummary seen = recentLedger();
        return seen == null
                || new Recomputes(state.timeline, state.settings).isUnderWay(version, seen.epoch(), seen.sealing());
    }

    /** Whether the version's own build is computing its windows again, and nothing shows that it cannot. */
    private boolean isReplaying(String version) {
        Recomputes known = new Recomputes(state.timeline, state.settings);
        return known.runsOwnCode(version)
                && (recentLedger() == null ? known.hold(version) != null : isRecomputing(version))
                && stuck(version).allMatch(WorkerReport.Stuck::inBackfill);
    }

    private Stream<WorkerReport.Stuck> stuck(String version) {
        return census.allUp(nowMs).stream()
                .flatMap(node -> node.beat().workers().stream())
                .filter(worker -> worker.lane().version().equals(version))
                .flatMap(worker -> worker.stuck().stream());
    }

    /** The guards whose base fails on a backfill that it must check. */
    private List<GuardTerms> stuckGuards() {
        Recomputes known = new Recomputes(state.timeline, state.settings);
        return state.config.builds().keySet().stream()
                .flatMap(base -> stuck(base)
                        .filter(WorkerReport.Stuck::inBackfill)
                        .flatMap(event ->
                                known.guardsOf(event.tenant(), event.time().getEpochSecond()))
                        .filter(terms -> terms.base().equals(base)))
                .distinct()
                .toList();
    }

    /** Whatever calls for one of these changes is still so at the next look, so a lost one needs no retry. */
    public void propose(Change change) {
        decider.propose(change);
    }

    private @Nullable LedgerSummary recentLedger() {
        return nowMs - ledgerAtMs < LEDGER_FRESH_MS ? ledger : null;
    }

    private long @Nullable [] recentTraffic() {
        return nowMs - trafficAtMs < TRAFFIC_FRESH_MS ? traffic : null;
    }
}
