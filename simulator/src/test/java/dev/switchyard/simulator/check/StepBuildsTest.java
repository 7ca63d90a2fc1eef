package dev.switchyard.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.simulator.node.ComputedPart;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StepBuildsTest {
    private static final List<ComputedPart> PATCHED_MIDWAY = List.of(
            new ComputedPart("v1", Lane.owner("v1"), new Build("v1-b9", null, Map.of("scale", "9"))),
            new ComputedPart("v1", Lane.owner("v2"), new Build("v1-b11", null, Map.of("scale", "11"))));

    private static StepBuilds naming(String build) {
        return new StepBuilds(PATCHED_MIDWAY, Map.of("v1", build));
    }

    @Test
    void eachOwnersEventsHaveTheOneBuildThatComputedThem() {
        assertThat(naming("v1-b9").jobOf("v1", "v1")).isEqualTo(Map.of("scale", "9"));
        assertThat(naming("v1-b9").jobOf("v1", "v2")).isEqualTo(Map.of("scale", "11"));
    }

    @Test
    void aStepMustNameItsOldestBuild() {
        assertThatThrownBy(() -> naming("v1-b11").jobOf("v1", "v2"))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("ran v1-b9");
    }

    @Test
    void aVersionMustHaveComputedThatOwnersEvents() {
        assertThatThrownBy(() -> naming("v1-b9").jobOf("v1", "v3"))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("was not asked");
    }
}
