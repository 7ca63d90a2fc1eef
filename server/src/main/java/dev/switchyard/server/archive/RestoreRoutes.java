package dev.switchyard.server.archive;

import dev.switchyard.conversion.archive.RelivedControl;
import dev.switchyard.conversion.archive.RunTaken;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The calls by which {@code switchyard restore} takes a new cluster through the last windows of an archive. */
public record RestoreRoutes(
        Charter charter, ControlPlane control, Partitions partitions, StoredLogs logs, GroupCaller caller) {
    private static final int TAKE = 121;
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final String CLOSED =
            "this cluster is closed, and awaits its restore; keep the event, and send it again once that has ended";

    /** Also has this node answer for the logs that it leads. */
    public List<Route> serve(RpcRegistry peerPort) {
        peerPort.register(TAKE, body -> take(new Decoder(body)));
        return List.of(
                Route.get("/v1/restore/past", Access.OPERATE, this::past).withQuery("cluster_version"),
                Route.post("/v1/restore/past", Access.OPERATE, this::command)
                        .withBody(RelivedControl.MAX_BYTES, 2L * RelivedControl.MAX_BYTES),
                Route.post("/v1/restore/events", Access.OPERATE, this::events)
                        .withQuery("log", "at")
                        .withBody(EventFormat.MAX_RUN_BYTES, 16L * EventFormat.MAX_RUN_BYTES));
    }

    /** Keeps senders out while the logs are in the past, where an event could be in time for a window that has long sealed. */
    public PartitionIngress gated(PartitionIngress ingress) {
        return !charter.awaitsRestore()
                ? ingress
                : (log, run) -> Past.holds(control.timeline(), control.past())
                        ? CompletableFuture.completedFuture(closed(run))
                        : ingress.submit(log, run);
    }

    /** For a read that would pass for whole without the backfills. */
    public static void requireEnded(ClusterLink link) {
        if (Past.isUnderWay(link.past())) {
            throw new Problem(
                    409, "this cluster's restore from an archive has not ended; if it has failed, run it again");
        }
    }

    private Verdicts closed(Bytes run) {
        Map<Integer, String> details = new HashMap<>();
        try {
            for (int left = PackedRun.count(run); left > 0; left--) {
                details.put(details.size(), CLOSED);
            }
        } catch (MalformedException e) {
            return Verdicts.of(Verdicts.Outcome.MALFORMED);
        }
        byte[] codes = new byte[details.size()];
        Arrays.fill(codes, Verdict.UNKNOWN.code());
        return new Verdicts(Verdicts.Outcome.JUDGED, control.timeline().timeS(), codes, details);
    }

    /** Every restore from an archive begins with this call. */
    private CompletableFuture<Response> past(Request request) {
        if (request.number("cluster_version", 0, Integer.MAX_VALUE, 0) < ClusterVersion.SECOND) {
            throw new Problem(
                    409, "this restore command is older than the cluster, and would lose corrections; upgrade it");
        }
        return CompletableFuture.completedFuture(
                Response.json(Stream.ofNullable(control.past()).toList()));
    }

    private CompletableFuture<Response> command(Request request) {
        Command command = request.json(Command.class);
        if (!(command instanceof Command.OfRestore)) {
            throw Problem.badRequest("that is no command of a restore");
        }
        if (!charter.awaitsRestore()) {
            throw new Problem(
                    409,
                    "this cluster was founded without --await-restore, so it may have answered for those windows already");
        }
        return control.executeForRestore(command, request.grant().name()).thenApply(outcome -> {
            if (!outcome.succeeded()) {
                throw new Problem(409, outcome.message());
            }
            return Response.json(Map.of());
        });
    }

    /** With no events, it only asks whether the log has that tick. */
    private CompletableFuture<Response> events(Request request) {
        Past past = control.past();
        if (past == null || (past.fedThroughS() == Past.ALL && !request.body().isEmpty())) {
            throw new Problem(past == null ? 503 : 409, "this node knows of no restore that is under way");
        }
        int log = (int) request.number("log", 0, charter.settings().logs() - 1, 0);
        Bytes head = new Encoder()
                .putVarint(log)
                .putVarint(request.number("at", 0, Long.MAX_VALUE, 0))
                .bytes();
        return caller.call(GroupId.partition(log), TAKE, PATIENCE, head, request.body())
                .thenApply(taken -> Response.of(200, Response.JSON, taken));
    }

    private CompletableFuture<Bytes> take(Decoder in) {
        int log = in.getInt();
        long atS = in.getVarint();

        Bytes run = in.getRest();
        if (!logs.leads(log)) {
            throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the log");
        }
        return logs.extent(log, 0)
                .thenCompose(now -> now.timeS() < atS
                        ? CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED))
                        : run.isEmpty() ? partitions.submit(log, run) : partitions.restore(log, atS, run))
                .thenApply(verdicts -> Json.encode(RunTaken.of(verdicts)));
    }
}
