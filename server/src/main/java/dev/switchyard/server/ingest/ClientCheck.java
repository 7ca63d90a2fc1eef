package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.RestCheck;
import dev.switchyard.routing.PartitionIngress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds what Java clients send to the rules that the HTTP port applies to data. It stands at the client port, so that
 * events which a node has decoded itself are not parsed twice.
 */
final class ClientCheck {
    private ClientCheck() {}

    /** Has the run judged, with a stand-in that no partition accepts in the place of each event that fails. */
    static CompletableFuture<Verdicts> submit(PartitionIngress ingress, int partition, Bytes events) {
        Map<Integer, String> problems;
        try {
            problems = problems(events);
        } catch (MalformedException e) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.MALFORMED));
        }
        if (problems.isEmpty()) {
            return ingress.submit(partition, events);
        }
        return ingress.submit(partition, withStandIns(events, problems.keySet()))
                .thenApply(verdicts -> {
                    problems.putAll(verdicts.details());
                    return new Verdicts(verdicts.outcome(), verdicts.loggedAtS(), verdicts.codes(), problems);
                });
    }

    private static Map<Integer, String> problems(Bytes events) {
        Map<Integer, String> problems = new HashMap<>();
        RestCheck check = new RestCheck();
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {
            String problem = check.problem(event);
            if (problem != null) {
                problems.put(index, problem);
            }
        }
        return problems;
    }

    /** An event without names is invalid, so the partition's verdicts and counters keep their places. */
    private static Bytes withStandIns(Bytes events, Set<Integer> failed) {
        Encoder run = new Encoder(events.length());
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {
            if (failed.contains(index)) {
                EventFormat.write(
                        run, 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.utf8("-"), new Amount(), Bytes.EMPTY);
            } else {
                run.putRaw(event.array(), event.offset(), event.length());
            }
        }
        return run.bytes();
    }
}
