package dev.switchyard.server.ledger;

import dev.switchyard.conversion.archive.ClusterCut;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupParser;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.EraBuilds;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Widths;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.archive.RestoreRoutes;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls behind {@code switchyard backup} and {@code switchyard restore}. */
public final class BackupRoutes {
    private static final int FIRST_TICK_TRIES = 50;
    private static final long FIRST_TICK_PAUSE_MS = 100;

    private final Charter charter;
    private final ClusterLink link;
    private final RemoteBackups ledger;
    private final RemoteAdjustments adjustments;
    private final LogDues logs;

    /** See {@link ClusterCut}. */
    public record Standing(BackupRecord.Start start, List<BackfillCursor> recorded, long inheritedThroughS) {}

    public BackupRoutes(Charter charter, ClusterLink link, RemoteLedger ledger) {
        this.charter = charter;
        this.link = link;
        this.ledger = ledger.backups();
        adjustments = ledger.adjustments();
        logs = new LogDues(this.ledger.calls().caller(), adjustments);
    }

    /** The start of a backup that asks no log, since an archive has their events. */
    public CompletableFuture<Standing> standing() {
        return ledger.history()
                .thenCompose(history -> adjustments
                        .cut()
                        .thenCombine(
                                ledger.inheritedThroughS(),
                                (cut, inheritedS) -> new Standing(
                                        new BackupRecord.Start(
                                                        charter.clusterId(),
                                                        charter.settings(),
                                                        link.retention(),
                                                        required(history).with(Era.Corrections.of(cut)),
                                                        cut.newest(),
                                                        0,
                                                        cut.unfinished())
                                                .withMarks(cut.marks()),
                                        cut.cursors(),
                                        charter.awaitsRestore() ? Math.max(0, inheritedS.orElseThrow()) : 0)));
    }

    public CompletableFuture<List<Stint>> stints() {
        return ledger.stints();
    }

    private static History required(Optional<History> found) {
        return found.orElseThrow(
                () -> new Problem(409, "this cluster has no history yet: it awaits a restore, or is still starting"));
    }

    /** The frames of the next windows. */
    public CompletableFuture<Response> windows(RowReads reads, Grant reader, long afterPosition, long throughPosition) {
        return ledger.frames(afterPosition, throughPosition)
                .thenCompose(frames -> inPartsIfLarge(frames, reads, reader));
    }

    public CompletableFuture<Bytes> adjustments(long afterPosition, long throughPosition) {
        return adjustments.frames(afterPosition, throughPosition);
    }

    public List<Route> routes(RowReads reads) {
        return List.of(
                Route.get("/v1/backup", Access.READ_ALL, request -> start()),
                Route.get("/v1/backup/windows", Access.READ_ALL, request -> windows(request, reads))
                        .withQuery("after", "through", "format"),
                Route.get(
                                "/v1/backup/adjustments",
                                Access.READ_ALL,
                                request -> page(request, this::adjustments).thenApply(BackupRoutes::response))
                        .withQuery("after", "through"),
                Route.get("/v1/ancestors", Access.INGEST, request -> ancestors()),
                Route.get("/v1/closed-logs", Access.READ_ALL, request -> closedLogs()),
                Route.post("/v1/confirm-restore", Access.OPERATE, this::confirm)
                        .withQuery("corrections", "resends", "backfills"),
                Route.post("/v1/restore", Access.OPERATE, this::restore)
                        .withQuery(
                                "backup", "offset", "nothing_lost", "clocks_jumped", "drop_late", "forgotten_through")
                        .withBody(RestoreSlice.MAX_BYTES, 4L * RestoreSlice.MAX_BYTES));
    }

    private CompletableFuture<Response> confirm(Request request) {
        boolean corrections = request.flag("corrections");
        boolean resends = request.flag("resends");
        boolean backfills = request.flag("backfills");
        return ledger.history()
                .thenApply(BackupRoutes::required)
                .thenCompose(restored -> adjustments.cut())
                .thenCompose(before -> {
                    List<Flaw.Cause> causes = unconfirmed(before)
                            .map(Flaw::cause)
                            .filter(cause -> switch (cause) {
                                case RESENDS -> resends;
                                case UNLISTED_BACKFILLS -> backfills;
                                default -> corrections;
                            })
                            .toList();
                    return causes.isEmpty()
                            ? CompletableFuture.completedFuture(before)
                            : adjustments.revise(new Revise.ConfirmRestore(causes));
                })
                .thenApply(after -> Response.json(Map.of(
                        "still_in_doubt", unconfirmed(after).map(Flaw::describe).toList())));
    }

    private static Stream<Flaw> unconfirmed(Cut cut) {
        return cut.unfinished().flaws().stream().filter(Flaw::awaitsWord);
    }

    private CompletableFuture<Response> ancestors() {
        return ledger.history()
                .thenApply(history -> Response.json(Map.of(
                        "cluster_ids",
                        required(history).movedFrom().stream()
                                .flatMap(era -> Stream.ofNullable(era.clusterId()))
                                .toList(),
                        "lost_after",
                        required(history).lostAfter(charter.settings()))));
    }

    private CompletableFuture<Response> closedLogs() {
        return logs.ask()
                .thenApply(dues -> Response.json(Map.of(
                        "closed",
                        dues.stream()
                                .flatMap(Optional::stream)
                                .filter(LogDue::closed)
                                .count())));
    }

    /** The logs speak first, so that whatever they vouch for is in the history that is read after them. */
    private CompletableFuture<Response> start() {
        RestoreRoutes.requireEnded(link);
        return logs.ask()
                .thenCompose(dues -> ledger.history()
                        .thenCompose(history -> adjustments.cut().thenApply(cut -> start(history, cut, dues))));
    }

    private Response start(Optional<History> found, Cut cut, List<Optional<LogDue>> dues) {
        History history = required(found);
        if (history.newest().routing().clusterVersion() >= ClusterVersion.SECOND) {
            history = history.with(link.jobs());
        }
        long sealedS = history.newest().sealedThroughS();
        int logsAhead = (int) dues.stream()
                .filter(due -> due.map(LogDue::dueS).orElse(LogDue.UNKNOWN) > sealedS)
                .count();
        return Response.json(new BackupRecord.Start(
                charter.clusterId(),
                charter.settings(),
                link.retention(),
                history.with(Era.Corrections.of(cut)),
                cut.newest(),
                logsAhead,
                cut.unfinished(),
                waiting(
                        dues,
                        cut.cursors(),
                        Math.max(history.newest().timeS(), link.timeline().timeS())),
                (int) dues.stream().filter(Optional::isEmpty).count(),
                history.newest().routing().closed()
                        && dues.stream()
                                .allMatch(due -> due.filter(LogDue::closed).isPresent())));
    }

    private List<WaitingBackfills> waiting(List<Optional<LogDue>> dues, List<BackfillCursor> cursors, long nowS) {
        Widths widths = link.timeline().routing().widths();
        BucketSet unheard = BucketSet.of(BucketSet.ALL.stream()
                .filter(bucket -> BackfillBacklog.logsOf(bucket, charter.settings(), dues.size(), widths.of(bucket))
                        .anyMatch(log -> dues.get(log).isEmpty())));
        Stream<WaitingBackfills> heard = IntStream.range(0, dues.size())
                .boxed()
                .flatMap(log -> dues.get(log).stream()
                        .flatMap(due -> due.waiting().stream())
                        .map(each -> each.after(cursors.get(log))));
        return WaitingBackfills.merged(Stream.concat(heard, Stream.of(WaitingBackfills.unknown(unheard, nowS)))
                .toList());
    }

    /** An older command leaves out what it does not know, and calls its file whole. All of them ask for windows. */
    private CompletableFuture<Response> windows(Request request, RowReads reads) {
        if (request.number("format", 0, Integer.MAX_VALUE, 0)
                < BackupFormat.neededAt(link.timeline().routing().clusterVersion())) {
            throw new Problem(
                    409,
                    "this backup command is older than the cluster, and could leave part of its history out; upgrade it");
        }
        return page(request, (after, through) -> windows(reads, request.grant(), after, through));
    }

    private static <T> T page(Request request, BiFunction<Long, Long, T> frames) {
        return frames.apply(
                request.number("after", 0, Long.MAX_VALUE, 0),
                request.number("through", 0, Long.MAX_VALUE, Long.MAX_VALUE));
    }

    private static Response response(Bytes frames) {
        return Response.of(200, "application/octet-stream", frames);
    }

    private static CompletableFuture<Response> inPartsIfLarge(Bytes frames, RowReads reads, Grant reader) {
        List<BackupRecord> records = BackupFormat.readFrames(frames);
        return records.size() == 1 && records.get(0) instanceof BackupRecord.Sealed sealed && !sealed.isWhole()
                ? reads.inLargeTurn(reader.name(), new BackupPartsQuery(sealed.header()))
                : CompletableFuture.completedFuture(response(frames));
    }

    /** The ledger takes nothing before its first tick, which the first slice has only just let through. */
    private CompletableFuture<RestoreProgress> offer(RestoreSlice slice, int tries) {
        return ledger.restore(slice)
                .thenCompose(progress -> progress.foundedS() > 0 || tries == 1
                        ? CompletableFuture.completedFuture(progress)
                        : ledger.calls()
                                .caller()
                                .pause(FIRST_TICK_PAUSE_MS)
                                .thenCompose(paused -> offer(slice, tries - 1)));
    }

    /** The code that this cluster gives a backfill from before its founding. */
    private @Nullable String billerOfThePast() {
        Routing routing = link.timeline().routing();
        return routing.clusterVersion() < ClusterVersion.SECOND
                ? null
                : EraBuilds.of(link.jobs(), routing)
                        .billers()
                        .get(routing.epochs().get(0).owner(0));
    }

    /** At the first cluster version, the ledger cannot record what a file may lack, or whose code billed it. A restore that is under way goes on. */
    static CompletableFuture<?> requireDoubtsCanBeKept(
            RestoreSlice slice, Routing routing, Supplier<CompletableFuture<Long>> ledgersEpoch) {
        if (slice.offset() > 0
                || slice.bytes().isEmpty()
                || (slice.nothingLost() && routing.neverOpened() && isClosedAtFirstVersion(slice))) {
            return CompletableFuture.completedFuture(null);
        }
        Epoch raised = routing.epochs().stream()
                .filter(epoch -> epoch.clusterVersion() >= ClusterVersion.SECOND)
                .findFirst()
                .orElseThrow(() -> new Problem(
                        409, "an earlier release founded this cluster; first run `switchyard upgrade finalize`"));
        return ledgersEpoch.get().thenAccept(epoch -> {
            // A ledger with no epoch gets them all before its first tick.
            if (epoch > 0 && epoch < raised.number()) {
                throw new Problem(503, "the ledger has yet to hear of `upgrade finalize`");
            }
        });
    }

    /** False also if the slice ends before the file has said so. */
    private static boolean isClosedAtFirstVersion(RestoreSlice first) {
        BackupParser parser = new BackupParser();
        try {
            parser.feed(first.bytes(), record -> {});
        } catch (MalformedException e) {
            throw new Problem(409, String.valueOf(e.getMessage()));
        }
        BackupRecord.Start start = parser.start();
        return start != null && !start.predatesClosing() && start.clusterVersion() < ClusterVersion.SECOND;
    }

    private CompletableFuture<Response> restore(Request request) {
        String backup = request.text("backup");
        if (!backup.matches("[0-9a-f]{64}")) {
            throw Problem.badRequest("'backup' must be the file's SHA-256, in lower-case hex");
        }
        // Windows count as complete from this log time on, so it must not be an old one.
        ClockTrouble trouble = link.clockTrouble();
        if (!link.isInTouch() || (trouble != null && trouble.stopped())) {
            throw new Problem(503, trouble == null ? "this node has not heard the log time lately" : trouble.message());
        }
        Past past = link.past();
        if (past != null && !past.ticks().isEmpty() && !past.backup().equals(backup)) {
            throw new Problem(409, "this cluster has begun to restore an archive");
        }
        RestoreSlice slice = new RestoreSlice(
                        backup,
                        request.number("offset", 0, Long.MAX_VALUE, 0),
                        request.flag("nothing_lost"),
                        request.flag("clocks_jumped"),
                        request.flag("drop_late"),
                        link.timeline().timeS(),
                        request.body())
                .withIdentitiesAfter(request.number("forgotten_through", 0, Long.MAX_VALUE, Long.MAX_VALUE))
                .withHeir(request.flag("nothing_lost") ? billerOfThePast() : null);
        return requireDoubtsCanBeKept(
                        slice,
                        link.timeline().routing(),
                        () -> adjustments.cut().thenApply(Cut::epoch))
                .thenCompose(ready -> link.beginRestoreOfFile())
                .thenCompose(begun -> offer(slice, FIRST_TICK_TRIES))
                .thenApply(progress -> {
                    if (progress.refusal() != null) {
                        throw new Problem(409, progress.refusal());
                    }
                    return Response.json(progress);
                });
    }
}
