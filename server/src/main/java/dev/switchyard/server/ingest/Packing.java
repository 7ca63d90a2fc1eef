package dev.switchyard.server.ingest;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Run;
import java.util.function.IntSupplier;

/**
 * Sends a gateway's live runs to other nodes as {@link PackedRun}s, which have half the bytes. Its router keeps the rows, which it
 * needs to sort them again after a split. Backfills stay rows, since a leader's node also reads those for its lists.
 */
final class Packing {
    private static final ThreadLocal<RunPacker> PACKERS = ThreadLocal.withInitial(RunPacker::new);

    private final IntSupplier clusterVersion;

    Packing(IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    Carrier around(Carrier carrier) {
        return (address, runs) -> carrier.carry(
                address,
                clusterVersion.getAsInt() < ClusterVersion.THIRD
                        ? runs
                        : runs.stream().map(Packing::pack).toList());
    }

    private static Run pack(Run run) {
        return new Run(run.partition(), PACKERS.get().pack(run.events()));
    }
}
