package dev.switchyard.conversion.control;

import java.util.List;

/**
 * Says that a window may seal only once the candidate's rows in it match what the base computes.
 *
 * @param number the first epoch of its plan
 * @param tolerancePercent by how much a row's count or sum may differ
 * @param expectDiff the meters that may differ by any amount
 * @param ofBase whether the tolerance is a share of the base's number. Up to release 0.3 it was of the larger side.
 */
record GuardTerms(
        long number, String candidate, String base, double tolerancePercent, List<String> expectDiff, boolean ofBase) {

    public Lane baseLane() {
        return new Lane(base, Lane.Role.GUARD, number);
    }
}
