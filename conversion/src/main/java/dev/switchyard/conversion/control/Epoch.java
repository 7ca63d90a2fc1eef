package dev.switchyard.conversion.control;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Who computes which buckets, for the windows that start at or after a boundary.
 *
 * @param number counts from 1 without gaps; epoch 1 is effective from 0
 * @param owners every bucket exactly once, by version; no set is empty
 * @param shadows buckets that a version also computes for comparison, in the smallest windows only
 * @param guard what must hold before its windows seal
 * @param order takes effect at once, not at the boundary, and is not repeated by later epochs
 * @param logs null until the logs first split
 */
record Epoch(
        long number,
        long effectiveFromS,
        Map<String, BucketSet> owners,
        Map<String, BucketSet> shadows,
        @Nullable GuardTerms guard,
        @Nullable LedgerOrder order,
        @Nullable LogCount logs) {
    public Epoch {
        owners = Collections.unmodifiableMap(new TreeMap<>(owners));
        shadows = Collections.unmodifiableMap(new TreeMap<>(shadows));
        BucketSet covered = owners.values().stream().reduce(BucketSet.NONE, BucketSet::union);
        if (!covered.equals(BucketSet.ALL)
                || owners.values().stream().mapToInt(BucketSet::size).sum() != Partitioner.BUCKETS
                || owners.containsValue(BucketSet.NONE)) {
            throw new IllegalArgumentException("every bucket needs exactly one owner, and every owner a bucket");
        }
    }

    public int logCount(Settings settings) {
        return logs == null ? settings.logs() : logs.logs();
    }

    public BucketSet buckets(Lane lane) {
        return switch (lane.role()) {
            case OWNER, REPLAY -> owners.getOrDefault(lane.version(), BucketSet.NONE);
            case SHADOW -> shadows.getOrDefault(lane.version(), BucketSet.NONE);
            case GUARD, CLEARANCE ->
                guard != null && guard.number() == lane.number() ? guardedBuckets() : BucketSet.NONE;
            case GUARD_REPLAY ->
                guard != null && guard.base().equals(lane.version()) ? guardedBuckets() : BucketSet.NONE;
        };
    }

    public BucketSet guardedBuckets() {
        return guard == null ? BucketSet.NONE : buckets(Lane.owner(guard.candidate()));
    }
}
