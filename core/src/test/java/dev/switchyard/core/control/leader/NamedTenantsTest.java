package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Partitioner;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NamedTenantsTest {
    private final Rig rig = new Rig().deployed("v2");

    NamedTenantsTest() {
        rig.done(step(5, List.of(), List.of("big")));
    }

    private static Command step(double percent, List<String> first, List<String> last) {
        return new Command.RampSet("v2", percent, Command.By.BUCKETS, first, last);
    }

    private boolean hasMoved(String tenant) {
        return rig.buckets("v2").contains(Partitioner.bucket(tenant));
    }

    static Stream<Command> laterSteps() {
        return Stream.of(
                step(99, List.of("canary"), List.of()),
                step(99, List.of(), List.of("other")),
                Command.RampStart.of("v2", List.of(99.0), 0, true));
    }

    @ParameterizedTest
    @MethodSource("laterSteps")
    void aTenantStaysLastWhomeverALaterStepNames(Command later) {
        rig.done(later);
        rig.done(later);
        rig.runUntil(() -> rig.ramp().percent() == 99);

        assertThat(hasMoved("big")).isFalse();
    }

    @Test
    void itMayBeNamedFirstButItsNeighbourInTheBucketMayNot() {
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "t" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("big"))
                .findFirst()
                .orElseThrow();
        assertThat(rig.refused(step(6, List.of(neighbour), List.of()))).contains("they share a bucket");

        rig.done(step(6, List.of("big"), List.of()));

        assertThat(hasMoved("big")).isTrue();
    }
}
