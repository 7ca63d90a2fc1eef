package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InheritanceTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(60L), 900, 300, 2, 1).withPartitions(4);
    private static final long SERVED_AT_SPLIT = 1_000;
    private static final long SERVED = 9_000;

    @Test
    void aParentForgetsNothingHoweverLongItsHeirIsAwaited() {
        assertThat(forgottenThrough(true)).isEqualTo(SERVED_AT_SPLIT);
        assertThat(forgottenThrough(false)).isEqualTo(SERVED);
    }

    private static long forgottenThrough(boolean awaited) {
        Routing routing = Timeline.EMPTY
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
                .withTick(SERVED_AT_SPLIT)
                .withSplit(SETTINGS)
                .routing();
        Checkpoint late = new Checkpoint(
                5, 0, 1, SERVED, SERVED, routing, List.of(), Checkpoint.Missing.NONE, SERVED_AT_SPLIT, Arrived.NONE);
        NoIdentities store = new NoIdentities();
        var unused = new PartitionState(
                SETTINGS,
                new IdentityKey(1, 2),
                store,
                late,
                List.of(),
                ParkingRoom.UNLIMITED,
                logs -> awaited && logs == 2);
        return store.forgottenServed;
    }
}
