package dev.switchyard.core.timeline;

import java.util.List;

/**
 * Says that a window may seal only once the candidate's rows in it match what the base computes.
 *
 * @param number the first epoch of its plan
 * @param tolerancePercent by how much a row's count or sum may differ
 * @param expectDiff the meters that may differ by any amount
 */
public record GuardTerms(long number, String candidate, String base, double tolerancePercent, List<String> expectDiff) {
    public Lane baseLane() {
        return new Lane(base, Lane.Role.GUARD, number);
    }

    public Lane clearance() {
        return new Lane(candidate, Lane.Role.CLEARANCE, number);
    }

    /** For a row that differs, by this share of the larger side. */
    public boolean allows(String meter, double share) {
        return expectDiff.contains(meter) || (tolerancePercent > 0 && share <= tolerancePercent / 100);
    }
}
