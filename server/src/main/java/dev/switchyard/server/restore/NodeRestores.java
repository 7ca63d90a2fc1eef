package dev.switchyard.server.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.restore.DownloadProgress;
import dev.switchyard.core.restore.LoadProgress;
import dev.switchyard.core.restore.NodeRestore;
import dev.switchyard.core.restore.NodeRestore.Stage;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Disk;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.runtime.IdentityRoom;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One node's part in a restore from state: what it does for the {@link RestoreDriver}, and the routes of {@code switchyard restore}. */
public final class NodeRestores implements AutoCloseable {
    /** A restore stops once it has waited so long for one node. That is time enough for a restart. */
    public static final Duration MOST_SILENCE = Duration.ofSeconds(Long.getLong("switchyard.restoreSilenceS", 120));

    static final int CHECK = 203;
    static final int LOAD = 204;
    static final int SWAP = 205;

    /** To the first member. */
    private static final int DRIVE = 206;

    /** Only a node of the restored cluster answers it. */
    private static final int RUNS = 208;

    private static final Duration CALL = Duration.ofSeconds(5);

    /** With no URL, it only asks how far the restore has come. */
    private record Order(@Nullable String url, @Nullable Long cut) {}

    private final RestoreFolder folder;
    private final ControlPlane control;
    private final Rpc rpc;
    private final LongSupplier mostIdentities;
    private final Runnable restart;
    private final RestoreDriver driver;
    private final ExecutorService disk =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("restore-disk", true));

    /** Null unless this node runs as one of the restored cluster. */
    private final @Nullable Heir restored;

    private volatile @Nullable Download trial;
    private volatile @Nullable Download download;
    private boolean swapping;

    /** @param restart closes the node and starts it again, on a thread of its own */
    public NodeRestores(
            RestoreFolder folder,
            ControlPlane control,
            Rpc rpc,
            RpcRegistry peerPort,
            LongSupplier mostIdentities,
            Runnable restart)
            throws IOException {
        this.folder = folder;
        this.control = control;
        this.rpc = rpc;
        this.mostIdentities = mostIdentities;
        this.restart = restart;
        driver = new RestoreDriver(folder, control, rpc);
        NodeRestore state = folder.read();
        restored = folder.heir();
        if (restored != null) {
            peerPort.register(RUNS, body -> CompletableFuture.completedFuture(Bytes.EMPTY));
        } else {
            peerPort.register(CHECK, body -> onDisk(body, this::check));
            peerPort.register(LOAD, body -> onDisk(body, this::load));
            peerPort.register(SWAP, body -> onDisk(body, this::swap));
            peerPort.register(
                    DRIVE,
                    body -> CompletableFuture.completedFuture(Json.encode(drive(Json.decode(body, Order.class)))));
        }
        if (state != null && state.getStage() == Stage.DECIDED) {
            driver.resume(state.getPlan());
        }
    }

    /** The plan that this node's cluster was restored by; null if none. */
    @Nullable
    RestorePlan restoredBy() {
        return restored == null ? null : restored.plan();
    }

    private interface Step {
        DownloadProgress take(RestorePlan plan) throws IOException;
    }

    private CompletableFuture<Bytes> onDisk(Bytes body, Step step) {
        RestorePlan plan = Messages.parse(RestorePlan.parser(), body);
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return Messages.bytes(step.take(plan));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                disk);
    }

    /** One that has stopped says so once. */
    private DownloadProgress check(RestorePlan plan) {
        Download running = trial;
        if (running == null || !running.plan().equals(plan)) {
            endTrial();
            running = new Download(Heir.of(plan, folder.founded().charter()), folder);
            trial = running;
        }
        File data = folder.founded().data().toFile();
        int neighbours = Math.max(1, Integer.getInteger(IdentityRoom.NEIGHBOURS_PROPERTY, 1));
        DownloadProgress progress = running.check(new Download.Room(
                (data.getUsableSpace() - Disk.reserveBytes(data)) / neighbours, mostIdentities.getAsLong()));
        if (progress.getStopped()) {
            endTrial();
        }
        return progress;
    }

    private void endTrial() {
        Optional.ofNullable(trial).ifPresent(Download::close);
        trial = null;
    }

    /** A download that has stopped says so once, and the next call begins it again. */
    private DownloadProgress load(RestorePlan plan) throws IOException {
        NodeRestore state = folder.read();
        if (state != null
                && (state.getPlan().getGeneration() > plan.getGeneration() || state.getStage() != Stage.DOWNLOADING)) {
            throw new RpcException(RpcException.Kind.FAILED, "the restore has gone on since");
        }
        Download running = download;
        if (running == null || !running.plan().equals(plan)) {
            endDownload();
            folder.begin(plan);
            running = new Download(Heir.of(plan, folder.founded().charter()), folder);
            download = running;
        }
        DownloadProgress progress = running.progress();
        if (progress.getStopped()) {
            endDownload();
        }
        return progress;
    }

    private void endDownload() {
        endTrial();
        Optional.ofNullable(download).ifPresent(Download::close);
        download = null;
    }

    /** A node that has not downloaded this plan, as with a new disk, starts empty and gets its groups from the others. */
    private DownloadProgress swap(RestorePlan plan) throws IOException {
        if (!swapping) {
            endDownload();
            folder.begin(plan);
            folder.write(plan, Stage.CLEARING);
            swapping = true;
            restart.run();
        }
        return DownloadProgress.getDefaultInstance();
    }

    /** For a plan that a restored node has told of. */
    void join(Bytes plan) {
        var unused = onDisk(plan, this::swap);
    }

    private LoadProgress drive(Order order) {
        return order.url == null ? driver.progress() : driver.ask(order.url, order.cut);
    }

    /** @param readings asks a group's leader, on whichever node */
    public List<Route> routes(Function<GroupId, CompletableFuture<Reading>> readings) {
        return List.of(
                Route.get("/v1/restore/state", Access.OPERATE, request -> answer(new Order(null, null), readings)),
                Route.post("/v1/restore/state", Access.OPERATE, request -> answer(orderOf(request), readings))
                        .withQuery("url", "cut"));
    }

    private static Order orderOf(Request request) {
        long cut = request.number("cut", 0, Long.MAX_VALUE, -1);
        String url = request.text("url");
        String objection = ArchiveUrl.objection(url);
        if (objection != null) {
            throw Problem.badRequest(objection);
        }
        return new Order(url, cut < 0 ? null : cut);
    }

    private CompletableFuture<Response> answer(Order order, Function<GroupId, CompletableFuture<Reading>> readings) {
        if (restored != null) {
            return howItStarts(restored, readings).thenApply(Response::json);
        }
        Member first = folder.founded().charter().founders().get(0);
        return rpc.call(first.peerAddress(), DRIVE, CALL, Json.encode(order))
                .thenApply(reply -> Response.of(200, Response.JSON, reply));
    }

    /** It ends only once every group has a tick of the present. A log in the past could take a resend for too early. */
    private CompletableFuture<LoadProgress> howItStarts(
            Heir heir, Function<GroupId, CompletableFuture<Reading>> readings) {
        List<CompletableFuture<String>> behind = heir.groups().stream()
                .map(group -> readings.apply(group)
                        .handle((reading, failure) -> failure == null
                                        && reading.timeS() >= heir.plan().getRestoredAtS()
                                ? ""
                                : group + " has not caught up yet"))
                .toList();
        List<CompletableFuture<String>> silent = control.members().stream()
                .map(member -> rpc.call(member.peerAddress(), RUNS, CALL, Bytes.EMPTY)
                        .handle((runs, failure) -> failure == null ? "" : member.name()))
                .toList();
        LoadProgress starting = LoadProgress.of(LoadProgress.Stage.STARTING, heir.plan());
        return firstOf(behind).thenCompose(why -> {
            if (why.isEmpty()) {
                return CompletableFuture.completedFuture(LoadProgress.of(LoadProgress.Stage.DONE, heir.plan()));
            }
            ClockTrouble clock = control.clockTrouble();
            return firstOf(silent)
                    .thenApply(node -> node.map(starting::waitingFor)
                            .orElse(starting.because(clock != null && clock.stopped() ? clock.message() : why.get())));
        });
    }

    /** The first that is not empty, once all are there. */
    private static CompletableFuture<Optional<String>> firstOf(List<CompletableFuture<String>> texts) {
        return CompletableFuture.allOf(texts.toArray(CompletableFuture[]::new))
                .thenApply(all -> texts.stream()
                        .map(CompletableFuture::join)
                        .filter(text -> !text.isEmpty())
                        .findFirst());
    }

    @Override
    public void close() {
        driver.close();
        disk.shutdown();
        endDownload();
    }
}
