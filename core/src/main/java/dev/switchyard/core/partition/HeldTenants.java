package dev.switchyard.core.partition;

import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * The tenants whose events wait because they have made too many rows, until the ledger has those. A worker that was still
 * behind would notice the next flood too late. No log's meaning depends on it.
 */
final class HeldTenants {
    /** In case a version is stuck. */
    private static final long MOST_HELD_S = 60;

    private final Settings settings;
    private final Set<String> tenants = new HashSet<>();
    private final BitSet buckets = new BitSet();
    private long heldAtS;

    HeldTenants(Settings settings) {
        this.settings = settings;
    }

    void hold(String tenant, long logTimeS) {
        heldAtS = logTimeS;
        tenants.add(tenant);
        buckets.set(Partitioner.bucket(tenant));
    }

    /** @param committedS the tick through which the ledger has every owner's commits */
    void release(long committedS, long logTimeS) {
        if ((committedS > heldAtS && settings.flushesBetween(heldAtS, committedS))
                || logTimeS > heldAtS + MOST_HELD_S) {
            tenants.clear();
            buckets.clear();
        }
    }

    /** For a valid event. */
    boolean holds(ScannedRun run, int event) {
        return !tenants.isEmpty() && buckets.get(run.bucket(event)) && tenants.contains(run.tenant(event));
    }
}
