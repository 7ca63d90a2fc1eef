package dev.switchyard.core.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Says that a window may seal only once the candidate's rows in it match what the base computes.
 *
 * @param number the first epoch of its plan
 * @param tolerancePercent by how much a row's count or sum may differ
 * @param expectDiff the meters that may differ by any amount
 * @param bounds of the meters that may differ only so far. A repair replaces their rows, as it does those of any guarded meter.
 * @param ofBase whether the tolerance is a share of the base's number. Up to release 0.3 it was of the larger side.
 * @param byMember whether a distinct row differs by the members that either side lacks. Up to release 0.4 only their numbers counted.
 * @param lateShadow whether its plan's shadow is compared as each window seals, and not at its close
 */
public record GuardTerms(
        long number,
        String candidate,
        String base,
        double tolerancePercent,
        List<String> expectDiff,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Bounds> bounds,
        boolean ofBase,
        boolean byMember,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lateShadow) {
    public GuardTerms {
        bounds = Objects.requireNonNullElse(bounds, Map.of());
    }

    public GuardTerms(long number, String candidate, String base, double tolerancePercent, List<String> expectDiff) {
        this(number, candidate, base, tolerancePercent, expectDiff, Map.of(), true, true);
    }

    public GuardTerms(
            long number,
            String candidate,
            String base,
            double tolerancePercent,
            List<String> expectDiff,
            Map<String, Bounds> bounds,
            boolean ofBase,
            boolean byMember) {
        this(number, candidate, base, tolerancePercent, expectDiff, bounds, ofBase, byMember, false);
    }

    public GuardTerms withNumber(long other) {
        return new GuardTerms(
                other, candidate, base, tolerancePercent, expectDiff, bounds, ofBase, byMember, lateShadow);
    }

    public GuardTerms withLateShadow() {
        return new GuardTerms(number, candidate, base, tolerancePercent, expectDiff, bounds, ofBase, byMember, true);
    }

    public Lane baseLane() {
        return new Lane(base, Lane.Role.GUARD, number);
    }

    public Lane clearance() {
        return new Lane(candidate, Lane.Role.CLEARANCE, number);
    }

    public boolean allowsNoDifference() {
        return expectDiff.isEmpty() && !allowsShares();
    }

    public List<String> expectedAsGiven() {
        return Stream.concat(
                        expectDiff.stream(),
                        bounds.entrySet().stream()
                                .map(each -> each.getKey() + "=" + each.getValue())
                                .sorted())
                .toList();
    }

    /** If so, only whole rows can be judged. */
    public boolean allowsShares() {
        return tolerancePercent > 0 || !bounds.isEmpty();
    }

    /** For a row that differs, by this share. */
    public boolean allows(String meter, double share) {
        return expectDiff.contains(meter) || (tolerancePercent > 0 && share <= tolerancePercent / 100);
    }
}
