package dev.switchyard.server.audit;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.restate.Restatement;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.PartlyRestored;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.GroupCaller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gives restating the ledger and the logs, wherever they are led. */
public final class RemoteRestating implements RestateHost {
    /** Whoever restates: by default a thread, which blocks. */
    public interface Caller {
        default <T> T await(CompletableFuture<T> answer) {
            return answer.join();
        }

        default long newId() {
            return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        }
    }

    private record Sink(long limitBytes, ObjIntConsumer<Bytes> blocks) implements RowSink {
        @Override
        public void add(int window, Bytes block) {
            blocks.accept(block, window);
        }
    }

    static final String REVOKED = "the token has been revoked";

    final RemoteLedger ledger;

    private final Settings settings;
    private final ClusterLink link;
    private final Replays replays;
    private final Limits limits;
    private final Caller caller;
    private final BooleanSupplier isAllowed;
    private final DraftRoom room;

    public RemoteRestating(
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            GroupCaller groups,
            Executor pool,
            Limits limits,
            Caller caller) {
        this(settings, link, ledger, new Replays(groups, pool), limits, caller, () -> true);
    }

    private RemoteRestating(
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            Replays replays,
            Limits limits,
            Caller caller,
            BooleanSupplier isAllowed) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        this.limits = limits;
        this.caller = caller;
        this.replays = replays;
        this.isAllowed = isAllowed;
        room = new DraftRoom(() -> await(link.status()));
    }

    /** For one operator's request. Once its token is revoked, it can only drop its draft. */
    RemoteRestating onlyWhile(BooleanSupplier allowed) {
        return new RemoteRestating(settings, link, ledger, replays, limits, caller, allowed);
    }

    CompletableFuture<Void> requireSameKeys(Restatement restatement, Target target) {
        return new LevelKeyTrial(settings, link, ledger, replays)
                .requireToRestate(restatement.version(), restatement.build(), target.span());
    }

    private void requireAllowed() {
        if (!isAllowed.getAsBoolean()) {
            throw Obstacle.refused(REVOKED);
        }
    }

    static RemoteRestating blocking(
            Settings settings, ClusterLink link, RemoteLedger ledger, GroupCaller groups, Executor pool) {
        long pieceBytes = Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);
        Limits limits = new Limits(Long.getLong("switchyard.restateBytes", pieceBytes));
        return new RemoteRestating(settings, link, ledger, groups, pool, limits, new Caller() {});
    }

    private <T> T await(CompletableFuture<T> answer) {
        try {
            return caller.await(answer);
        } catch (CompletionException e) {
            Throwable cause = Futures.cause(e);
            if (cause instanceof RowSink.TooLarge || cause instanceof TooLarge) {
                throw new TooLarge();
            }
            String why = String.valueOf(cause.getMessage());
            throw cause instanceof Problem problem && problem.response().status() == 409
                    ? Obstacle.refused(why)
                    : Obstacle.unsure(why);
        }
    }

    @Override
    public Settings settings() {
        return settings;
    }

    @Override
    public Limits limits() {
        return limits;
    }

    @Override
    public Timeline timeline() {
        return link.timeline();
    }

    @Override
    public Map<String, Build> builds() {
        return link.builds();
    }

    @Override
    public Map<String, Build> keptBuilds() {
        return link.keptBuilds();
    }

    @Override
    public Outcome keepBuild(String version, String build) {
        return await(link.keepBuild(version, build));
    }

    @Override
    public long newId() {
        return caller.newId();
    }

    @Override
    public Cut cut() {
        return await(ledger.adjustments().cut());
    }

    @Override
    public History history() {
        return await(ledger.history());
    }

    @Override
    public Cut revise(Revise step) {
        if (!(step instanceof Revise.Drop)) {
            requireAllowed();
        }
        if (step instanceof Revise.Stage slice) {
            room.admit(slice);
        }
        return await(ledger.adjustments().revise(step));
    }

    @Override
    public AdjustmentSpan.Page firstPage(AdjustmentSpan span) {
        return await(ledger.adjustmentsOf(span));
    }

    @Override
    public List<WindowRows> read(
            Window first, int count, Selection rows, long limitBytes, ObjIntConsumer<Bytes> blocks) {
        return await(ledger.read(first, count, rows, new Sink(limitBytes, blocks))).stream()
                .map(WindowRead::rows)
                .toList();
    }

    @Override
    public GuardedSides guardedSides(Window window, Bytes rows) {
        return await(ledger.guardedSides(window, rows));
    }

    @Override
    public boolean followsItsParts(Window window) {
        return await(new PartlyRestored(ledger, settings).followsItsParts(window));
    }

    @Override
    public void requireLogsFrom(int logs, long fromS) {
        IntStream.range(0, logs)
                .mapToObj(log -> replays.requireLogFrom(log, fromS))
                .toList()
                .forEach(this::await);
    }

    @Override
    public Supplier<WindowTables> startReplay(String version, Build build, List<Task.Scope> scopes, RowShare rows) {
        requireAllowed();
        List<Replay> orders = IntStream.range(0, scopes.size())
                .mapToObj(log -> new Replay(
                        log,
                        version,
                        build,
                        scopes.get(log),
                        settings.sealsAtS(scopes.get(log).window()),
                        settings.smallestS(),
                        rows,
                        limits.pieceBytes()))
                .filter(replay -> Replays.mayFindEvents(replay, link.timeline(), settings))
                .toList();
        WindowTables again = new WindowTables(settings.smallestS());
        CompletableFuture<Boolean> fits = replays.run(orders, again);
        return () -> {
            if (!await(fits)) {
                throw new TooLarge();
            }
            return again;
        };
    }
}
