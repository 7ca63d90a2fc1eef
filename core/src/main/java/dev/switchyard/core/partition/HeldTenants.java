package dev.switchyard.core.partition;

import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** The tenants whose events wait until the next flush, because they have made too many rows. No log's meaning depends on it. */
final class HeldTenants {
    private final Settings settings;
    private final Set<String> tenants = new HashSet<>();
    private final BitSet buckets = new BitSet();
    private long heldAtS;

    HeldTenants(Settings settings) {
        this.settings = settings;
    }

    void hold(String tenant, long logTimeS) {
        advance(logTimeS);
        heldAtS = logTimeS;
        tenants.add(tenant);
        buckets.set(Partitioner.bucket(tenant));
    }

    void advance(long logTimeS) {
        if (!tenants.isEmpty() && settings.flushesBetween(heldAtS, logTimeS)) {
            tenants.clear();
            buckets.clear();
        }
    }

    /** For a valid event. */
    boolean holds(ScannedRun run, int event) {
        return buckets.get(run.bucket(event))
                && tenants.contains(run.reread(event).tenant());
    }
}
