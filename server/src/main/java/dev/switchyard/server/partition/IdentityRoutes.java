package dev.switchyard.server.partition;

import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.backup.IdentityTransfer.Progress;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.core.partition.Recall;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.IdentityPage.Place;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls by which a planned move takes identities out of one cluster's logs, and puts them into the next one's. */
public record IdentityRoutes(Charter charter, Partitions partitions, GroupCaller caller) {
    private static final int READ = 110;
    private static final int TAKE = 111;
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** Also has this node answer for the logs that it leads. Only an operator may read, since a page has the cluster's key. */
    public List<Route> serve(RpcRegistry peerPort) {
        peerPort.register(READ, body -> read(new Decoder(body)));
        peerPort.register(TAKE, body -> take(new Decoder(body)));
        peerPort.register(Recalls.METHOD, body -> {
            Decoder in = new Decoder(body);
            return led(in.getInt()).recall(Recall.decode(in.getRest()));
        });
        return List.of(
                Route.get("/v1/backup/identities", Access.OPERATE, this::backUp).withQuery("log", "from"),
                Route.post("/v1/restore/identities", Access.OPERATE, this::restore)
                        .withQuery("log")
                        .withBody(IdentityTransfer.MAX_ARRIVAL_BYTES, 4L * IdentityTransfer.MAX_ARRIVAL_BYTES));
    }

    private CompletableFuture<Response> backUp(Request request) {
        Place from;
        try {
            String text = request.optional("from");
            from = text == null ? Place.START : HeldIdentities.placeOf(text);
        } catch (IllegalArgumentException | MalformedException e) {
            throw Problem.badRequest("'from' must be what the last page gave");
        }
        return call(request, READ, from.write(new Encoder()).bytes())
                .thenApply(page -> Response.of(200, "application/octet-stream", page));
    }

    private CompletableFuture<Response> restore(Request request) {
        if (!charter.awaitsRestore()) {
            throw new Problem(409, "this cluster was not founded with --await-restore");
        }
        try {
            Arrival.read(new Decoder(request.body()));
        } catch (MalformedException e) {
            throw Problem.badRequest("these are not identities from a backup: " + e.getMessage());
        }
        return call(request, TAKE, request.body())
                .thenApply(progress -> Response.of(200, "application/json", progress));
    }

    private CompletableFuture<Bytes> call(Request request, int method, Bytes body) {
        int log = (int) request.number("log", 0, charter.settings().partitions() - 1, 0);
        return caller.call(
                GroupId.partition(log),
                method,
                PATIENCE,
                new Encoder().putVarint(log).bytes(),
                body);
    }

    private CompletableFuture<Bytes> read(Decoder in) {
        PartitionMachine machine = led(in.getInt());
        Place from = Place.read(in);
        return machine.asLeader(this::hold)
                .thenApplyAsync(held -> held.page(from).encode(), partitions.background());
    }

    private HeldIdentities hold(PartitionState state, DiskIdentityStore store) {
        if (!state.routing().closed()) {
            // The backup would have the identities of events that it lacks.
            throw new RpcException(RpcException.Kind.FAILED, "the cluster is not closed to events");
        }
        long index = state.allIdentitiesThrough();
        if (index < 0) {
            throw new RpcException(RpcException.Kind.FAILED, "the log's newest identities are not in its files yet");
        }
        return HeldIdentities.of(charter, state, store, index);
    }

    /** One with no identities only asks how far the log has come. */
    private CompletableFuture<Bytes> take(Decoder in) {
        int log = in.getInt();
        PartitionMachine machine = led(log);
        Arrival arrival = Arrival.read(in);
        boolean full = partitions.isFull(log);
        CompletableFuture<Void> logged = full || arrival.identities().count() == 0
                ? CompletableFuture.completedFuture(null)
                : machine.append(new PartitionEntry.Barrier(arrival));
        return logged.thenCompose(committed -> machine.asLeader((state, store) -> Json.encode(new Progress(
                state.arrived().positionIn(arrival.backup()), state.routing().logs(charter.settings()), full))));
    }

    private PartitionMachine led(int log) {
        if (!partitions.leads(log)) {
            throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the log");
        }
        return partitions.machine(log);
    }
}
