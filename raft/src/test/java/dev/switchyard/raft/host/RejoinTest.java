package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old and empty disks. */
class RejoinTest {
    @TempDir
    Path root;

    /** Without the gate, the two that lack the entries elect one of themselves and overwrite them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupWaitsForTheOnlyReplicaThatStillHoldsAnEntry(boolean empty) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            String holder = hosts.leader();
            String forgetful = hosts.followers().get(0);
            String behind = hosts.followers().get(1);
            hosts.stop(forgetful);
            hosts.saveDisk(forgetful);
            hosts.start(forgetful);
            hosts.assertAllHeldBy(ABC);
            hosts.isolate(behind);
            hosts.append(3, 100);
            hosts.stop(holder, forgetful);
            hosts.restoreDisk(forgetful);
            if (empty) {
                hosts.wipe(forgetful);
            }
            hosts.heal();
            hosts.start(forgetful).rejoin(hosts.group, ABC);

            hosts.assertNoLeaderIsElected();
            await(
                    "it names the peer",
                    () -> hosts.status(forgetful).waitingFor().equals(List.of(holder)));
            hosts.start(holder);
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void operatorCanDeclareADiskCurrentWhenAPeerIsGoneForGood() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stop("a", "b");
            hosts.start("b");
            await("b waits for a", () -> hosts.status("b").waitingFor().equals(List.of("a")));
            hosts.machine("b").replica.declareCurrent();
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("b", "c"));
        }
    }

    @Test
    void oldDiskOfAnIdleGroupCatchesUpAcrossATrim() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(8, 200_000);
            hosts.assertAllHeldBy(ABC);
            String old = hosts.followers().get(0);
            hosts.stop(old);
            hosts.saveDisk(old);
            hosts.start(old);
            hosts.append(25, 200_000);
            hosts.assertAllHeldBy(ABC);
            ABC.forEach(name -> hosts.machine(name).trimKeeping(2).join());
            hosts.stop(old);
            hosts.restoreDisk(old);
            hosts.start(old);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void emptyFoldersFoundNothing() throws IOException {
        try (Hosts hosts = new Hosts(root)) {
            for (String name : ABC) {
                hosts.start(name).rejoin(hosts.group, ABC);
            }
            hosts.assertNoLeaderIsElected();
            assertThat(hosts.host("a").replicas()).isEmpty();
        }
    }

    @Test
    void groupThatRestartsBeforeItsFirstEntryStillStarts() throws IOException {
        try (Hosts hosts = new Hosts(root)) {
            hosts.start("a").found(hosts.group, ABC);
            hosts.machine("a");
            hosts.stop("a");
            hosts.start("a");
            hosts.start("b").found(hosts.group, ABC);
            hosts.start("c").found(hosts.group, ABC);
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void wipedFollowerCatchesUpFromASnapshotWhileTheLeaderAnswersReads() throws IOException {
        ScheduledExecutorService reader = Executors.newSingleThreadScheduledExecutor();
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(20, 200_000);
            hosts.assertAllHeldBy(ABC);
            ABC.forEach(name -> hosts.machine(name).trimKeeping(3).join());
            Replica leader = hosts.machine(hosts.leader()).replica;
            String wiped = hosts.followers().get(0);
            hosts.stop(wiped);
            hosts.wipe(wiped);
            reader.scheduleWithFixedDelay(leader::confirmLeading, 0, 20, TimeUnit.MILLISECONDS);
            hosts.start(wiped).rejoin(hosts.group, ABC);
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
        } finally {
            reader.shutdownNow();
        }
    }
}
