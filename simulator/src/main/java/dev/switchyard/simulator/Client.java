package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.ControlReplica;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes a client's calls over the simulated network, and shows each reply to the referee. */
final class Client {
    private static final long RETRY_MS = 300;
    private static final long RESORT_MS = 50;
    private static final long API_PATIENCE_MS = 12_000;

    final Machine machine;

    private final Cluster cluster;
    private final Referee referee;
    private Partitioner partitioner;
    private int unanswered;
    private long requests;

    Client(Cluster cluster, Referee referee) {
        this.cluster = cluster;
        this.referee = referee;
        Settings settings = cluster.charter.settings();
        partitioner = settings.partitioner();
        requests = 1000 * cluster.world.nowMs(); // A restored cluster knows the lost one's requests.
        machine = new Machine("client", cluster.world);
        machine.start(true);
    }

    /** How many events and commands still lack a definite answer. */
    int unanswered() {
        return unanswered;
    }

    int partitionOf(Usage event) {
        EventReader reader = new EventReader(Usage.encode(List.of(event)));
        reader.next();
        return partitioner.log(reader);
    }

    /** Sends each event until its verdict is not "unknown". */
    void send(List<Usage> events, BiConsumer<Usage, Verdict> judged) {
        send(events, false, judged);
    }

    void send(List<Usage> events, boolean backfill, BiConsumer<Usage, Verdict> judged) {
        unanswered += events.size();
        events.forEach(referee.events::sent);
        route(events, backfill, judged);
    }

    private void route(List<Usage> events, boolean backfill, BiConsumer<Usage, Verdict> judged) {
        events.stream()
                .collect(Collectors.groupingBy(this::partitionOf, TreeMap::new, Collectors.toList()))
                .forEach((partition, run) -> submit(partition, run, backfill, judged));
    }

    private void submit(int partition, List<Usage> run, boolean backfill, BiConsumer<Usage, Verdict> judged) {
        Consumer<Verdicts> answered = verdicts -> {
            if (verdicts.outcome() == Verdicts.Outcome.SPLIT) {
                partitioner = partitioner
                        .withLogs(Math.max(partitioner.logs(), verdicts.logs()))
                        .with(verdicts.widths(partitioner.widths()));
                machine.after(RESORT_MS, () -> route(run, backfill, judged));
                return;
            }
            List<Usage> again = new ArrayList<>();
            for (int i = 0; i < run.size(); i++) {
                if (verdicts.get(i) == Verdict.UNKNOWN) {
                    again.add(run.get(i));
                } else {
                    unanswered--;
                    judged.accept(run.get(i), verdicts.get(i));
                }
            }
            if (!again.isEmpty()) {
                machine.after(cluster.world.between(1, 6) * RETRY_MS, () -> submit(partition, again, backfill, judged));
            }
        };
        cluster.callLeader(
                machine,
                cluster.partitions.get(partition),
                (leader, reply) -> leader.submit(Usage.asSent(run, backfill), backfill, verdicts -> {
                    referee.judged(run, verdicts);
                    reply.accept(verdicts);
                }),
                answered,
                () -> answered.accept(Verdicts.of(Verdicts.Outcome.IN_DOUBT)));
    }

    /** Sends the command until it is answered. */
    void command(Command command, Consumer<Outcome> answered) {
        unanswered++;
        referee.sent(command);
        execute(new Request("request-" + ++requests, "operator", command), answered);
    }

    private void execute(Request request, Consumer<Outcome> answered) {
        cluster.<ControlReplica, Outcome>callLeader(
                machine,
                cluster.control,
                (leader, reply) -> leader.execute(request, outcome -> {
                    referee.answered(request.command(), outcome);
                    reply.accept(outcome);
                }),
                outcome -> {
                    unanswered--;
                    cluster.world.note(request.command() + ": " + outcome.kind() + ", " + outcome.message());
                    answered.accept(outcome);
                },
                () -> machine.after(RETRY_MS, () -> execute(request, answered)));
    }

    /** Tries once. */
    void upload(ControlEntry.JarChunk chunk) {
        cluster.<ControlReplica, Void>callLeader(
                machine, cluster.control, (leader, reply) -> leader.store(chunk), stored -> {}, () -> {});
    }

    private record Read(WindowRows rows, @Nullable Epoch owners) {}

    /** Tries once. */
    void read(Window window, @Nullable String tenant, Consumer<WindowView> answered) {
        Consumer<WindowView> checked = referee.windowRead(window, tenant).andThen(answered);
        cluster.askLedger(
                machine,
                GroupId.LEDGER,
                new LedgerReplica.Question<>(
                        null,
                        reads -> reads.isSealed(window),
                        reads -> new Read(
                                reads.window(window, tenant),
                                reads.owners(window).orElse(null))),
                read -> addShards(read.rows, Selection.of(tenant), rows -> checked.accept(rows.view(read.owners))),
                () -> {});
    }

    /** A real node asks at once. Here it may dawdle, so that the shards have moved on. */
    private void addShards(WindowRows root, Selection rows, Consumer<WindowRows> whole) {
        List<GroupId> shards = rows.shards(cluster.charter.settings());
        WindowHeader header = root.header();
        if (header == null || !root.hasRows() || shards.isEmpty()) {
            whole.accept(root);
            return;
        }
        List<WindowRows> parts = new ArrayList<>();
        var question = new LedgerReplica.Question<List<Supplier<WindowScan>>>(
                null, reads -> true, reads -> reads.shardRowsLater(List.of(AsOf.of(header)), rows));
        Consumer<List<Supplier<WindowScan>>> gather = part -> {
            part.forEach(later -> parts.add(later.get().whole()));
            if (parts.size() == shards.size()) {
                whole.accept(root.withParts(parts));
            }
        };
        for (GroupId shard : shards) {
            machine.after(
                    cluster.world.chance(0.3) ? cluster.world.between(0, 5000) : 0,
                    () -> askShard(shard, question, gather));
        }
    }

    /** A real node asks only a leader. But a deposed one may be as far behind as any follower, so those must be safe too. */
    private <T> void askShard(GroupId shard, LedgerReplica.Question<T> question, Consumer<T> answered) {
        if (cluster.world.chance(0.5)) {
            cluster.askAnyReplica(machine, shard, question.answer(), answered);
        } else {
            cluster.askLedger(machine, shard, question, answered, () -> {});
        }
    }

    /** Tries once. */
    void readOwners(Window window) {
        cluster.askLedger(
                machine,
                GroupId.LEDGER,
                new LedgerReplica.Question<>(
                        Offer.NOTHING, reads -> reads.owners(window).isPresent(), reads -> reads.owners(window)),
                referee.ownersRead(window),
                () -> {});
    }

    /** Tries once, at any node. */
    void call(ApiCall call, Consumer<ApiCall.Reply> answered) {
        Node node = cluster.world.oneOf(cluster.nodes);
        machine.call(
                node.machine,
                node.machine.isUp() ? API_PATIENCE_MS : RETRY_MS,
                reply -> node.handle(call, reply),
                answered,
                () -> answered.accept(ApiCall.Reply.NONE));
    }

    /** Likewise, in a script. */
    ApiCall.Reply await(ApiCall call) {
        CompletableFuture<ApiCall.Reply> reply = new CompletableFuture<>();
        call(call, reply::complete);
        return cluster.world.scripts.await(reply);
    }
}
