package dev.switchyard.core.control.leader;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a plan would do if it started now, and nothing held it up.
 *
 * @param shadowFrom when the first shadow window opens
 * @param baseRetiresAt when the base's last window seals; null if the plan stops short of 100
 * @param neighbours for "first" and "last", if it names such tenants: how many others share their buckets
 */
public record RampPreview(
        String base,
        String candidate,
        Instant shadowFrom,
        List<Step> steps,
        @Nullable Instant baseRetiresAt,
        List<String> warnings,
        Map<String, Integer> neighbours) {
    /** Control knows no tenants. */
    RampPreview(
            String base,
            String candidate,
            Instant shadowFrom,
            List<Step> steps,
            @Nullable Instant baseRetiresAt,
            List<String> warnings) {
        this(base, candidate, shadowFrom, steps, baseRetiresAt, warnings, Map.of());
    }

    /**
     * @param trafficPercent the share of recent events in its buckets; null with no traffic
     * @param reaches one for each window size, smallest first
     */
    public record Step(
            double percent, int buckets, @Nullable Double trafficPercent, List<Reach> reaches) {}

    /** The first window of this size that the step governs; null if a later step comes before any opens. */
    public record Reach(String window, @Nullable Instant from) {}
}
