package dev.switchyard.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.simulator.node.ComputedPart;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StepBuildsTest {
    private static final Usage BEFORE = event("before");
    private static final Usage TWICE = event("twice");
    private static final Usage AFTER = event("after");
    private static final List<ComputedPart> PATCHED_MIDWAY = List.of(part(9, BEFORE, TWICE), part(11, TWICE, AFTER));

    private static Usage event(String id) {
        return new Usage(new Usage.Identity("acme", "calls", "edge", id), 0, null);
    }

    private static ComputedPart part(int build, Usage one, Usage other) {
        return new ComputedPart(
                "v1",
                Lane.owner("v1"),
                new Build("v1-b" + build, null, Map.of("scale", String.valueOf(build))),
                Set.of(one.identity(), other.identity()));
    }

    private static StepBuilds naming(String build) {
        return new StepBuilds(PATCHED_MIDWAY, Map.of("v1", build));
    }

    @Test
    void eventsHaveTheBuildThatLastComputedThem() {
        assertThat(naming("v1-b9").jobOf("v1", "v1", List.of(BEFORE))).isEqualTo(Map.of("scale", "9"));
        assertThat(naming("v1-b11").jobOf("v1", "v1", List.of(TWICE, AFTER))).isEqualTo(Map.of("scale", "11"));
    }

    @Test
    void aStepMustNameTheBuildOfEachOfItsEvents() {
        assertThatThrownBy(() -> naming("v1-b11").jobOf("v1", "v1", List.of(AFTER, BEFORE)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("ran v1-b9");
    }

    @Test
    void aVersionMustHaveComputedThatOwnersEvents() {
        assertThatThrownBy(() -> naming("v1-b9").jobOf("v1", "v3", List.of(BEFORE)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("was not asked");
    }
}
