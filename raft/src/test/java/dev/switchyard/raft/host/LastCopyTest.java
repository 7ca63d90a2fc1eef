package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica never destroys what may be the last good copy, and passes damage on only if no copy is sound. */
class LastCopyTest {
    private Hosts hosts;
    private String leader;
    private String second;
    private String third;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        hosts = new Hosts(root).found();
        hosts.append(10, 100);
        hosts.assertAllHeldBy(ABC);
        leader = hosts.leader();
        second = hosts.followers().get(0);
        third = hosts.followers().get(1);
    }

    @AfterEach
    void close() {
        hosts.close();
    }

    /** The sound snapshot is newer than the damaged ones, as old, older, or not needed since that log is whole. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 25, -1})
    void entriesSurviveDamageToTheSnapshotsOfBothReplicasThatHoldThem(int keptBySound) throws IOException {
        hosts.append(20, 200_000);
        hosts.assertAllHeldBy(ABC);
        hosts.machine(leader).trimKeeping(5).join();
        hosts.machine(second).trimKeeping(5).join();
        if (keptBySound >= 0) {
            hosts.machine(third).trimKeeping(keptBySound).join();
        }
        hosts.stop(third);
        hosts.append(3, 100);
        hosts.stopAll();
        DamageTest.flip(bulkOf(leader));
        DamageTest.flip(bulkOf(second));
        startAll();

        hosts.assertAllHeldBy(ABC);
        await("nothing is left aside", () -> ABC.stream().noneMatch(name -> Files.exists(asideOf(name))));
    }

    @Test
    void whenEverySnapshotIsDamagedAllIsKeptAndOneGoodFileMendsTheGroup() throws IOException {
        ABC.forEach(name -> hosts.machine(name).trimKeeping(5).join());
        hosts.stopAll();
        for (String name : ABC) {
            DamageTest.flip(bulkOf(name));
            loseParity(name);
        }
        startAll();
        await("one is elected", () -> hosts.status(second).leader() != null);
        assertThat(hosts.findLeader()).isEmpty();
        assertThat(hosts.status(second).troubles()).anyMatch(trouble -> trouble.contains("bulk is damaged"));

        hosts.stop(third);
        DamageTest.flip(bulkOf(third));
        hosts.start(third);
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void oneBadPageInEverySnapshotIsMendedFromParity() throws IOException {
        ABC.forEach(name -> hosts.machine(name).trimKeeping(5).join());
        hosts.stopAll();
        for (String name : ABC) {
            DamageTest.flip(bulkOf(name));
        }
        startAll();

        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
    }

    private void loseParity(String name) throws IOException {
        Disk.delete(bulkOf(name).getParent().resolveSibling("parity"));
    }

    @Test
    void whenEverySnapshotIsDamagedMachinesThatCanBearItGoOnButAreNotCurrent() throws IOException {
        ABC.forEach(name -> hosts.machine(name).trimKeeping(5).join());
        hosts.stopAll();
        for (String name : ABC) {
            loseParity(name);
            DamageTest.flip(bulkOf(name));
            hosts.hindrances(name).bearsDamage = true;
        }
        startAll();

        hosts.append(3, 100);
        await("it has applied all", () -> hosts.machine(second).texts().containsAll(hosts.acknowledged()));
        assertThat(ABC).noneMatch(name -> hosts.status(name).current());

        // This snapshot has a new bulk, as when the damaged file has expired.
        hosts.machine(second).trimKeeping(1).join();
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void damageInAFileThatCanBeMadeAgainKeepsNobodyFromTheOnlyCurrentSnapshot() throws IOException {
        ABC.forEach(name -> hosts.hindrances(name).remakesBulk = true);
        hosts.stop(third);
        hosts.append(20, 200_000);
        hosts.assertAllHeldBy(List.of(leader, second));
        hosts.machine(leader).trimKeeping(1).join();
        DamageTest.flip(bulkOf(leader));
        hosts.stop(second);
        hosts.wipe(second);
        hosts.start(second);
        hosts.start(third);
        hosts.assertAllHeldBy(ABC);

        hosts.stopAll();
        startAll();
        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void theOnlyCurrentSnapshotIsCopiedWithItsDamageIfMachinesCanBearThat() throws IOException {
        ABC.forEach(name -> hosts.hindrances(name).bearsDamage = true);
        hosts.machine(third).trimKeeping(1).join();
        hosts.stop(third);
        Path olderButSound = bulkOf(third);
        hosts.append(20, 200_000);
        hosts.assertAllHeldBy(List.of(leader, second));
        hosts.machine(leader).trimKeeping(1).join();
        loseParity(leader);
        DamageTest.flip(bulkOf(leader));
        hosts.stop(second);
        hosts.wipe(second);

        hosts.start(second);
        hosts.start(third);
        hosts.append(3, 100);
        for (String name : ABC) {
            await(name + " has applied all", () -> hosts.machine(name).texts().containsAll(hosts.acknowledged()));
        }
        assertThat(ABC).noneMatch(name -> hosts.status(name).current());
        assertThat(olderButSound).exists();
    }

    @Test
    void snapshotsThatAreAllDamagedInDifferentPlacesMendEachOther() throws IOException {
        startDamagedInDifferentPlaces(true, true);

        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void aSnapshotThatItsMachineCannotMakeAgainIsNotSalvaged() throws IOException {
        startDamagedInDifferentPlaces(true, false);
        await("each was asked", () -> ABC.stream().allMatch(name -> hosts.hindrances(name).refusedSalvage));
        hosts.append(3, 100);
        assertThat(ABC).noneMatch(name -> hosts.status(name).current());

        hosts.hindrances(second).salvages = true;
        hosts.assertAllHeldBy(ABC);
    }

    @Tag("long")
    @ExpectedToFail(
            value = "only a machine that can run on its damaged snapshot mends it from a peer's",
            withExceptions = AssertionError.class)
    @Test
    void snapshotsOnWhichNoMachineCanRunMendEachOther() throws IOException {
        startDamagedInDifferentPlaces(false, true);

        hosts.assertAllHeldBy(ABC);
    }

    private void startDamagedInDifferentPlaces(boolean bearable, boolean salvages) throws IOException {
        for (int i = 0; i < ABC.size(); i++) {
            hosts.machine(ABC.get(i)).trimKeeping(3 + i).join();
        }
        hosts.stopAll();
        for (int i = 0; i < ABC.size(); i++) {
            String name = ABC.get(i);
            byte[] bulk = Files.readAllBytes(bulkOf(name));
            bulk[i] = 1;
            Files.write(bulkOf(name), bulk);
            loseParity(name);
            hosts.hindrances(name).checksBulk = true;
            hosts.hindrances(name).bearsDamage = bearable;
            hosts.hindrances(name).salvages = salvages;
        }
        startAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "files/bulk"})
    void aSnapshotThatCannotBeOpenedStopsTheNodeAndIsLeftAlone(String name) throws Exception {
        hosts.machine(second).trimKeeping(5).join();
        hosts.stop(second);
        Path bulk = bulkOf(second);
        try (AutoCloseable barred = bar(bulk.getParent().resolveSibling(name))) {
            hosts.start(second);
            await(
                    "it has failed or gone on",
                    () -> !hosts.fatal.isEmpty() || hosts.status(second).current());
            assertThat(hosts.fatal).hasSize(1);
            hosts.fatal.clear();
            hosts.stop(second);
        }
        hosts.start(second);

        hosts.assertAllHeldBy(ABC);
        assertThat(bulk).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "files/empty"})
    @EnabledOnOs(OS.LINUX)
    void aFileThatTheSystemCannotReadIsReplaced(String name) throws IOException {
        hosts.machine(second).trimKeeping(1).join();
        hosts.stop(second);
        Path file = Disk.list(hosts.replicaFolder(second).snapshots()).get(0).resolve(name);
        Files.delete(file);
        // Nothing is mapped at address 0, so a read of this gives a real EIO, and needs no root.
        Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
        hosts.start(second);

        hosts.assertAllHeldBy(ABC);
        assertThat(Files.isSymbolicLink(file)).isFalse();
    }

    @Test
    void aLogFileThatCannotBeOpenedIsReadAgainLater() throws Exception {
        AtomicInteger restores = new AtomicInteger();
        hosts.hindrances(second).onRestore = restores::incrementAndGet;
        hosts.hindrances(second).applying = new CompletableFuture<>();
        hosts.append(40, 200_000);
        await("it has written several files", () -> logFilesOf(second).size() > 3);
        try (AutoCloseable barred = bar(logFilesOf(second).get(1))) {
            hosts.hindrances(second).applying.complete(null);
            await(
                    "it has met the file",
                    () -> restores.get() > 0
                            || !hosts.fatal.isEmpty()
                            || !hosts.status(second).troubles().isEmpty());
        }

        hosts.assertAllHeldBy(ABC);
        assertThat(restores).hasValue(0);
    }

    @Test
    void aFileThatFailsItsOwnChecksumEntersNoSnapshot() throws IOException {
        hosts.hindrances(second).checksBulk = true;
        hosts.hindrances(second).bulkByte = 1;

        assertThatThrownBy(hosts.machine(second).trimKeeping(5)::join).hasMessageContaining("its own checksum");
        await("it says so", () -> hosts.status(second).troubles().toString().contains("cannot make a snapshot"));
        hosts.assertAllHeldBy(ABC);
        assertThat(Disk.list(hosts.replicaFolder(second).snapshots())).isEmpty();
    }

    @Test
    void damageThatAManifestVouchesForIsRefusedByItsReceiverAndMendedAtItsSource() throws IOException {
        hosts.append(20, 200_000);
        hosts.assertAllHeldBy(ABC);
        hosts.hindrances(leader).bulkByte = 1;
        ABC.forEach(name -> hosts.machine(name).trimKeeping(1).join());
        ABC.forEach(name -> hosts.hindrances(name).checksBulk = true);
        hosts.stop(third);
        hosts.wipe(third);
        hosts.start(third);

        hosts.assertAllHeldBy(ABC);
        for (String name : ABC) {
            assertThat(Files.readAllBytes(bulkOf(name))[0]).as(name).isZero();
        }
    }

    @Test
    void whatFollowsDamageInALogIsKeptUntilTheReplicaIsCurrent() throws IOException {
        hosts.append(20, 200_000);
        hosts.assertAllHeldBy(ABC);
        hosts.stopAll();
        List<Path> files = logFilesOf(second);
        DamageTest.flip(files.get(0));
        hosts.start(second);
        await(
                "it is open",
                () -> hosts.host(second).replica(hosts.group).report().isPresent());
        assertThat(Disk.list(asideOf(second)))
                .hasSizeGreaterThanOrEqualTo(files.size() - 1)
                .contains(asideOf(second).resolve(files.get(0).getFileName()));

        hosts.start(leader);
        hosts.start(third);
        hosts.assertAllHeldBy(ABC);
        await("nothing is left aside", () -> !Files.exists(asideOf(second)));
    }

    @Test
    void aGroupWhoseLogsAreAllEmptiedElectsNobodyUntilThatIsDeclaredRight() throws IOException {
        hosts.host(leader).replica(hosts.group).lookAfterFiles();
        hosts.stopAll();
        for (String name : ABC) {
            for (Path file : logFilesOf(name)) {
                Files.delete(file);
            }
        }
        startAll();
        hosts.assertNoLeaderIsElected();
        await(
                "all say so",
                () -> ABC.stream().allMatch(name -> hosts.status(name).lost()));
        assertThat(ABC).allMatch(name -> hosts.machine(name).logEndedAt == -1, "is told that no entry is left");

        ABC.forEach(name -> hosts.machine(name).replica.declareCurrent());
        await(
                "it goes on",
                () -> ABC.stream().allMatch(name -> hosts.status(name).current()));
    }

    @Test
    void aReplicaThatCouldNotStoreItsVoteStandsAgain() throws IOException {
        for (String name : List.of(second, third)) {
            // Ratis cannot write its draft over this, until it next opens the folder.
            Files.createDirectory(hosts.replicaFolder(name).segments().resolve("raft-meta.tmp"));
        }
        hosts.stop(leader);

        hosts.append(1, 100);
    }

    @Test
    void aReplicaWithNoRoomForTwoSnapshotsGivesUpItsOwnOnlyWhileTwoPeersAreSound() throws IOException {
        hosts.machine(second).trimKeeping(5).join();
        Path bulk = bulkOf(second);
        var huge = new Manifest(new Position(9, 1_000), new byte[0], List.of(new Manifest.Part("huge", 1L << 60, 0)));
        RatisReplica cramped = hosts.host(second).replica(hosts.group);
        var offer = new Peers.SnapshotOffer(hosts.group, cramped.id(), leader, huge);
        hosts.stop(third);
        hosts.hindrances(second).applying = new CompletableFuture<>();
        hosts.append(1, 100);
        await("it is behind", () -> !hosts.status(second).current());
        cramped.fetcher().offer(offer);
        await("it says so", () -> hosts.status(second).troubles().toString().contains("no room"));
        assertThat(bulk).exists();

        hosts.hindrances(second).applying.complete(null);
        hosts.start(third);
        hosts.assertAllHeldBy(ABC);
        hosts.freeBytes.put(second, 1L << 40);
        cramped.custodian().makeRoom(cramped.running(), 1L << 60);
        assertThat(bulk).as("that would not have made enough room").exists();

        hosts.freeBytes.clear();
        cramped.fetcher().offer(offer);
        await("it has made room", () -> !Files.exists(bulk));
        hosts.assertAllHeldBy(ABC);
    }

    /** Puts a link to itself in a file's place. That fails to open, as for lack of permission, and even for root. */
    private static AutoCloseable bar(Path file) throws IOException {
        Path away = Files.move(file, file.resolveSibling("away"));
        Files.createSymbolicLink(file, file);
        return () -> Files.move(away, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void startAll() throws IOException {
        for (String name : ABC) {
            hosts.start(name);
        }
    }

    private Path bulkOf(String name) throws IOException {
        return Snapshots.filesIn(
                        Disk.list(hosts.replicaFolder(name).snapshots()).get(0))
                .resolve("bulk");
    }

    private Path asideOf(String name) {
        return hosts.replicaFolder(name).path().resolve("set-aside");
    }

    private List<Path> logFilesOf(String name) {
        try {
            return new LogFolder(hosts.replicaFolder(name).segments())
                    .segments().stream().map(LogFile::path).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
