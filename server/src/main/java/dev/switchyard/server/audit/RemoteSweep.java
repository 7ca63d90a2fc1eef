package dev.switchyard.server.audit;

import dev.switchyard.core.restate.Sweep;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.partition.Replay;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has each log's leader compute its part of a sweep, all at once. See {@link KeptSweeps}. */
final class RemoteSweep implements Sweep {
    /** Long enough to outlast an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final RemoteRestating node;
    private final Replays replays;
    private final RemoteRestating.Recipe recipe;
    private final List<Task.Scope> scopes;
    private final Map<Integer, KeptSweeps.Whole> wholes = new TreeMap<>();
    private final CompletableFuture<Cost> computed = new CompletableFuture<>();
    private volatile boolean isClosed;

    /** @param scopes by log */
    RemoteSweep(
            RemoteRestating node, Replays replays, long run, RemoteRestating.Recipe recipe, List<Task.Scope> scopes) {
        this.node = node;
        this.replays = replays;
        this.recipe = recipe;
        this.scopes = scopes;
        node.orders(recipe, scopes, RowShare.ALL)
                .forEach(replay -> wholes.put(replay.partition(), new KeptSweeps.Whole(run, replay)));
        long beganMs = replays.nowMs();
        var unused = wholes.values().stream()
                .map(whole -> ask(whole, null)
                        .thenApply(in -> new Cost(in.getVarint(), in.getVarint(), replays.nowMs() - beganMs))
                        .whenComplete((cost, failure) ->
                                Optional.ofNullable(failure).ifPresent(computed::completeExceptionally)))
                .reduce(
                        CompletableFuture.completedFuture(new Cost(0, 0, 0)),
                        (some, more) -> some.thenCombine(more, RemoteSweep::together))
                .thenAccept(computed::complete);
    }

    private static Cost together(Cost one, Cost other) {
        return new Cost(
                one.rowBytes() + other.rowBytes(),
                Math.max(one.readS(), other.readS()),
                Math.max(one.tookMs(), other.tookMs()));
    }

    @Override
    public Cost await() {
        return node.await(computed);
    }

    @Override
    public Supplier<WindowTables> start(Window span, BucketSet buckets, RowShare rows) {
        KeptSweeps.Piece piece = new KeptSweeps.Piece(span, buckets, rows, recipe.maxBytes());
        List<Replay> orders =
                node
                        .orders(
                                recipe,
                                scopes.stream()
                                        .map(whole -> whole.piece(span, buckets))
                                        .toList(),
                                rows)
                        .stream()
                        .filter(order -> wholes.containsKey(order.partition()))
                        .toList();
        WindowTables again = new WindowTables(recipe.grainS());
        return node.ifFits(
                replays.run(
                        orders,
                        again,
                        order -> ask(Objects.requireNonNull(wholes.get(order.partition())), piece)
                                .thenApply(Decoder::getRest)),
                again);
    }

    private CompletableFuture<Decoder> ask(KeptSweeps.Whole whole, KeptSweeps.@Nullable Piece piece) {
        if (isClosed || !node.goesOn()) {
            return CompletableFuture.failedFuture(new Problem(503, "it was interrupted"));
        }
        return send(new KeptSweeps.Ask(whole, piece, false)).thenCompose(reply -> {
            Decoder in = new Decoder(reply);
            return switch (in.getByte()) {
                case KeptSweeps.NOT_YET -> ask(whole, piece);
                case KeptSweeps.TRY_AGAIN -> throw new Problem(503, "cannot compute it again: " + in.getString());
                default -> CompletableFuture.completedFuture(in);
            };
        });
    }

    private CompletableFuture<Bytes> send(KeptSweeps.Ask ask) {
        return replays.call(ask.whole().replay().partition(), KeptSweeps.METHOD, PATIENCE, Json.encode(ask));
    }

    /** If the leaders do not hear of it, they drop its rows after a while. */
    @Override
    public void close() {
        isClosed = true;
        for (KeptSweeps.Whole whole : wholes.values()) {
            var unused = send(new KeptSweeps.Ask(whole, null, true));
        }
    }
}
