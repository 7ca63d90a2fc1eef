package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.LogDue;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Widths;
import dev.switchyard.server.api.reads.RowReads;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls behind {@code switchyard backup} and {@code switchyard restore}. */
public final class BackupRoutes {
    private final Charter charter;
    private final ClusterLink link;
    private final RemoteBackups ledger;
    private final RemoteAdjustments adjustments;
    private final LogDues logs;

    public BackupRoutes(Charter charter, ClusterLink link, RemoteLedger ledger) {
        this.charter = charter;
        this.link = link;
        this.ledger = ledger.backups();
        adjustments = ledger.adjustments();
        logs = new LogDues(this.ledger.calls().caller(), adjustments);
    }

    public List<Route> routes(RowReads reads) {
        return List.of(
                Route.get("/v1/backup", Access.READ_ALL, request -> start()),
                Route.get("/v1/backup/windows", Access.READ_ALL, request -> windows(request, reads))
                        .withQuery("after", "through", "format"),
                Route.get("/v1/backup/adjustments", Access.READ_ALL, request -> page(request, adjustments::frames))
                        .withQuery("after", "through"),
                Route.get("/v1/closed-logs", Access.READ_ALL, request -> closedLogs()),
                Route.post("/v1/restore", Access.OPERATE, this::restore)
                        .withQuery(
                                "backup", "offset", "nothing_lost", "clocks_jumped", "drop_late", "forgotten_through")
                        .withBody(RestoreSlice.MAX_BYTES, 4L * RestoreSlice.MAX_BYTES));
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
        return logs.ask()
                .thenCompose(dues -> ledger.history()
                        .thenCompose(history -> adjustments.cut().thenApply(cut -> start(history, cut, dues))));
    }

    private Response start(Optional<History> found, Cut cut, List<Optional<LogDue>> dues) {
        History history = found.orElseThrow(
                () -> new Problem(409, "this cluster has no history yet: it awaits a restore, or is still starting"));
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
        if (request.number("format", 0, Integer.MAX_VALUE, 0) < BackupFormat.FORMAT) {
            throw new Problem(
                    409,
                    "this backup command is older than the cluster, and could leave part of its history out; upgrade it");
        }
        return page(request, ledger::frames).thenCompose(page -> inPartsIfLarge(page, request, reads));
    }

    private static CompletableFuture<Response> page(
            Request request, BiFunction<Long, Long, CompletableFuture<Bytes>> frames) {
        return frames.apply(
                        request.number("after", 0, Long.MAX_VALUE, 0),
                        request.number("through", 0, Long.MAX_VALUE, Long.MAX_VALUE))
                .thenApply(page -> Response.of(200, "application/octet-stream", page));
    }

    private static CompletableFuture<Response> inPartsIfLarge(Response page, Request request, RowReads reads) {
        List<BackupRecord> records = BackupFormat.readFrames(page.body());
        return records.size() == 1 && records.get(0) instanceof BackupRecord.Sealed sealed && !sealed.isWhole()
                ? reads.answer(request, new BackupPartsQuery(sealed.header()))
                : CompletableFuture.completedFuture(page);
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
        RestoreSlice slice = new RestoreSlice(
                        backup,
                        request.number("offset", 0, Long.MAX_VALUE, 0),
                        request.flag("nothing_lost"),
                        request.flag("clocks_jumped"),
                        request.flag("drop_late"),
                        link.timeline().timeS(),
                        request.body())
                .withIdentitiesAfter(request.number("forgotten_through", 0, Long.MAX_VALUE, Long.MAX_VALUE));
        return ledger.restore(slice).thenApply(progress -> {
            if (progress.refusal() != null) {
                throw new Problem(409, progress.refusal());
            }
            return Response.json(progress);
        });
    }
}
