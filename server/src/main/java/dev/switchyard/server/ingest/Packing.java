package dev.switchyard.server.ingest;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Run;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Sends a gateway's live runs to other nodes as {@link PackedRun}s, which have half the bytes. Its router keeps the rows, which it
 * needs to sort them again after a split. Backfills stay rows, since a leader's node also reads those for its lists.
 */
final class Packing {
    private static final ThreadLocal<RunPacker> PACKERS = ThreadLocal.withInitial(RunPacker::new);

    private final IntSupplier clusterVersion;
    private final BooleanSupplier bytesAreDear;

    /** @param bytesAreDear see {@link PeerTraffic} */
    Packing(IntSupplier clusterVersion, BooleanSupplier bytesAreDear) {
        this.bytesAreDear = bytesAreDear;
        this.clusterVersion = clusterVersion;
    }

    Carrier around(Carrier carrier) {
        return (address, runs) -> clusterVersion.getAsInt() < ClusterVersion.THIRD || !bytesAreDear.getAsBoolean()
                ? carrier.carry(address, runs)
                : carrier.carry(address, runs.stream().map(Packing::pack).toList()).stream()
                        .map(answer -> answer.thenApply(Packing::withoutBlame))
                        .toList();
    }

    /**
     * The gateway has made the run of valid events, so if a node cannot read it, that is no fault of theirs. As malformed they would
     * be refused as invalid, and their sender would drop them.
     */
    private static Verdicts withoutBlame(Verdicts verdicts) {
        return verdicts.outcome() == Verdicts.Outcome.MALFORMED ? Verdicts.of(Verdicts.Outcome.IN_DOUBT) : verdicts;
    }

    private static Run pack(Run run) {
        return new Run(run.partition(), PACKERS.get().pack(run.events()));
    }
}
