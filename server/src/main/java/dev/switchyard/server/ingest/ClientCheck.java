package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.RestCheck;
import dev.switchyard.routing.PartitionIngress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds what Java clients send to the rules that the HTTP port applies to data, and packs it as that port does. It stands at the
 * client port, so that events which a node has decoded itself are not parsed twice. Any thread may call it.
 */
public final class ClientCheck {
    /** Routers send no longer runs. With its pieces, one might pass {@link EventFormat#MAX_RUN_BYTES}. */
    private static final int MOST_PACKED_BYTES = 256 << 10;

    private static final ThreadLocal<Encoder> RUNS = ThreadLocal.withInitial(Encoder::new);

    @SuppressWarnings("ThreadLocalUsage") // Each is made for this object's table of pieces.
    private final ThreadLocal<RestCheck> checks = ThreadLocal.withInitial(RestCheck::new);

    private final GatewayPieces pieces = new GatewayPieces();
    private final RequestArrays arrays = new RequestArrays(Runtime.getRuntime().maxMemory() / 256);

    /**
     * The events that passed.
     *
     * @param rows lent until this thread's next check. They do not end with their pieces.
     * @param places theirs in what the client sent
     * @param of how many it sent
     */
    public record Passed(Bytes rows, PieceTable pieces, BitSet places, int of) {}

    /** For events that are stored before any log has seen them, so it checks all that a log does. Throws {@link MalformedException}. */
    public Passed onlyValid(Bytes events) {
        RestCheck check = restCheck();
        Encoder run = RUNS.get();
        run.truncate(0);
        BitSet places = new BitSet();
        int count = 0;
        for (EventReader event = new EventReader(events); event.next(); count++) {
            if (event.isValid() && check.problem(event) == null) {
                places.set(count);
                check.append(event, run);
            }
        }
        return new Passed(run.bytes(), check.pieces(), places, count);
    }

    /** Has the run judged, with a stand-in that no partition accepts in the place of each event that fails. */
    CompletableFuture<Verdicts> submit(PartitionIngress ingress, int partition, Bytes events) {
        Map<Integer, String> problems = new HashMap<>();
        Bytes checked;
        try {
            if (!hasAnyRest(events)) {
                return ingress.submit(partition, events);
            }
            checked = check(events, problems);
        } catch (MalformedException e) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.MALFORMED));
        }
        return ingress.submit(partition, checked).thenApply(verdicts -> {
            if (verdicts.outcome() == Verdicts.Outcome.JUDGED) {
                arrays.give(checked.array());
            }
            problems.putAll(verdicts.details());
            return new Verdicts(verdicts.outcome(), verdicts.loggedAtS(), verdicts.codes(), problems, verdicts.waits());
        });
    }

    private static boolean hasAnyRest(Bytes events) {
        for (EventReader event = new EventReader(events); event.next(); ) {
            if (event.restLength() > 0 || event.hasPackedRest()) {
                return true;
            }
        }
        return false;
    }

    private RestCheck restCheck() {
        PieceTable table = pieces.current();
        if (!checks.get().pieces().equals(table)) {
            checks.set(new RestCheck(table));
        }
        return checks.get();
    }

    private Bytes check(Bytes events, Map<Integer, String> problems) {
        RestCheck check = restCheck();
        PieceTable table = check.pieces();
        Encoder run = RUNS.get();
        run.truncate(0);
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {

            String problem = check.problem(event);
            if (problem != null) {
                problems.put(index, problem);
                appendStandIn(run);
            } else if (events.length() > MOST_PACKED_BYTES) {
                run.putRaw(event.plain());
            } else {
                check.append(event, run);
            }
        }
        byte[] own = arrays.take(run.putRaw(table.ending(run.bytes())).size());
        System.arraycopy(run.array(), 0, own, 0, run.size());
        return new Bytes(own, 0, run.size());
    }

    /** An event without names is invalid, so the partition's verdicts and counters keep their places. */
    private static void appendStandIn(Encoder run) {
        EventFormat.write(run, 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.utf8("-"), new Amount(), Bytes.EMPTY);
    }
}
