package dev.switchyard.core.control;

import java.util.List;
import java.util.stream.Stream;

/** The tenants that a ramp moves first and last. Every step of the ramp may name more. */
record NamedTenants(List<String> first, List<String> last) {
    /** With those of the ramp so far, unless they are now named for the other end. */
    NamedTenants after(Ramp ramp) {
        return new NamedTenants(
                join(ramp.step().first(), first, last), join(ramp.step().last(), last, first));
    }

    private static List<String> join(List<String> earlier, List<String> named, List<String> otherEnd) {
        return Stream.concat(earlier.stream().filter(tenant -> !otherEnd.contains(tenant)), named.stream())
                .distinct()
                .toList();
    }
}
