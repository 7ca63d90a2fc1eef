package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.core.control.cluster.Heartbeat.Shortage;
import dev.switchyard.core.control.cluster.Stock;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.runtime.IdentityRoom.Held;
import dev.switchyard.server.runtime.IdentityRoom.Machine;
import dev.switchyard.storage.identity.Holdings;
import dev.switchyard.storage.identity.MemoryShare;
import dev.switchyard.storage.identity.MemoryUse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentityRoomTest {
    private static final long GIB = 1L << 30;
    private static final long DAY_S = 86_400;

    @ParameterizedTest
    @CsvSource({
        "0, 0, SPARE",
        "440, 6, SPARE",
        "510, 100, ENOUGH",
        "750, 6, ENOUGH",
        "340, 1, ENOUGH",
        "590, 1, FULL",
        "510, 1, TIGHT",
        "850, 6, ENOUGH",
        "860, 6, TIGHT",
        "950, 100, ENOUGH",
        "1000, 100, TIGHT",
        "1001, 100, FULL"
    })
    void aNodeTakesReplicasOnlyWhileOneMoreWouldFit(long identities, int replicas, Memory expected) {
        IdentityRoom room = new IdentityRoom(new Machine(8750, 0, 12, 1), () -> 0);
        assertThat(room.limit()).isEqualTo(1000);
        room.look(held(Collections.nCopies(replicas, Holdings.NONE), List.of(), identities, false), DAY_S, GIB);
        assertThat(room.state()).isEqualTo(expected);
    }

    /** A node leads two logs when another is lost. */
    @ParameterizedTest
    @CsvSource({"1, 14", "2, 10.5", "3, 7"})
    void threeNodesOf32GibKeepADayOf200000EventsASecondAndGiveMostOfTheirMemoryToLeaders(int led, double leastBits) {
        Machine machine = new Machine(32 * GIB, 32 * GIB * 3 / 10, 8, 1);
        IdentityRoom room = new IdentityRoom(machine, () -> 0);
        long eachLog = 200_000 / 3 * DAY_S;
        long tableBytes = GIB / 3;
        List<MemoryUse> uses = IntStream.range(0, 3)
                .mapToObj(log -> new MemoryUse(log < led, eachLog, tableBytes))
                .toList();
        List<Holdings> stores = Collections.nCopies(3, store(200_000 / 3, 1440, 200_000 / 3));

        room.look(held(stores, uses, 3 * eachLog, false), DAY_S, 100 * GIB);

        assertThat(room.remembered().shortage()).isNull();
        MemoryShare share = room.share();
        assertThat(share.leaderBits()).isGreaterThan(leastBits);
        double filterBytes = (led * share.leaderBits() + (3 - led) * share.followerBits()) * eachLog / Byte.SIZE;
        assertThat((filterBytes + 3 * tableBytes) / machine.spareBytes()).isBetween(0.99, 1.0001);
    }

    @ParameterizedTest
    @CsvSource({"3, false, FULL", "2, false, TIGHT", "3, true, TIGHT"})
    void fourNodesHaveRoomForAFifthMoreThanThree(int logs, boolean followsOnly, Memory expected) {
        IdentityRoom room = room(1);
        long eachLog = room.limit() / 3 * 6 / 5;
        room.look(held(Collections.nCopies(logs, Holdings.NONE), List.of(), logs * eachLog, followsOnly), DAY_S, GIB);
        assertThat(room.state()).isEqualTo(expected);
    }

    /** A split doubles a log's identities. */
    @ParameterizedTest
    @CsvSource({"66, SPARE", "67, ENOUGH"})
    void aNodeThatWasOverTwoThirdsFullHasNoRoomForASplitAfterSheddingALog(int percentFull, Memory expected) {
        IdentityRoom room = room(1);
        long eachLog = room.limit() * percentFull / 100 / 3;
        room.look(held(Collections.nCopies(2, Holdings.NONE), List.of(), 2 * eachLog, false), DAY_S, GIB);
        assertThat(room.state()).isEqualTo(expected);
    }

    @Test
    void nodesOnOneMachineShareItsRoom() {
        assertThat(3 * room(3).limit()).isLessThan(room(1).limit());

        Holdings growing = store(10_000, 1440, 20_000);
        IdentityRoom shared = room(3);
        shared.look(withTwoIdleLogs(growing), DAY_S, 3 * GIB);
        assertThat(shared.remembered().shortage()).isNotNull().isEqualTo(shortage(growing, DAY_S, GIB));
    }

    @Test
    void aRateThatFitsForTheWholeSpanIsNoShortageHoweverFullTheNode() {
        long perS = room(1).limit() / DAY_S;
        assertThat(shortage(store(perS, 1440, perS), DAY_S, 5000 * GIB)).isNull();
        assertThat(shortage(store(perS, 10, perS), DAY_S, 5000 * GIB)).isNull();
    }

    @Test
    void memoryRunsOutWhenThePresentRateHasFilledItUnlessTheSpanIsShorter() {
        long lastsS = room(1).limit() / 3_000_000;
        Holdings young = store(3_000_000, 10, 3_000_000);
        assertThat(shortage(young, DAY_S, 5000 * GIB)).isEqualTo(new Shortage(lastsS - 600, false));
        assertThat(shortage(young, lastsS - 1, 5000 * GIB)).isNull();
    }

    @Test
    void whatExpiresMeanwhilePutsTheShortageOff() {
        // 10,000 more come each second than go, and the disk holds 100 million more.
        Shortage shortage = shortage(store(10_000, 1440, 20_000), DAY_S, 17 * 100_000_000L);
        assertThat(shortage).isNotNull().matches(Shortage::ofDisk);
        assertThat(shortage.inS()).isBetween(9_900L, 10_100L);
    }

    /** The full-size run: 100,000 events/s on a node, 37 bytes each in the log, and 23 GB above the reserve. */
    @Test
    void theLogsGrowthBringsTheShortageForwardUntilItIsTrimmedAsFast() {
        Holdings identities = store(100_000, 10, 100_000);
        long freeBytes = 23_000_000_000L - 600 * 5_400_000L;
        long entryBytes = 600 * 3_700_000L;

        assertThat(shortage(identities, new Stock(entryBytes, 600, 3_700_000, 8100), freeBytes))
                .isEqualTo(new Shortage(23_000 * 10 / 54 - 600, true));
        assertThat(shortage(identities, new Stock(entryBytes, 600, 3_700_000, 1200), freeBytes))
                .isEqualTo(new Shortage((23_000 - 1200 * 37 / 10) * 10 / 17 - 600, true));
    }

    @Test
    void growthIsLeftOutOfAHeartbeatThatAnOlderReleaseMayRead() {
        IdentityRoom room = room(1);
        room.look(new Held(List.of(), List.of(), 0, 0, false, Map.of(), false), DAY_S, GIB);
        assertThat(Json.MAPPER.valueToTree(room.remembered()).has("growth")).isFalse();
        room.look(held(List.of(), List.of(), 0, false), DAY_S, GIB);
        assertThat(Json.MAPPER.valueToTree(room.remembered()).has("growth")).isTrue();
    }

    private static @Nullable Shortage shortage(Holdings store, Stock entries, long freeDiskBytes) {
        IdentityRoom room = room(1);
        var logs = Map.of(GroupId.partition(0), new Growth.Log(Stock.NONE, entries));
        room.look(new Held(List.of(store), List.of(), 0, 0, false, logs, true), DAY_S, freeDiskBytes);
        return room.remembered().shortage();
    }

    @Test
    void aNodeThatRefusesEventsSaysSoThoughItsRateHasFallenToNothing() {
        IdentityRoom room = room(1);
        room.look(held(List.of(), List.of(), room.limit() + 1, false), DAY_S, GIB);
        assertThat(room.remembered().shortage()).isEqualTo(new Shortage(0, false));
        assertThat(shortage(Holdings.NONE, DAY_S, 0)).isEqualTo(new Shortage(0, true));
    }

    @Test
    void anUpgradeGetsASpanThatFitsTheRateFromBeforeTheSendersStopped() {
        assertThat(keepableS(store(1000, 1440, 0))).isGreaterThan(DAY_S);
        long keepableS = keepableS(store(3_000_000, 10, 0));
        assertThat(keepableS).isBetween(14_000L, 15_000L);
        assertThat(shortage(store(3_000_000, 10, 3_000_000), keepableS, 5000 * GIB))
                .isNull();
    }

    @Test
    void anUpgradeGivesUpTheOldestIdentitiesThatMemoryHasNoRoomFor() {
        long tenth = room(1).limit() / 10;
        List<Holdings.Part> parts = LongStream.range(0, 11)
                .mapToObj(i -> new Holdings.Part(i == 0 ? DAY_S : 1100 - 100 * i, tenth))
                .toList();
        assertThat(keepableS(new Holdings(parts, 0, 0, 0))).isEqualTo(899);
    }

    /** With a generation for each of so many minutes. */
    private static Holdings store(long pastPerS, int minutes, long presentPerS) {
        List<Holdings.Part> parts = LongStream.range(0, minutes)
                .mapToObj(i -> new Holdings.Part(60 * (minutes - i), 60 * pastPerS))
                .toList();
        return new Holdings(parts, presentPerS, 0, 0);
    }

    private static @Nullable Shortage shortage(Holdings store, long rememberS, long freeDiskBytes) {
        IdentityRoom room = room(1);
        room.look(withTwoIdleLogs(store), rememberS, freeDiskBytes);
        return room.remembered().shortage();
    }

    private static Held held(List<Holdings> stores, List<MemoryUse> uses, long identities, boolean followsOnly) {
        return new Held(stores, uses, identities, 0, followsOnly, Map.of(), true);
    }

    private static Held withTwoIdleLogs(Holdings store) {
        return held(List.of(store, Holdings.NONE, Holdings.NONE), List.of(), 0, false);
    }

    private static long keepableS(Holdings store) {
        IdentityRoom room = room(1);
        room.look(withTwoIdleLogs(store), DAY_S, 5000 * GIB);
        return room.remembered().keepableS();
    }

    private static IdentityRoom room(int nodes) {
        return new IdentityRoom(new Machine(60 * GIB, 4 * GIB, 12, nodes), () -> 0);
    }
}
