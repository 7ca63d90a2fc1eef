package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    @Test
    void anHeirHasItsParentsCarriedKeysButIsSentAllOfAnUnfinishedRestoreAgain() {
        List<KeySeeds> keys = List.of(new KeySeeds(5, 6));
        PartitionState parent = parent(new NoIdentities(), new Arrived(7, 100, 3, keys), true);

        Inheritance left = parent.inheritance(
                Objects.requireNonNull(parent.routing().newest().logs()), parent.routing());

        Arrived inherited =
                Checkpoint.decode(Objects.requireNonNull(left).start().encode()).arrived();
        assertThat(inherited.keys()).isEqualTo(keys);
        assertThat(inherited.positionIn(7)).isZero();
    }

    private static long forgottenThrough(boolean awaited) {
        NoIdentities store = new NoIdentities();
        var unused = parent(store, Arrived.NONE, awaited);
        return store.forgottenServed;
    }

    private static PartitionState parent(NoIdentities store, Arrived arrived, boolean awaited) {
        Routing routing = Timeline.EMPTY
                .withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS)
                .withTick(SERVED_AT_SPLIT)
                .withSplit(SETTINGS)
                .routing();
        Checkpoint late = new Checkpoint(
                5,
                0,
                1,
                SERVED,
                SERVED,
                routing,
                List.of(),
                Checkpoint.Missing.NONE,
                SERVED_AT_SPLIT,
                arrived,
                ListEnds.START,
                Widenings.NONE);
        return new PartitionState(
                SETTINGS,
                new IdentityKey(1, 2),
                store,
                late,
                List.of(),
                ParkingRoom.UNLIMITED,
                logs -> awaited && logs == 2);
    }
}
