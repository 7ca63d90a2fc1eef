package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import org.junit.jupiter.api.Test;

class HeadroomTest {
    private static final long MIB = 1 << 20;

    @Test
    void eventsStopAtHalfTheReserveWhileTicksAndTheLedgerGoOn() {
        Headroom headroom = new Headroom(() -> 40 * MIB, () -> 80 * MIB);

        assertThat(headroom.admits(GroupId.partition(0), MIB)).isFalse();
        assertThat(headroom.admits(GroupId.partition(0), 100)).isTrue();
        assertThat(headroom.admits(GroupId.LEDGER, MIB)).isTrue();
    }

    @Test
    void nothingTakesTheLastOfTheDisk() {
        Headroom headroom = new Headroom(() -> 5 * MIB, () -> 80 * MIB);

        assertThat(headroom.admits(GroupId.CONTROL, 100)).isFalse();
    }
}
