package dev.switchyard.server.partition;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Stock;
import dev.switchyard.storage.identity.Holdings;

/**
 * Tells a replica's growth from what it holds.
 *
 * @param keptLogS as retention asks
 */
record LogStocks(long rememberS, long keptLogS, long flushS) {
    /** A log is trimmed to a checkpoint, only every other flush, and up to a flush late. */
    private static final int FLUSHES_OF_TRIM_LAG = 3;

    /** @param replicaBytes of all its files */
    Growth.Log of(PartitionMachine machine, long replicaBytes) {
        IdentityCounts counts = machine.identities();
        Holdings holdings = counts.holdings();
        long spanS = holdings.parts().isEmpty() ? 0 : holdings.parts().get(0).ageS() + flushS;
        long identityBytes = Growth.DISK_BYTES_OF_AN_IDENTITY * counts.use().indexed()
                + Growth.DISK_BYTES_WITHOUT_INDEX
                        * (counts.stored() - counts.use().indexed());
        return new Growth.Log(
                new Stock(counts.stored(), spanS, holdings.eventsPerS(), rememberS + flushS),
                new Stock(
                        Math.max(0, replicaBytes - identityBytes),
                        machine.logSpanS(),
                        machine.logBytesPerS(),
                        keptLogS + FLUSHES_OF_TRIM_LAG * flushS));
    }
}
