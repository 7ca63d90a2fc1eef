package dev.switchyard.server.audit;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.restate.Restatement;
import dev.switchyard.core.restate.Sweep;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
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
    private final RowFiles files;
    private final BooleanSupplier isAllowed;
    private final BooleanSupplier isWanted;
    private final DraftRoom room;

    /**
     * What to ask of each log, but for its scope.
     *
     * @param asOfS by the span, the tick through which events count
     */
    record Recipe(String version, Build build, ToLongFunction<Window> asOfS, long grainS, long maxBytes) {}

    public RemoteRestating(
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            GroupCaller groups,
            Executor pool,
            RowFiles files,
            Limits limits,
            Caller caller) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        this.files = files;
        this.limits = limits;
        this.caller = caller;
        replays = new Replays(groups, pool);
        isAllowed = () -> true;
        isWanted = () -> true;
        room = new DraftRoom(() -> await(link.status()));
    }

    private RemoteRestating(RemoteRestating node, BooleanSupplier isAllowed, BooleanSupplier isWanted) {
        settings = node.settings;
        link = node.link;
        ledger = node.ledger;
        files = node.files;
        limits = node.limits;
        caller = node.caller;
        replays = node.replays;
        this.isAllowed = isAllowed;
        this.isWanted = isWanted;
        room = new DraftRoom(() -> await(link.status()));
    }

    /** For one operator's request. Once its token is revoked, it can only drop its draft. */
    RemoteRestating onlyWhile(BooleanSupplier allowed) {
        return onlyWhile(allowed, () -> true);
    }

    /** @param wanted once that fails, it stops waiting for sweeps */
    RemoteRestating onlyWhile(BooleanSupplier allowed, BooleanSupplier wanted) {
        return new RemoteRestating(this, allowed, wanted);
    }

    boolean goesOn() {
        return isAllowed.getAsBoolean() && isWanted.getAsBoolean();
    }

    /** Whether the ledger keeps long work, and the logs keep sweeps. */
    boolean hasLongWork() {
        return link.timeline().routing().clusterVersion() >= ClusterVersion.THIRD;
    }

    /** By the clock of its calls. */
    CompletableFuture<Void> pause(long spanMs) {
        return replays.pause(Duration.ofMillis(spanMs));
    }

    long nowMs() {
        return replays.nowMs();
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
            Settings settings,
            ClusterLink link,
            RemoteLedger ledger,
            GroupCaller groups,
            Executor pool,
            RowFiles files) {
        long pieceBytes = Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);
        Limits limits = new Limits(Long.getLong("switchyard.restateBytes", pieceBytes));
        return new RemoteRestating(settings, link, ledger, groups, pool, files, limits, new Caller() {});
    }

    <T> T await(CompletableFuture<T> answer) {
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
                    : Obstacle.passing(why);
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

    boolean seemsLoading(String version) {
        return link.jobs().versions().stream()
                .anyMatch(each -> each.name().equals(version) && each.stage() == JobVersion.Stage.LOADING);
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
        WorkStep ofWork = step instanceof Revise.OfWork sent ? sent.what() : null;
        if (step instanceof Revise.Stage slice) {
            room.admit(slice);
        } else if (ofWork instanceof WorkStep.Stage staged) {
            room.admit(staged.slice());
        } else if (step instanceof Revise.OfWork sent && ofWork instanceof WorkStep.Keep page) {
            room.admit(sent.work(), page.bytes().length);
        }
        return await(ledger.adjustments().revise(step));
    }

    @Override
    public Bytes pageOfWork(long id, Work.Shelf shelf, int page) {
        return await(ledger.work().page(id, shelf, page));
    }

    @Override
    public RowFiles files() {
        return files;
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
        return startReplay(ofSealed(version, build), scopes, rows);
    }

    @Override
    public Sweep startSweep(long run, String version, Build build, List<Task.Scope> scopes) {
        return startSweep(run, ofSealed(version, build), scopes);
    }

    private Recipe ofSealed(String version, Build build) {
        return new Recipe(version, build, settings::sealsAtS, settings.smallestS(), limits.pieceBytes());
    }

    /** @param scopes by log */
    Sweep startSweep(long run, Recipe recipe, List<Task.Scope> scopes) {
        requireAllowed();
        return hasLongWork()
                ? new RemoteSweep(this, replays, run, recipe, scopes)
                : Sweep.rereading(scopes, (some, rows) -> startReplay(recipe, some, rows));
    }

    private Supplier<WindowTables> startReplay(Recipe recipe, List<Task.Scope> scopes, RowShare rows) {
        requireAllowed();
        WindowTables again = new WindowTables(recipe.grainS);
        return ifFits(replays.run(orders(recipe, scopes, rows), again), again);
    }

    /** For those logs that can have such events. */
    List<Replay> orders(Recipe recipe, List<Task.Scope> scopes, RowShare rows) {
        Timeline known = link.timeline();
        return IntStream.range(0, scopes.size())
                .mapToObj(log -> new Replay(
                        log,
                        recipe.version,
                        recipe.build,
                        scopes.get(log),
                        recipe.asOfS.applyAsLong(scopes.get(log).window()),
                        recipe.grainS,
                        rows,
                        recipe.maxBytes))
                .filter(replay -> !replay.scope().buckets().isEmpty() && Replays.mayFindEvents(replay, known, settings))
                .toList();
    }

    Supplier<WindowTables> ifFits(CompletableFuture<Boolean> fits, WindowTables rows) {
        return () -> {
            if (!await(fits)) {
                throw new TooLarge();
            }
            return rows;
        };
    }
}
