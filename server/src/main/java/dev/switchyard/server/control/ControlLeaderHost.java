package dev.switchyard.server.control;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.core.Messages;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.balance.Complaints;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.leader.ControlLeader;
import dev.switchyard.core.ledger.Traffic;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Hosts a {@link ControlLeader} for one term: its timer, its questions to the ledger, and the calls that it serves. */
final class ControlLeaderHost {
    private static final long HOLD_MS = 1100;
    private static final long STATUS_WAIT_MS = 1300;
    private static final long ASK_LEDGER_EVERY_MS = 500;
    private static final long ASK_TRAFFIC_EVERY_MS = 2000;
    private static final long ASK_LOGS_LOAD_EVERY_MS = 10_000;
    /** A widening is for good, and costs a question for each event until {@code remember} has passed. A quiet log is not worth it. */
    private static final long WIDEN_FROM_EVENTS_PER_S = Long.getLong("switchyard.widenFromEventsPerS", 50_000);

    private static final long LEDGER_WAIT_MS = 5000;
    private static final int MAX_CALLS = 8192;
    private static final int MAX_TRAIL_ENTRIES = 10_000;
    /** Up to this size, a status asks every node at once instead of waiting for its next heartbeat. */
    private static final int SMALL_CLUSTER = 32;

    private final Object lock;
    private final ControlState state;
    private final Replica replica;
    private final LedgerClient ledger;
    private final long widenFromEvents;
    private final ChunkShelf shelf;
    private final ControlLeader leader;
    private final LostDecisions lost;
    private final LostInboxes lostInboxes;
    private final ScheduledExecutorService loop = Loops.start("control-leader");
    private final View.Writer writer = new View.Writer();
    private final Set<CompletableFuture<Bytes>> calls = ConcurrentHashMap.newKeySet();
    private final List<Held> held = new ArrayList<>();
    private final List<Asked> asked = new ArrayList<>();
    private volatile boolean closed;

    private record Held(String node, View.Position has, long sinceMs, CompletableFuture<Bytes> reply) {}

    private record Asked(long sinceMs, CompletableFuture<?> ledgerAnswered, CompletableFuture<Bytes> reply) {}

    ControlLeaderHost(
            Object lock,
            Charter charter,
            ControlState state,
            ClusterClock clock,
            Replica replica,
            LedgerClient ledger,
            ChunkShelf shelf) {
        this.lock = lock;
        this.state = state;
        this.replica = replica;
        this.ledger = ledger;
        this.shelf = shelf;
        widenFromEvents = WIDEN_FROM_EVENTS_PER_S * Traffic.spanS(charter.settings());
        lost = new LostDecisions(replica);
        lostInboxes = new LostInboxes(state, charter.settings(), replica, ledger, this::post, this::propose);
        leader = new ControlLeader(charter, state, clock, this::append, lost::forbid, Loops.nowMs());
        post(this::wake);
        askWhile(leader::watchesLedger, ASK_LEDGER_EVERY_MS, () -> askSummary(LEDGER_WAIT_MS));
        askWhile(() -> state.config().livePlan() != null, ASK_TRAFFIC_EVERY_MS, this::askTraffic);
        askWhile(leader::maySpreadLargeTenants, ASK_LOGS_LOAD_EVERY_MS, this::spreadLargeTenants);
    }

    static RpcException notLeader() {
        return new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead control");
    }

    /** Called with the lock held. */
    void applied(ControlEntry entry) {
        leader.applied(entry, Loops.nowMs());
        View view = view();
        release(poll -> view.isAheadOf(poll.has()));
    }

    void close() {
        closed = true;
        loop.shutdown();
        calls.forEach(call -> call.completeExceptionally(
                new RpcException(RpcException.Kind.NO_REPLY, "control's leader has changed")));
    }

    CompletableFuture<Bytes> poll(Bytes body) {
        long receivedMs = Loops.nowMs();
        Methods.Poll poll = Methods.unpack(body, Methods.Poll.class);
        return serve(reply -> {
            String objection = leader.hear(poll.beat(), receivedMs);
            if (objection != null) {
                throw new RpcException(RpcException.Kind.DENIED, objection);
            }
            lost.compare(view().position(), poll.beat().member().name(), poll.has());
            lostInboxes.compare(poll.has());
            Held call = new Held(poll.beat().member().name(), poll.has(), receivedMs, reply);
            if (view().isAheadOf(poll.has()) || asked.stream().anyMatch(status -> status.sinceMs() > receivedMs)) {
                answer(call);
            } else {
                held.add(call);
            }
            if (small()) {
                answerStatuses();
            }
        });
    }

    CompletableFuture<Bytes> execute(Bytes body) {
        if (lost.areCertain()) {
            return CompletableFuture.completedFuture(Methods.pack(Outcome.refused(LostDecisions.WARNING)));
        } else if (lost.arePossible()) {
            throw notLeader();
        }
        Request request = Methods.unpack(body, Request.class);
        return serve(reply -> prepareFor(request)
                .thenRun(() -> postFor(
                        reply,
                        () -> leader.execute(
                                request, outcome -> reply.complete(Methods.pack(outcome)), Loops.nowMs()))));
    }

    CompletableFuture<Bytes> complain(Bytes body) {
        Complaints complaints = Messages.parse(Complaints.parser(), body);
        return serve(reply -> {
            leader.hear(complaints, Loops.nowMs());
            reply.complete(Bytes.EMPTY);
        });
    }

    CompletableFuture<Bytes> successors(Bytes body) {
        String node = Methods.unpack(body, String.class);
        return serve(reply -> reply.complete(Methods.pack(leader.successors(node, Loops.nowMs()))));
    }

    CompletableFuture<Bytes> hearOfInboxes(Bytes body) {
        Methods.OfInboxes told = Methods.unpack(body, Methods.OfInboxes.class);
        return serve(reply -> {
            leader.hearOfInboxes(told.node(), told.news());
            reply.complete(Bytes.EMPTY);
        });
    }

    CompletableFuture<Bytes> revision() {
        return serve(reply -> reply.complete(Methods.pack(state.config().revision())));
    }

    CompletableFuture<Bytes> preview(Bytes body) {
        Command.RampStart plan = Methods.unpack(body, Command.RampStart.class);
        return serve(reply -> askTraffic()
                .thenRun(() ->
                        postFor(reply, () -> reply.complete(Methods.pack(leader.preview(plan, Loops.nowMs()))))));
    }

    CompletableFuture<Bytes> status() {
        return serve(reply -> {
            CompletableFuture<?> summary = askSummary(STATUS_WAIT_MS);
            asked.add(new Asked(Loops.nowMs(), summary, reply));
            summary.thenRun(() -> post(this::answerStatuses));
            release(poll -> small());
        });
    }

    CompletableFuture<Bytes> trail(Bytes body) {
        Methods.TrailQuery query = Methods.unpack(body, Methods.TrailQuery.class);
        return serve(reply -> reply.complete(
                Methods.pack(state.trail(query.beforeRevision(), Math.min(query.limit(), MAX_TRAIL_ENTRIES)))));
    }

    CompletableFuture<Bytes> putChunk(Bytes body) {
        Decoder in = Methods.open(body);
        ControlEntry.JarChunk chunk = in.getJson(ControlEntry.JarChunk.class);
        return serve(reply -> replica.append(chunk.encode(in.getRest())).whenComplete((nothing, failure) -> {
            if (failure == null) {
                reply.complete(Bytes.EMPTY);
            } else {
                reply.completeExceptionally(
                        new RpcException(RpcException.Kind.NO_REPLY, "control did not confirm the chunk"));
            }
        }));
    }

    CompletableFuture<Bytes> getChunk(Bytes body) {
        ControlEntry.JarChunk chunk = Methods.unpack(body, ControlEntry.JarChunk.class);
        return serve(reply -> {
            int count = state.jarChunks(chunk.sha256());
            if (count == 0) {
                throw new RpcException(RpcException.Kind.FAILED, "the cluster has no jar " + chunk.sha256());
            }
            try {
                reply.complete(Methods.pack(count, shelf.get(chunk.sha256(), chunk.index())));
            } catch (IOException e) {
                boolean damaged = DamageException.isDamage(e);
                if (damaged) {
                    replica.damaged(e.toString());
                }
                reply.completeExceptionally(damaged ? notLeader() : e);
            }
        });
    }

    private void wake() {
        long nextMs = Loops.nowMs() + HOLD_MS;
        try {
            nextMs = leader.poll(Loops.nowMs());
            release(poll -> Loops.nowMs() - poll.sinceMs() >= HOLD_MS);
            answerStatuses();
        } finally {
            loop.schedule(locked(this::wake), nextMs - Loops.nowMs(), TimeUnit.MILLISECONDS);
        }
    }

    private void release(Predicate<Held> due) {
        Map<Boolean, List<Held>> split = held.stream().collect(Collectors.partitioningBy(due));
        held.clear();
        held.addAll(split.getOrDefault(false, List.of()));
        split.getOrDefault(true, List.of()).forEach(this::answer);
    }

    private void answer(Held poll) {
        Encoder out = writer.update(view(), poll.has(), poll.node())
                .putJson(leader.clockNews(Loops.nowMs()))
                .putJson(leader.takeErrands(poll.node()))
                .putJson(leader.fullNodes(Loops.nowMs()))
                .putBoolean(leader.disksAreAmple(Loops.nowMs()));
        // Only complaints make it so, and those begin with cluster version 3.
        if (leader.stalls(poll.node())) {
            out.putBoolean(true);
        }
        poll.reply().complete(out.bytes());
    }

    /** A status waits for fresh heartbeats: an old one could call a node caught up that has just been stopped. */
    private void answerStatuses() {
        long nowMs = Loops.nowMs();
        Map<Boolean, List<Asked>> split = asked.stream()
                .collect(Collectors.partitioningBy(status -> nowMs - status.sinceMs() >= STATUS_WAIT_MS
                        || (status.ledgerAnswered().isDone() && leader.heardAllSince(status.sinceMs(), nowMs))));
        List<Asked> ready = split.getOrDefault(true, List.of());
        if (!ready.isEmpty()) {
            Object report = leader.status(ready.get(ready.size() - 1).sinceMs(), nowMs);
            Bytes status = Methods.pack(
                    lost.areCertain()
                            ? Json.MAPPER.<ObjectNode>valueToTree(report).put("degraded", LostDecisions.WARNING)
                            : report);
            ready.forEach(each -> each.reply().complete(status));
            asked.removeIf(each -> each.reply().isDone());
        }
    }

    private CompletableFuture<?> prepareFor(Request request) {
        Command command = request.command();
        if (command instanceof Command.RampSet set
                && set.by() == Command.By.TRAFFIC
                && set.percent() > 0
                && set.percent() < 100) {
            return askTraffic();
        }
        if (leader.dependsOnBackfills(request)) {
            return ledger.waitingBackfills()
                    .orTimeout(LEDGER_WAIT_MS, TimeUnit.MILLISECONDS)
                    .exceptionally(unanswered -> List.of())
                    .thenAcceptAsync(leader::observeBackfills, this::post)
                    .thenCompose(observed -> askSummary(LEDGER_WAIT_MS));
        }
        return ControlLeader.dependsOnLedger(command)
                ? askSummary(LEDGER_WAIT_MS)
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<?> askSummary(long waitMs) {
        return observe(ledger.summary(), waitMs, summary -> leader.observe(summary, Loops.nowMs()));
    }

    private CompletableFuture<?> spreadLargeTenants() {
        return observe(
                ledger.traffic(), LEDGER_WAIT_MS, traffic -> leader.spreadLargeTenants(traffic, widenFromEvents));
    }

    private CompletableFuture<?> askTraffic() {
        return observe(ledger.traffic(), LEDGER_WAIT_MS, traffic -> leader.observeTraffic(traffic, Loops.nowMs()));
    }

    /** Never fails: the leader knows what to do without an answer. */
    private <T> CompletableFuture<?> observe(CompletableFuture<T> answer, long waitMs, Consumer<T> observer) {
        return answer.thenAcceptAsync(observer, this::post)
                .orTimeout(waitMs, TimeUnit.MILLISECONDS)
                .exceptionally(unanswered -> null);
    }

    private void askWhile(BooleanSupplier wanted, long everyMs, Runnable ask) {
        Runnable task = locked(() -> {
            if (wanted.getAsBoolean()) {
                ask.run();
            }
        });
        loop.scheduleWithFixedDelay(task, 0, everyMs, TimeUnit.MILLISECONDS);
    }

    private void append(Bytes entry, Runnable onDoubt) {
        replica.append(entry).whenComplete((nothing, failure) -> {
            if (failure != null) {
                post(onDoubt);
            }
        });
    }

    @SuppressWarnings("CollectionUndefinedEquality") // A call is equal only to itself.
    private CompletableFuture<Bytes> serve(Consumer<CompletableFuture<Bytes>> handler) {
        CompletableFuture<Bytes> reply = new CompletableFuture<>();
        calls.add(reply);
        reply.whenComplete((bytes, failure) -> calls.remove(reply));
        if (closed || calls.size() > MAX_CALLS) {
            reply.completeExceptionally(
                    closed ? notLeader() : new RpcException(RpcException.Kind.FAILED, "control is overloaded"));
            return reply;
        }
        postFor(reply, () -> handler.accept(reply));
        return reply;
    }

    /** Work for one call fails only that call. */
    private void postFor(CompletableFuture<Bytes> reply, Runnable work) {
        post(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
    }

    private void post(Runnable task) {
        loop.execute(locked(task));
    }

    private Runnable locked(Runnable task) {
        return () -> {
            synchronized (lock) {
                if (!closed) {
                    task.run();
                }
            }
        };
    }

    private void propose(Change change) {
        leader.propose(change);
    }

    private View view() {
        return new View(state.config(), state.roster(), state.timeline(), state.hold(), state.inboxes());
    }

    private boolean small() {
        return state.roster().seats().size() <= SMALL_CLUSTER;
    }
}
