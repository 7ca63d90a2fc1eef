package dev.switchyard.server.partition;

import dev.switchyard.core.block.LongNames;
import dev.switchyard.core.partition.ParkingRoom;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.rows.RowFloods;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.ingest.refused.ListRoom;
import dev.switchyard.server.runtime.MemoryAccount;
import dev.switchyard.server.runtime.MemoryBudget;
import java.util.Collection;

/** Sizes the room that a node's partitions share for events from fast clocks. */
final class Parking {
    /** A quarter of a worker's heap, since workers hold these events and the node need not. */
    private static final long LIMIT_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 2);
    /** A replica holds up to five sets of them, and leaves the rest of its share for counting tenants. */
    private static final int SETS = 16;

    /** For all replicas. Their arrays double as they grow, and so take up to twice this. A small heap has little to spare. */
    private static final long DICTIONARY_BYTES = Math.min(
            Runtime.getRuntime().maxMemory() / 20, (Runtime.getRuntime().maxMemory() - (256L << 20)) / 10);

    private static final long LEAST_DICTIONARY_BYTES = Replica.GATHERED_BYTES / 2;

    private static final long VOUCHER_BYTES =
            Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

    private Parking() {}

    /** @param replicas a live view */
    static ParkingRoom room(MemoryBudget memory, Collection<PartitionMachine> replicas, ListRoom lists) {
        MemoryAccount account = memory.account(MemoryBudget.Use.PARKED_EVENTS);
        MemoryAccount rows = memory.account(MemoryBudget.Use.LIVE_ROWS);
        account.watch(() ->
                replicas.stream().mapToLong(PartitionMachine::heldParkedBytes).sum());
        return new ParkingRoom(
                LIMIT_BYTES,
                () -> replicas.stream().mapToLong(PartitionMachine::parkedBytes).sum(),
                () -> account.limitBytes() / SETS / Math.max(1, replicas.size()),
                () -> Math.max(LEAST_DICTIONARY_BYTES, DICTIONARY_BYTES / Math.max(1, replicas.size())),
                tenant -> account.reachedLimit(
                        LIMIT_BYTES,
                        "Tenant " + tenant + " has used its share, so its events for windows that have not opened get"
                                + " unknown. Its senders' clocks may be ahead."),
                tenant -> rows.reachedLimit(
                        "Tenant " + tenant + " is past " + LongNames.LIMIT + " or " + RowFloods.LIMIT
                                + ", so its events get unknown. Its senders may put an id in the meter or in a dimension."),
                lists::isFullFor,
                new Vouchers(VOUCHER_BYTES));
    }
}
