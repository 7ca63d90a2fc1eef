package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.transport.TaskLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The middle step in a large cluster, where a gateway that called every leader would send an event or two in each call.
 * A gateway sends all its events for a block of logs to one node, which {@link RelayChoice} names. That node gathers them
 * with other gateways', and calls the block's leaders once a beat.
 */
final class Relay implements PartitionIngress {
    private static final long PERIOD_MS = 100;
    /**
     * Routers send 10 ms before a multiple of their period. So this is half a period after the gateways' round, and just
     * before one of this node's. A clock that is wrong costs an ack at most one period.
     */
    private static final long PHASE_MS = 37;

    private final EventRouter toLeaders;
    private final ScheduledExecutorService loop;
    private List<Gathered> gathered = new ArrayList<>();

    private record Gathered(Bytes events, CompletableFuture<Verdicts> answer) {}

    /**
     * @param toLeaders must not resend what a leader has looked at, so that a run is judged at one log time
     * @param loop that router's, so that none of its rounds comes between the runs of one beat
     */
    Relay(EventRouter toLeaders, ScheduledExecutorService loop) {
        this.toLeaders = toLeaders;
        this.loop = loop;
    }

    /** The run is one chunk of another router, which this one therefore keeps whole. */
    @Override
    public synchronized CompletableFuture<Verdicts> submit(int partition, Bytes events) {
        if (gathered.isEmpty()) {
            long waitMs = Math.floorMod(PHASE_MS - System.currentTimeMillis(), PERIOD_MS);
            loop.schedule(TaskLoop.guarded(this::passOn), waitMs, TimeUnit.MILLISECONDS);
        }
        Gathered run = new Gathered(events, new CompletableFuture<>());
        gathered.add(run);
        return run.answer;
    }

    private synchronized List<Gathered> take() {
        List<Gathered> runs = gathered;
        gathered = new ArrayList<>(runs.size());
        return runs;
    }

    private void passOn() {
        for (Gathered run : take()) {
            try {
                toLeaders
                        .submit(run.events, count(run.events), Map.of())
                        .thenAccept(result -> run.answer.complete(verdicts(result)));
            } catch (MalformedException e) {
                run.answer.complete(Verdicts.of(Verdicts.Outcome.MALFORMED));
            }
        }
    }

    private static int count(Bytes events) {
        int count = 0;
        for (EventReader event = new EventReader(events); event.next(); ) {
            count++;
        }
        return count;
    }

    private static Verdicts verdicts(BatchResult result) {
        // One reply cannot speak for a run that a split has divided between two logs.
        if (IntStream.range(1, result.size()).anyMatch(event -> result.loggedAtS(event) != result.loggedAtS(0))) {
            return Verdicts.of(Verdicts.Outcome.IN_DOUBT);
        }
        if (IntStream.range(0, result.size())
                .allMatch(event -> result.verdict(event) == Verdict.UNKNOWN && !result.wasInDoubt(event))) {
            return Verdicts.of(result.overloaded() ? Verdicts.Outcome.OVERLOADED : Verdicts.Outcome.NOT_LEADER);
        }
        byte[] codes = new byte[result.size()];
        Map<Integer, String> details = new HashMap<>();
        for (int event = 0; event < codes.length; event++) {
            codes[event] = result.mayHaveCounted(event)
                    ? Verdict.MAY_HAVE_COUNTED
                    : result.verdict(event).code();
            String problem = result.problem(event);
            if (problem != null) {
                details.put(event, problem);
            }
        }
        return new Verdicts(Verdicts.Outcome.JUDGED, result.loggedAtS(0), codes, details);
    }
}
