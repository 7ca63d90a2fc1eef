package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.EventRouter;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.PartitionIngress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The middle step in a large cluster, where a gateway that called every leader would send an event or two in each call.
 * A gateway sends all its events for a block of partitions to one node, which gathers them with other gateways' and calls
 * that block's leaders. That node is the leader of one of the block's partitions, so an election replaces a dead one.
 */
final class Relay implements PartitionIngress {
    private static final int BLOCK_PARTITIONS = 64;
    /** More would spread a block's load further, and gather less. */
    private static final int RELAYS_PER_BLOCK = 8;

    private final EventRouter toLeaders;

    /** @param toLeaders must not resend what a leader has looked at, so that a run is judged at one log time */
    Relay(EventRouter toLeaders) {
        this.toLeaders = toLeaders;
    }

    /** Names, in place of each partition's leader, the relay that this gateway uses for it. */
    static Leaders chosenBy(String gateway, IntSupplier logs, Leaders leaders) {
        int choice = Math.floorMod(gateway.hashCode(), RELAYS_PER_BLOCK);
        return partition -> {
            int first = partition.value() / BLOCK_PARTITIONS * BLOCK_PARTITIONS;
            int size = Math.min(BLOCK_PARTITIONS, Math.max(logs.getAsInt(), partition.value() + 1) - first);
            return leaders.leader(GroupId.partition(first + choice * size / RELAYS_PER_BLOCK));
        };
    }

    /** The run is one chunk of another router, which this one therefore keeps whole. */
    @Override
    public CompletableFuture<Verdicts> submit(int partition, Bytes events) {
        int count = 0;
        for (EventReader event = new EventReader(events); event.next(); ) {
            count++;
        }
        return toLeaders.submit(events, count, Map.of()).thenApply(Relay::verdicts);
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
