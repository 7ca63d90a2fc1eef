package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.clock.TimeWitness;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.ledger.reply.Breach;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Control's leader and log, with nodes, workers and a ledger that a test can bend. Time moves only in {@link #run}. */
final class Rig {
    /** On a full hour. */
    static final long START_S = 1_800_000_000;

    static final long RESERVE_BYTES = 2L << 30;

    final Charter charter;
    final Map<String, Member> nodes = new TreeMap<>();
    final Set<String> lowDisks = new HashSet<>();
    final Map<String, Heartbeat.Memory> memories = new HashMap<>();
    final Map<String, Heartbeat.Strain> strains = new HashMap<>();
    final Map<String, Heartbeat.Remembered> remembered = new HashMap<>();
    final Map<String, Long> diskBytes = new HashMap<>();
    final Map<GroupId, Long> replicaBytes = new HashMap<>();
    final List<ReplicaInstruction> handovers = new ArrayList<>();
    final Set<String> unsynchronized = new HashSet<>();
    /** Their heartbeats arrive, but no call reaches them. */
    final Set<String> deaf = new HashSet<>();

    final Map<String, Long> processes = new HashMap<>();
    final Set<String> warmingUp = new HashSet<>();
    final Map<String, Map<String, String>> lateUses = new HashMap<>();
    final Map<String, List<String>> failures = new HashMap<>();
    final Set<String> behindInLedger = new HashSet<>();
    /** By node, a group that invited it and gave the move up. */
    final Map<String, GroupId> strays = new HashMap<>();

    final Map<String, Release> releases = new HashMap<>();
    final Set<String> down = new HashSet<>();
    final Map<String, Long> skewMs = new HashMap<>();
    /** A machine that restarts loses its own. */
    final Map<String, TimeWitness> witnesses = new HashMap<>();

    final Map<String, Instant> certificates = new HashMap<>();
    final Map<GroupId, List<String>> replicas = new TreeMap<>();
    final Map<GroupId, String> leaders = new TreeMap<>();
    final Map<Lane, Long> frozenAtS = new HashMap<>();
    final Deque<Bytes> uncommitted = new ArrayDeque<>();
    final List<Comparison> comparisons = new ArrayList<>();
    final List<Order> toMend = new ArrayList<>();
    final long[] traffic = new long[Partitioner.BUCKETS];
    BiFunction<String, WorkerReport, WorkerReport> worker = (node, healthy) -> healthy;
    /** For the nodes that are not in {@link #strains}. */
    Function<String, Heartbeat.Strain> gauge = node -> Heartbeat.Strain.IDLE;

    Optional<List<WaitingBackfills>> waitingBackfills = Optional.of(List.of());
    boolean copying = true;
    boolean committing = true;
    boolean ledgerUp = true;
    boolean replacementsEnd = true;
    int rows = 10;
    double differingShare;
    boolean breaksBounds;
    ControlState state;
    ClusterClock clock;
    String votedOut = "";
    ControlLeader leader;
    long nowMs;
    private long comparedS;
    private int requests;

    Rig() {
        this(members(3, 0), 6);
    }

    Rig(List<Member> founders, int logs) {
        this(founders, logs, logs);
    }

    Rig(List<Member> founders, int logs, int partitions) {
        this(founders, logs, partitions, rig -> {});
    }

    Rig(List<Member> founders, int logs, int partitions, Consumer<Rig> beforeStart) {
        this(Charter.FORMAT, founders, logs, partitions, beforeStart);
    }

    Rig(int charterFormat, List<Member> founders, int logs, int partitions, Consumer<Rig> beforeStart) {
        this(
                charterFormat,
                founders,
                Settings.of(List.of(10L, 60L), 30, 30, 2, logs).withPartitions(partitions),
                beforeStart);
    }

    Rig(int charterFormat, List<Member> founders, Settings settings, Consumer<Rig> beforeStart) {
        charter = new Charter(
                charterFormat,
                "c",
                "s",
                1,
                2,
                Tokens.hash("first"),
                settings,
                Retention.defaults(settings),
                false,
                founders);
        state = ControlState.founding(charter);
        clock = new ClusterClock(settings);
        founders.forEach(member -> nodes.put(member.name(), member));
        replicas.putAll(state.roster().placement());
        replicas.forEach((group, holders) -> leaders.put(group, holders.get(0)));
        beforeStart.accept(this);
        leader = elect();
        run(2);
    }

    static List<Member> members(int count, int zones) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Member("n" + i, "host" + i, 7400, zones == 0 ? null : "z" + i % zones))
                .toList();
    }

    /** A new leader, which knows only the snapshot and the last tick. */
    void failOver() {
        state = ControlState.restore(charter.settings(), state.snapshot());
        clock = new ClusterClock(charter.settings());
        clock.sawTick(state.timeS(), nowMs);
        leader = elect();
    }

    void run(long seconds) {
        for (long endMs = nowMs + seconds * 1000; nowMs < endMs; ) {
            nowMs += 250;
            if (nowMs % 500 == 0) {
                heartbeats();
                reportLedger();
            }
            leader.poll(nowMs);
            commit();
        }
    }

    void runUntil(BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            assertThat(seconds).as("seconds waited").isLessThan(600);
            run(1);
        }
    }

    void commit() {
        while (committing && !uncommitted.isEmpty()) {
            ControlEntry entry = ControlEntry.read(new Decoder(uncommitted.remove()));
            state.replay(entry);
            leader.applied(entry, nowMs);
        }
    }

    List<Outcome> send(Request request) {
        List<Outcome> replies = new ArrayList<>();
        leader.execute(request, replies::add, nowMs);
        commit();
        return replies;
    }

    List<Outcome> send(Command command) {
        return send(new Request("r" + requests++, "ana", command));
    }

    Outcome execute(Command command) {
        List<Outcome> replies = send(command);
        runUntil(() -> !replies.isEmpty());
        return replies.get(0);
    }

    Outcome done(Command command) {
        Outcome outcome = execute(command);
        assertThat(outcome.kind()).as(outcome.message()).isEqualTo(Outcome.Kind.DONE);
        return outcome;
    }

    String refused(Command command) {
        Config before = state.config();
        Outcome outcome = execute(command);
        assertThat(outcome.kind()).as(outcome.message()).isEqualTo(Outcome.Kind.REFUSED);
        assertThat(state.config().builds()).isEqualTo(before.builds());
        return outcome.message();
    }

    Rig deployed(String... versions) {
        Arrays.stream(versions).forEach(version -> done(new Command.Deploy(version, null, Map.of())));
        return this;
    }

    Status status() {
        return Json.decode(Json.encode(leader.status(nowMs - 1000, nowMs)), Status.class);
    }

    Status.Ramp ramp() {
        return status().ramp();
    }

    BucketSet buckets(String version) {
        return state.timeline().routing().newest().buckets(Lane.owner(version));
    }

    long realS() {
        return START_S + nowMs / 1000;
    }

    private ControlLeader elect() {
        return new ControlLeader(
                charter, state, clock, (entry, onDoubt) -> uncommitted.add(entry), change -> false, nowMs);
    }

    private void heartbeats() {
        state.roster().placement().forEach((group, holders) -> {
            replicas.putIfAbsent(group, holders);
            leaders.putIfAbsent(group, holders.get(0));
        });
        replicas.forEach((group, holders) -> {
            if (down.contains(leaders.get(group)) || !holders.contains(leaders.get(group))) {
                holders.stream()
                        .filter(node -> !down.contains(node))
                        .findFirst()
                        .ifPresent(node -> leaders.put(group, node));
            }
        });
        Map<String, List<ReplicaStatus>> statuses = new HashMap<>();
        replicas.forEach((group, holders) -> holders.forEach(node -> statuses.computeIfAbsent(
                        node, none -> new ArrayList<>())
                .add(new ReplicaStatus(
                        group,
                        node.equals(leaders.get(group)),
                        leaders.get(group),
                        1,
                        1,
                        holders,
                        List.of(),
                        !(group.equals(GroupId.LEDGER) && behindInLedger.contains(node)) && !node.equals(votedOut),
                        false,
                        false,
                        List.of(),
                        holders.stream()
                                .filter(holder -> holder.equals(votedOut))
                                .findAny()
                                .orElse(null)))));
        state.roster()
                .moves()
                .keySet()
                .forEach(group -> state.roster()
                        .newcomer(group)
                        .filter(node -> !copying
                                && !deaf.contains(node)
                                && !replicas.get(group).contains(node))
                        .ifPresent(invited -> statuses.computeIfAbsent(invited, none -> new ArrayList<>())
                                .add(new ReplicaStatus(group, false, null, 0, 0, List.of(), List.of(), false, false))));
        strays.forEach((node, group) -> statuses.computeIfAbsent(node, none -> new ArrayList<>())
                .add(new ReplicaStatus(group, false, null, 0, 0, List.of(), List.of(), false, false)));
        nodes.forEach((name, member) -> {
            if (!down.contains(name)) {
                long wallMs = START_S * 1000 + nowMs + skewMs.getOrDefault(name, 0L);
                TimeWitness witness = witnesses.computeIfAbsent(name, booted -> new TimeWitness(null));
                witness.hear(leader.clockNews(nowMs), wallMs, nowMs);
                leader.hear(
                        new Heartbeat(
                                member,
                                wallMs,
                                state.config().revision(),
                                statuses.getOrDefault(name, List.of()),
                                workers(name),
                                disk(name),
                                memories.getOrDefault(name, Heartbeat.Memory.SPARE),
                                remembered.getOrDefault(name, Heartbeat.Remembered.ALL),
                                strain(name),
                                warmingUp.contains(name),
                                List.of(),
                                failures.getOrDefault(name, List.of()),
                                lateUses.getOrDefault(name, Map.of()),
                                List.of(),
                                witness.timeMs(nowMs),
                                !unsynchronized.contains(name),
                                certificates.get(name),
                                processes.getOrDefault(name, 0L),
                                releases.getOrDefault(name, Release.THIS)),
                        nowMs);
                for (ReplicaInstruction errand : leader.takeErrands(name)) {
                    if (errand.handOverTo() != null) {
                        handovers.add(errand);
                    } else if (!copying || errand.moveTo().stream().anyMatch(deaf::contains)) {
                        continue;
                    }
                    replicas.compute(
                            errand.group(), (group, holders) -> Objects.requireNonNullElse(errand.moveTo(), holders));
                    leaders.compute(
                            errand.group(), (group, lead) -> Objects.requireNonNullElse(errand.handOverTo(), lead));
                }
            }
        });
    }

    List<GroupId> ledBy(String node) {
        return leaders.keySet().stream()
                .filter(group -> node.equals(leaders.get(group)))
                .toList();
    }

    List<GroupId> heldBy(String node) {
        return replicas.keySet().stream()
                .filter(group -> replicas.get(group).contains(node))
                .toList();
    }

    private Heartbeat.Strain strain(String node) {
        return strains.containsKey(node) ? strains.get(node) : gauge.apply(node);
    }

    private Heartbeat.Disk disk(String node) {
        if (!diskBytes.containsKey(node)) {
            return new Heartbeat.Disk(lowDisks.contains(node), Long.MAX_VALUE, 0, Map.of());
        }
        Map<GroupId, Long> held = new HashMap<>();
        heldBy(node).forEach(group -> held.put(group, replicaBytes.getOrDefault(group, 0L)));
        long freeBytes = diskBytes.get(node)
                - held.values().stream().mapToLong(bytes -> bytes).sum();
        return new Heartbeat.Disk(freeBytes < RESERVE_BYTES, freeBytes, RESERVE_BYTES, held);
    }

    private List<WorkerReport> workers(String node) {
        Map<String, Build> builds = state.config().builds();
        return Stream.concat(
                        builds.keySet().stream().map(Lane::owner), state.timeline().routing().newest().lanes().stream())
                .distinct()
                .map(lane -> worker.apply(
                        node, new WorkerReport(lane, builds.get(lane.version()).id(), true, null, 0, List.of(), 0.1)))
                .toList();
    }

    /** Recomputes take no time, and a version that is patched like its base no longer differs. */
    private Sealing sealing(Map<String, Long> sealedS, Window closed) {
        Recomputes known = new Recomputes(state.timeline(), charter.settings());
        Map<String, Map<String, Long>> holds = new TreeMap<>();
        known.lastOrders().keySet().stream()
                .filter(version -> known.hold(version) != null
                        || (!replacementsEnd && known.lastOrder(version).kind() == LedgerOrder.Kind.REPLACE))
                .forEach(version -> holds.put(version, sealedS));
        List<Breach> breaches = known.activeGuards(sealedS).stream()
                .filter(terms ->
                        differingShare > terms.tolerancePercent() / 100 && known.lastOrder(terms.candidate()) == null)
                .map(terms -> new Breach(
                        terms.number(),
                        state.timeline().routing().newestNumber(),
                        new Comparison(
                                closed,
                                terms.number(),
                                terms.base(),
                                true,
                                state.timeS(),
                                rows,
                                1,
                                1,
                                differingShare,
                                List.of())))
                .toList();
        return new Sealing(sealedS, holds, breaches, List.of());
    }

    private void reportLedger() {
        Settings settings = charter.settings();
        Routing routing = state.timeline().routing();
        long timeS = state.timeS();
        if (!ledgerUp || timeS == 0) {
            return;
        }
        Window closed = Window.containing(settings.smallestS(), timeS - settings.graceS() - settings.smallestS());
        Epoch epoch = routing.at(closed.startS());
        if (closed.startS() > comparedS && frozenAtS.isEmpty()) {
            comparedS = closed.startS();
            epoch.shadows()
                    .keySet()
                    .forEach(version -> comparisons.add(new Comparison(
                            closed,
                            epoch.number(),
                            version,
                            true,
                            timeS,
                            rows,
                            differingShare > 0 ? 1 : 0,
                            differingShare
                                                    > (epoch.guard() == null
                                                            ? 0
                                                            : epoch.guard().tolerancePercent() / 100)
                                            || breaksBounds
                                    ? 1
                                    : 0,
                            differingShare,
                            List.of())));
        }
        List<LedgerSummary.LaneProgress> lanes = new ArrayList<>();
        routing.epochs().stream()
                .flatMap(each -> each.lanes().stream())
                .distinct()
                .forEach(lane -> {
                    long[] cursorsS = new long[settings.logs()];
                    Arrays.fill(cursorsS, frozenAtS.getOrDefault(lane, timeS));
                    long busyUntilS = routing.busyUntilS(lane, timeS, settings);
                    lanes.add(new LedgerSummary.LaneProgress(lane, cursorsS, busyUntilS, cursorsS[0] >= busyUntilS));
                });
        Map<String, Long> sealedS = new TreeMap<>();
        lanes.stream()
                .filter(lane -> !lane.lane().shadow())
                .forEach(lane -> sealedS.put(lane.lane().version(), lane.cursorsS()[0]));
        leader.observe(
                new LedgerSummary(
                        timeS,
                        routing.newestNumber(),
                        lanes,
                        List.of(),
                        List.copyOf(comparisons),
                        sealing(sealedS, closed),
                        List.copyOf(toMend),
                        0,
                        0,
                        new LedgerSummary.Memory(0, 1, false),
                        null),
                nowMs);
        leader.observeTraffic(traffic, nowMs);
        leader.observeBackfills(List.of(waitingBackfills));
    }
}
