package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Heartbeat.Memory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityRoomTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, SPARE",
        "750, 6, SPARE",
        "760, 6, TIGHT",
        "950, 100, SPARE",
        "1000, 100, TIGHT",
        "1001, 100, FULL"
    })
    void aNodeTakesReplicasOnlyWhileTwoMoreWouldFit(long identities, int replicas, Memory expected) {
        IdentityRoom room = new IdentityRoom(1000);
        room.look(identities, replicas);
        assertThat(room.state()).isEqualTo(expected);
    }
}
