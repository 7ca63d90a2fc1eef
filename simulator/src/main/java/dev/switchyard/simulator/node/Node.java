package dev.switchyard.simulator.node;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.clock.TimeWitness;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the replicas on one machine share: its copy of control's output, its workers and its line to the ledger. */
public final class Node {
    /** No build with this setting loads. */
    public static final String BROKEN = "broken";

    private static final long HEARTBEAT_MS = 1000;
    private static final long MEND_EVERY_MS = 500;

    public final Machine machine;

    /** The versions whose workers are down here. */
    public final Set<String> deadWorkers = new TreeSet<>();

    /** How late control's records reach it. */
    public long feedDelayMs;

    /** By id, the builds that get through no event here, though their workers live. */
    public final Set<String> slowBuilds = new HashSet<>();

    /** Whether its workers' commits vanish before they are sent, with nobody noticing. */
    public boolean losesCommits;

    /** Whether its logs have no room for parked events. */
    public boolean parkingIsFull;

    /** Whether its logs have no room for what inboxes deliver, as when their memory of identities is full. */
    public boolean takesOnlyDueEvents;

    public final NodeInboxes inboxes = new NodeInboxes(this);

    final Cluster cluster;

    final Vouchers vouchers = new Vouchers(1 << 20);
    final List<Replica<?>> replicas = new ArrayList<>();
    final Map<Lane, WorkerReport.Stuck> stuck = new TreeMap<>();

    private final Member member;
    private final Map<GroupId, LedgerLine> lines = new TreeMap<>();
    private final List<Runnable> timelineReaders = new ArrayList<>();
    private Timeline timeline = Timeline.EMPTY;
    private Hold hold = Hold.NONE;
    private @Nullable PeerPort port;
    private @Nullable Gateway gateway;
    private Config config;
    private TimeWitness witness = new TimeWitness(null);
    private Map<String, Build> builds = Map.of();

    Node(Cluster cluster, Member member) {
        this.cluster = cluster;
        this.member = member;
        machine = new Machine(member.name(), cluster.world);

        config = Config.founding(cluster.charter);
        machine.onStart(emptyDisk -> start());
    }

    private void start() {
        timeline = Timeline.EMPTY;
        hold = Hold.NONE;
        inboxes.forget();
        config = Config.founding(cluster.charter);
        builds = Map.of();
        stuck.clear();
        vouchers.clear();
        gateway = null;
        if (cluster.replicasOf(GroupId.partition(0)).stream().anyMatch(replicas::contains)) {
            machine.every(MEND_EVERY_MS, () -> true, () -> gateway().mendIfOnDuty());
        }
        machine.after(cluster.world.between(0, 500), () -> machine.every(HEARTBEAT_MS, () -> true, this::beat));
    }

    /** As when its machine restarts, or its disk is lost. */
    public void forgetElapsedTime() {
        witness = new TimeWitness(null);
    }

    public boolean canVouchForTime() {
        return witness.bootedAtMs() != null;
    }

    void hear(ClockNews news) {
        witness.hear(news, machine.wallMs(), cluster.world.nowMs());
    }

    LedgerLine lineFor(int partition) {
        return lines.computeIfAbsent(
                cluster.charter.settings().ledgerOf(partition), group -> new LedgerLine(this, group));
    }

    Timeline timeline() {
        return timeline;
    }

    Hold hold() {
        return hold;
    }

    Retention retention() {
        return config.retention();
    }

    long logKeptAfterS(long ledgerTimeS) {
        long expiredS = timeline.ticksBeforeS(
                Math.min(ledgerTimeS, timeline.timeS()), config.retention().logS());
        return Math.min(expiredS, gateway().forMending.neededAfterS(timeline, cluster.charter.settings(), expiredS));
    }

    /** Null if the version has no worker here just now. */
    @Nullable
    Build build(String version) {
        return deadWorkers.contains(version) ? null : builds.get(version);
    }

    Set<String> deployed() {
        return builds.keySet();
    }

    public Map<String, Build> builds() {
        return builds;
    }

    Config config() {
        return config;
    }

    Replica<?> replicaOf(GroupId group) {
        return replicas.stream()
                .filter(each -> each.log.group.equals(group))
                .findAny()
                .orElseThrow();
    }

    PeerPort port() {
        if (port == null) {
            port = new PeerPort(this);
        }
        return port;
    }

    Gateway gateway() {
        if (gateway == null) {
            gateway = new Gateway(this);
        }
        return gateway;
    }

    /** The reply never comes if the node crashes first. */
    public void handle(ApiCall call, Consumer<ApiCall.Reply> reply) {
        gateway().handle(call, reply);
    }

    /** Whether it mends, and takes over work that has fallen silent. */
    public boolean isOnDuty() {
        return cluster.replicasOf(GroupId.partition(0)).stream()
                .anyMatch(replica -> replicas.contains(replica) && replica.isLeading());
    }

    /** For a script on its machine. */
    public RestateHost restateHost() {
        return gateway().restating;
    }

    void onTimeline(Runnable reader) {
        timelineReaders.add(reader);
    }

    /** Sends it what it lacks of a control replica's state. */
    void updateFrom(Machine control, ControlState state) {
        Advance advance =
                state.timeline().after(timeline.timeS(), timeline.routing().newestNumber());
        Config newest = state.config();
        Hold held = state.hold();
        Inboxes own = state.inboxes().on(machine.name);
        control.send(machine, () -> machine.after(feedDelayMs, () -> take(advance, newest, held, own)));
    }

    private void take(@Nullable Advance advance, Config newest, Hold held, Inboxes own) {
        if (newest.revision() > config.revision() || builds.isEmpty()) {
            config = newest;
            builds = newest.builds();
        }
        if (advance != null || held.revision() > hold.revision()) {
            hold = hold.newest(held);
            timeline = advance == null ? timeline : timeline.with(advance);
            timelineReaders.forEach(Runnable::run);
            inboxes.hear(own);
        }
    }

    private void beat() {
        List.copyOf(replicas).forEach(replica -> {
            if (replica instanceof PartitionReplica log && !log.isFounded()) {
                log.inherit();
            }
        });
        List<WorkerReport> workers = new ArrayList<>();
        builds.forEach((version, build) -> {
            Set<Lane> lanes = new TreeSet<>(List.of(Lane.owner(version), Lane.shadowOf(version)));
            stuck.keySet().stream()
                    .filter(lane -> lane.version().equals(version))
                    .forEach(lanes::add);
            for (Lane lane : lanes) {
                WorkerReport.Stuck event = stuck.get(lane);
                List<WorkerReport.Stuck> events = event == null ? List.of() : List.of(event);
                boolean loads = !build.settings().containsKey(BROKEN);
                workers.add(new WorkerReport(
                        lane,
                        build.id(),
                        loads && !deadWorkers.contains(version),
                        loads ? null : "it does not load",
                        0,
                        events,
                        0,
                        List.copyOf(BillingJob.levelsOf(build.settings()))));
            }
        });
        List<ReplicaStatus> statuses = replicas.stream()
                .filter(Replica::isFounded)
                .map(Replica::status)
                .toList();
        Heartbeat beat = new Heartbeat(
                member,
                machine.wallMs(),
                witness.timeMs(cluster.world.nowMs()),
                config.revision(),
                statuses,
                workers,
                cluster.release);
        for (ControlReplica control : cluster.control) {
            if (control.isLeading()) {
                machine.send(control.machine, () -> control.hear(beat, this));
            }
        }
        inboxes.tellControl();
    }
}
