package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.server.runtime.IdentityRoom.Disk;
import dev.switchyard.server.runtime.IdentityRoom.Machine;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityRoomTest {
    private static final long GIB = 1L << 30;
    private static final Disk EMPTY_DISK = new Disk(400 * GIB, 390 * GIB);

    /** Two stores, with a volume of 1 GiB in memory and 10 on disk closed at each second from 1 to 12. Sweeping one takes an eighth of a thread. */
    private static final List<Holdings> STORES = List.of(volumesFrom(1), volumesFrom(2));

    private static Holdings volumesFrom(long firstS) {
        return new Holdings(
                LongStream.range(0, 6)
                        .mapToObj(i -> new Holdings.Spare(firstS + 2 * i, GIB, 10 * GIB))
                        .toList(),
                0,
                0,
                0.125);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, SPARE",
        "440, 6, SPARE",
        "510, 100, ENOUGH",
        "750, 6, ENOUGH",
        "760, 6, TIGHT",
        "950, 100, ENOUGH",
        "1000, 100, TIGHT",
        "1001, 100, FULL"
    })
    void aNodeTakesReplicasOnlyWhileTwoMoreWouldFit(long identities, int replicas, Memory expected) {
        IdentityRoom room = new IdentityRoom(new Machine(40_000, 0, 12, 1), () -> 0);
        assertThat(room.limit()).isEqualTo(1000);
        room.look(identities, replicas);
        assertThat(room.state()).isEqualTo(expected);
    }

    @Test
    void theOldestOfAnyStoreGoBeyondATenthOfMemoryAndAQuarterOfTheDisk() {
        assertThat(room(1).allow(60, STORES, 13 * GIB, EMPTY_DISK)).isEqualTo(new Allowance(60, 6, 2, 24));
    }

    @Test
    void justBeforeItIsFullEvenWhatLatenessNeedsGoesToDisk() {
        IdentityRoom room = room(1);
        room.look(room.limit() * 96 / 100, 3);
        assertThat(room.allow(60, STORES, 0, EMPTY_DISK).spills()).isFalse();
        room.look(room.limit() * 98 / 100, 3);
        assertThat(room.allow(60, STORES, 0, EMPTY_DISK).spills()).isTrue();
    }

    @Test
    void nodesOnOneMachineShareItsRoom() {
        assertThat(room(3).allow(60, STORES, 13 * GIB, EMPTY_DISK)).isEqualTo(new Allowance(60, 10, 9, 8));
        assertThat(3 * room(3).limit()).isLessThan(room(1).limit());
    }

    @Test
    void whatLatenessNeedsPushesTheRestOutOfMemory() {
        long spare = 60 * GIB - 4 * GIB - 11 * GIB;
        assertThat(room(1).allow(60, STORES, spare + 10 * GIB, EMPTY_DISK).memoryAfterS())
                .isEqualTo(10);
        assertThat(room(1).allow(60, STORES, spare + 12 * GIB, EMPTY_DISK).memoryAfterS())
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aDiskThatFillsIsGivenBackBeforeItIsLow() {
        assertThat(room(1).allow(60, STORES, 0, new Disk(4000 * GIB, 120 * GIB)).diskAfterS())
                .isEqualTo(Long.MIN_VALUE);
        assertThat(room(1).allow(60, STORES, 0, new Disk(4000 * GIB, 20 * GIB)).diskAfterS())
                .isEqualTo(5);
    }

    @Test
    void aDiskThatIsLowForAWhileCostsNoIdentityAndOneThatStaysLowCostsOnlyWhatHelps() {
        AtomicLong nowMs = new AtomicLong();
        IdentityRoom room = new IdentityRoom(new Machine(60 * GIB, 4 * GIB, 12, 1), nowMs::get);
        Disk full = new Disk(5000 * GIB, -200 * GIB);
        room.allow(60, STORES, 0, new Disk(5000 * GIB, 1000 * GIB));

        nowMs.set(240_000);
        assertThat(room.allow(60, STORES, 0, full).diskAfterS()).isEqualTo(Long.MIN_VALUE);

        nowMs.set(360_000);
        assertThat(room.allow(60, STORES, 0, full).diskAfterS()).isEqualTo(11);
    }

    @Test
    void aNodeThatStartsOnALowDiskForgetsNothingAtOnce() {
        IdentityRoom room = new IdentityRoom(new Machine(60 * GIB, 4 * GIB, 12, 1), () -> 0);

        assertThat(room.allow(60, STORES, 0, new Disk(5000 * GIB, -200 * GIB)).diskAfterS())
                .isEqualTo(Long.MIN_VALUE);
    }

    /** Of a node that has been running for an hour. */
    private static IdentityRoom room(int nodes) {
        AtomicLong nowMs = new AtomicLong();
        IdentityRoom room = new IdentityRoom(new Machine(60 * GIB, 4 * GIB, 12, nodes), nowMs::get);
        nowMs.set(3_600_000);
        return room;
    }
}
