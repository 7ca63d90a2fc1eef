package dev.switchyard.server.inbox;

import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.Run;
import dev.switchyard.routing.StoreProtocol;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ingest.ClientCheck;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.BusyCores;
import dev.switchyard.server.overload.ClientTurns;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.transport.RpcRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Serves the {@link StoreProtocol}. An inbox holds a log's time until that log has taken each stored event, so nothing that a log
 * would refuse may get in. The client takes such events to their logs, which say what is wrong with them.
 */
public final class ClientStores {
    private final InboxService inboxes;
    private final ClusterLink link;
    private final NodeMetrics metrics;
    private final ClientCheck check = new ClientCheck();

    public ClientStores(InboxService inboxes, ClusterLink link, NodeMetrics metrics) {
        this.metrics = metrics;
        this.inboxes = inboxes;
        this.link = link;
    }

    /** @param loop for requests that have waited for their turn */
    public void serve(RpcRegistry clientPort, Turnstile turnstile, Executor loop) {
        BusyCores cores = new BusyCores(link::isSaidToStall);
        PartitionIngress inTurn = new ClientTurns(turnstile, (anyLog, events) -> store(events), loop);
        clientPort.register(
                StoreProtocol.STORE,
                request -> inTurn.submit(0, onlyRun(request))
                        .thenApply(verdicts -> new StoreProtocol.Reply(verdicts, cores.percent()).encode()));
        clientPort.register(StoreProtocol.NODES, request -> {
            IngestProtocol.open(request);
            return CompletableFuture.completedFuture(nodes().encode());
        });
    }

    private StoreProtocol.Nodes nodes() {
        return new StoreProtocol.Nodes(link.members().stream()
                .filter(member -> link.timeline().routing().clusterVersion() >= ClusterVersion.THIRD)
                .map(member -> new StoreProtocol.Node(member.clientAddress(), member.zone()))
                .toList());
    }

    private static Bytes onlyRun(Bytes request) {
        List<Run> runs = Run.decode(request);
        if (runs.size() != 1 || runs.get(0).events().length() > StoreProtocol.MAX_BYTES) {
            throw new MalformedException("an inbox takes one run, of at most " + StoreProtocol.MAX_BYTES + " bytes");
        }
        return runs.get(0).events();
    }

    private CompletableFuture<Verdicts> store(Bytes events) {
        InboxMachine inbox = inboxes.open();
        if (inbox == null) {
            return CompletableFuture.completedFuture(Verdicts.of(Outcome.NOT_LEADER));
        }
        ClientCheck.Passed passed = check.onlyValid(events);
        CompletableFuture<Receipt> receipt = new CompletableFuture<>();
        Bytes unstored = inbox.store(passed.rows(), passed.places().cardinality(), passed.pieces(), receipt);
        return receipt.thenApply(given -> verdicts(passed, unstored, given));
    }

    /** @param unstored has all that passed, if none is stored */
    private Verdicts verdicts(ClientCheck.Passed passed, Bytes unstored, Receipt receipt) {
        if (receipt.inDoubt()) {
            return Verdicts.of(Outcome.IN_DOUBT);
        }
        if (receipt.stored().isEmpty() && hasTimely(unstored)) {
            return Verdicts.of(Outcome.NO_ROOM);
        }
        metrics.countStoredForClient(receipt.stored().cardinality());
        byte[] codes = new byte[passed.of()];
        int place = -1;
        for (int valid = 0, count = passed.places().cardinality(); valid < count; valid++) {
            place = passed.places().nextSetBit(place + 1);
            codes[place] = (receipt.stored().get(valid) ? Verdict.STORED : Verdict.UNKNOWN).code();
        }
        return new Verdicts(Outcome.JUDGED, receipt.loggedByS(), codes);
    }

    /** Whether another inbox might store some. A client shuns a node without room, and a late event must not make it. */
    private boolean hasTimely(Bytes run) {
        long nowS = link.timeline().timeS();
        for (EventReader event = new EventReader(run); event.next(); ) {
            if (event.timeS() > nowS + Floors.SLACK_S - inboxes.settings.latenessS()
                    && event.timeS() < nowS + inboxes.settings.maxFutureS()) {
                return true;
            }
        }
        return false;
    }
}
