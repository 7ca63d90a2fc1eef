package dev.switchyard.server.control;

import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.runtime.BootFolder;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after this node's replicas on control's behalf, and reports on them. */
final class LocalReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

    final ArchiveProgress archived = new ArchiveProgress();

    private final NodeConfig config;
    private final ViewCopy copy;
    private final NodeClock clock;
    private final Supplier<List<WorkerReport>> workers;
    private final Supplier<Vitals> vitals;
    private final Set<GroupId> busy = ConcurrentHashMap.newKeySet();
    /** Its high half is the same for all the node's processes in one boot. */
    private final long process;

    private volatile @Nullable ReplicaHost host;

    LocalReplicas(
            NodeConfig config,
            ViewCopy copy,
            NodeClock clock,
            Supplier<List<WorkerReport>> workers,
            Supplier<Vitals> vitals) {
        this.vitals = vitals;
        this.config = config;
        this.copy = copy;
        this.clock = clock;
        this.workers = workers;
        long boot = BootFolder.tokenOf(
                BootFolder.open(config.charter().clusterId(), config.self().name(), config.data()));
        process = boot << Integer.SIZE | ThreadLocalRandom.current().nextLong(1L << Integer.SIZE);
    }

    void bind(ReplicaHost replicaHost) {
        host = replicaHost;
    }

    Heartbeat heartbeat() {
        List<ReplicaStatus> statuses = replicas().values().stream()
                .map(Replica::status)
                .filter(status -> !status.group().isInbox())
                .toList();
        List<WorkerReport> reports = host == null ? List.of() : workers.get();
        Vitals now = vitals.get();
        return new Heartbeat(
                config.self(),
                clock.wallMs(),
                copy.get().config().revision(),
                statuses,
                reports,
                now.disk(),
                now.memory(),
                now.remembered(),
                now.strain(),
                now.warmingUp(),
                now.limitsReached(),
                now.failures(),
                now.lateUses(),
                archived.report(),
                clock.witnessedMs(),
                clock.isSynchronized(),
                now.certificateExpires(),
                process,
                Release.THIS);
    }

    /** Creates the founding replicas that are missing, unless the cluster knows that this node has run before. */
    void found() {
        String self = config.self().name();
        Roster now = copy.get().roster();
        Roster.Seat seat = now.seats().get(self);
        if (seat == null || seat.started()) {
            LOG.warn("The cluster is already founded, so this node will rebuild its replicas from the others");
            return;
        }
        Roster first = Roster.founding(config.charter());
        for (GroupId group : first.groupsOn(self)) {
            if (now.nodesOf(group).contains(self) && !replicas().containsKey(group)) {
                Objects.requireNonNull(host).found(group, first.nodesOf(group));
            }
        }
    }

    /**
     * Asks for each replica that this node should hold and does not, and tells the others where their groups are.
     *
     * @param accepted whether peers call this node at an address that the roster lacks. Their gates wait for its replicas.
     */
    void rejoin(boolean accepted) {
        if (!copy.known().isDone()) {
            return;
        }
        Roster roster = copy.get().roster();
        ReplicaHost bound = Objects.requireNonNull(host);
        replicas().keySet().stream()
                .filter(group -> !group.isInbox())
                .forEach(group -> bound.locate(group, roster.placesOf(group)));
        if (isSeated(roster) || accepted) {
            // A move that was given up may have gone through, and only a leader could tell control so.
            Set<GroupId> askedFor = bound.takeAskedFor();
            Births births = roster.births();
            roster.placement().keySet().stream()
                    .filter(group -> roster.places(group, config.self().name()) || askedFor.contains(group))
                    .filter(group -> !replicas().containsKey(group) && (births == null || !births.includes(group)))
                    .forEach(group -> bound.rejoin(group, roster.placesOf(group)));
        }
    }

    /** Founds this node's replicas of the logs that have just split off, each once its parent here has applied the split. Returns false if one must wait. */
    boolean foundNewLogs(NewLogs seeds) {
        View view = copy.get();
        Births births = view.roster().births();
        String self = config.self().name();
        if (births == null
                || !isSeated(view.roster())
                || view.timeline().routing().logs(config.charter().settings())
                        != births.count().logs()) {
            return true;
        }
        Long atSplit = births.processes().get(self);
        boolean sameBoot = atSplit != null && isOfThisBoot(atSplit);
        List<GroupId> own =
                view.roster().groupsOn(self).stream().filter(births::includes).toList();
        for (GroupId group : own) {
            if (!replicas().containsKey(group)) {
                seeds.seed(
                        group.value(),
                        births.count(),
                        view.timeline().routing(),
                        snapshot -> Objects.requireNonNull(host)
                                .found(
                                        group,
                                        view.roster().nodesOf(group),
                                        new ReplicaHost.Seed(
                                                births.count().firstIndex(),
                                                snapshot,
                                                DiskIdentityStore::checksOnRead,
                                                sameBoot)));
            }
        }
        return replicas().keySet().containsAll(own);
    }

    private boolean isOfThisBoot(long otherProcess) {
        return otherProcess >> Integer.SIZE == process >> Integer.SIZE;
    }

    /** An old copy may show an inbox that has since registered, or signed off. */
    void followInboxes(boolean isInTouch) {
        View view = copy.get();
        if (isInTouch && view.inboxes().revision() > 0 && isSeated(view.roster())) {
            new LocalInboxes(config.self().name(), Objects.requireNonNull(host), this::isOfThisBoot)
                    .follow(view.inboxes());
        }
    }

    /** A second process under a running node's name must not act for it. */
    private boolean isSeated(Roster roster) {
        return copy.known().isDone()
                && roster.members(List.of(config.self().name())).stream()
                        .anyMatch(member ->
                                member.peerAddress().equals(config.self().peerAddress()));
    }

    /** Completes once all have ended, in whatever way. */
    CompletableFuture<Void> run(List<ReplicaInstruction> errands) {
        return run(errands, "as control asks");
    }

    /** @param why for the log */
    CompletableFuture<Void> run(List<ReplicaInstruction> errands, String why) {
        List<CompletableFuture<?>> begun = new ArrayList<>();
        for (ReplicaInstruction errand : errands) {
            Replica replica = replicas().get(errand.group());
            if (replica != null && replica.status().leading() && busy.add(errand.group())) {
                CompletableFuture<Void> done = errand.moveTo() != null
                        ? replica.moveTo(errand.moveTo())
                        : handOver(replica, errand.group(), Objects.requireNonNull(errand.handOverTo()), why);
                begun.add(done.whenComplete((nothing, failure) -> {
                            busy.remove(errand.group());
                            if (failure != null) {
                                LOG.debug("{} failed; control will ask again if it still wants it", errand, failure);
                            }
                        })
                        .exceptionally(failure -> null));
            }
        }
        return CompletableFuture.allOf(begun.toArray(CompletableFuture<?>[]::new));
    }

    /** The log tells such a change of leader from an election. */
    private static CompletableFuture<Void> handOver(Replica replica, GroupId group, String node, String why) {
        LOG.info("Handing {} over to {}, {}", group, node, why);
        return replica.handOver(node);
    }

    boolean lacksEntries(GroupId group) {
        return Objects.requireNonNull(host).lacksEntries(group);
    }

    void raiseDoubt() throws IOException {
        DeclaredDoubt.raise(config.data());
    }

    boolean mayLackEntries(GroupId group) {
        return Objects.requireNonNull(host).mayLackEntries(group);
    }

    Map<GroupId, Replica> replicas() {
        ReplicaHost bound = host;
        return bound == null ? Map.of() : bound.replicas();
    }
}
