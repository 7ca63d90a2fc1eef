package dev.switchyard.simulator.node;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Release;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of a simulated cluster, with their replicas where production would place them. */
public final class Cluster {
    private static final long PATIENCE_MS = 2000;

    /** What its nodes say that they run. Founders that could raise the charter's cluster version would do so at once. */
    public Release release;

    public final Set<Integer> silentToBackups = new HashSet<>();
    public final InboxGroups inboxes = new InboxGroups();
    public final World world;
    public final Charter charter;
    public final List<Node> nodes;
    public final List<ControlReplica> control;
    /** The ledger's own group, and its shards. */
    public final Map<GroupId, List<LedgerReplica>> ledgers = new TreeMap<>();

    public final List<List<PartitionReplica>> partitions = new ArrayList<>();
    public final List<ModelLog<?>> logs = new ArrayList<>();

    final BiConsumer<AdjustmentSlice, List<ComputedPart>> offering;

    private final BiConsumer<GroupId, Bytes> observer;
    private final ControlState decided;
    private final Map<GroupId, Loaded> loaded;
    private final Map<GroupId, List<? extends Replica<?>>> groups = new HashMap<>();
    private final Map<Machine, Node> byMachine = new HashMap<>();

    /**
     * @param observer sees each entry of each group as it is committed
     * @param offering sees each slice of a step of backfills as it is sent, with what computed that step
     */
    public Cluster(
            World world,
            Charter charter,
            BiConsumer<GroupId, Bytes> observer,
            BiConsumer<AdjustmentSlice, List<ComputedPart>> offering) {
        this(world, charter, observer, offering, Map.of());
    }

    /** @param loaded every group, if it is restored from an archive */
    public Cluster(
            World world,
            Charter charter,
            BiConsumer<GroupId, Bytes> observer,
            BiConsumer<AdjustmentSlice, List<ComputedPart>> offering,
            Map<GroupId, Loaded> loaded) {
        this.loaded = loaded;
        this.world = world;
        this.charter = charter;
        release = world.archives
                ? Release.THIS
                : new Release(Release.NUMBER, ClusterVersion.OLDEST, charter.firstClusterVersion());
        this.observer = observer;
        this.offering = offering;
        decided = loaded.isEmpty()
                ? ControlState.founding(charter)
                : Objects.requireNonNull(loaded.get(GroupId.CONTROL)).asControl(charter);
        nodes = charter.founders().stream()
                .map(member -> new Node(this, member))
                .toList();
        nodes.forEach(node -> byMachine.put(node.machine, node));
        Roster roster = decided.roster();
        control = found(GroupId.CONTROL, roster, 0, ControlReplica::new);
        Stream.concat(Stream.of(GroupId.LEDGER), charter.settings().shardGroups().stream())
                .forEach(group -> ledgers.put(group, found(group, roster, 0, LedgerReplica::new)));
        addLogs(decided.timeline().routing().logs(charter.settings()), roster, 0);
        nodes.forEach(node -> node.machine.start(true));
    }

    private void addLogs(int count, Roster roster, long firstIndex) {
        while (partitions.size() < count) {
            partitions.add(found(GroupId.partition(partitions.size()), roster, firstIndex, PartitionReplica::new));
        }
    }

    /** The logs of a split are there from the moment that it is committed, with replicas that have yet to be founded. */
    private void committed(GroupId group, Bytes entry) {
        observer.accept(group, entry);
        if (group.equals(GroupId.CONTROL)) {
            decided.replay(ControlEntry.read(new Decoder(entry)));
            Births births = decided.roster().births();
            if (births != null) {
                addLogs(births.count().logs(), decided.roster(), births.count().firstIndex() + 1);
            }
        }
    }

    /** Null unless the logs have just split. */
    public @Nullable Births births() {
        return decided.roster().births();
    }

    /** Has control double the logs, as it would once enough nodes have joined. */
    public void split() {
        control.forEach(ControlReplica::split);
    }

    private <S, R extends Replica<S>> List<R> found(
            GroupId group, Roster roster, long firstIndex, BiFunction<Node, ModelLog<S>, R> host) {
        Loaded from = loaded.getOrDefault(group, new Loaded(firstIndex - 1, null, List.of()));
        ModelLog<S> log = new ModelLog<>(group, world, from.snapshotIndex() + 1, entry -> committed(group, entry));
        from.begin(log);
        logs.add(log);
        List<String> names = roster.nodesOf(group);
        List<R> replicas = new ArrayList<>();
        for (Node node : nodes) {
            if (names.contains(node.machine.name)) {
                R replica = host.apply(node, log);
                node.replicas.add(replica);
                replicas.add(replica);
            }
        }
        groups.put(group, replicas);
        return replicas;
    }

    List<? extends Replica<?>> replicasOf(GroupId group) {
        return Objects.requireNonNull(groups.get(group));
    }

    public Node nodeOn(Machine machine) {
        return Objects.requireNonNull(byMachine.get(machine));
    }

    public ModelLog<?> ledgerLog(GroupId group) {
        return ledgerOf(group).get(0).log;
    }

    public List<LedgerReplica> ledgerReplicas() {
        return ledgers.values().stream().flatMap(List::stream).toList();
    }

    private List<LedgerReplica> ledgerOf(GroupId ledger) {
        return Objects.requireNonNull(ledgers.get(ledger));
    }

    /** Asks any replica that believes that it leads that group of the ledger. */
    public <T> void askLedger(
            Machine from, GroupId group, LedgerReplica.Question<T> question, Consumer<T> answered, Runnable failed) {
        this.<LedgerReplica, Optional<T>>callLeader(
                from,
                ledgerOf(group),
                (leader, reply) -> leader.ask(question, reply),
                answer -> answer.ifPresentOrElse(answered, failed),
                failed);
    }

    /** Asks any replica of that group of the ledger, however far behind, with no barrier. It may never answer. */
    public <T> void askAnyReplica(
            Machine from, GroupId group, Function<LedgerReads, T> question, Consumer<T> answered) {
        LedgerReplica replica = world.oneOf(ledgerOf(group));
        from.call(
                replica.machine,
                PATIENCE_MS,
                reply -> reply.accept(question.apply(replica.state().reads())),
                answered,
                () -> {});
    }

    /** Calls any of the replicas that believes that it leads. */
    public <R extends Replica<?>, T> void callLeader(
            Machine from, List<R> replicas, BiConsumer<R, Consumer<T>> handler, Consumer<T> answered, Runnable failed) {
        Replica.anyLeader(replicas, world)
                .ifPresentOrElse(
                        leader -> from.call(
                                leader.machine, PATIENCE_MS, reply -> handler.accept(leader, reply), answered, failed),
                        () -> from.after(100, failed));
    }
}
