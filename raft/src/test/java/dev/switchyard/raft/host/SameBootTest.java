package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.ReplicaHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on machines whose memory outlives the process. */
class SameBootTest {
    @TempDir
    Path root;

    enum Doubt {
        OLD_DISK,
        REBOOT,
        /** Disk and memory agree with each other, but the replica has since run on another machine. */
        OLD_MACHINE
    }

    @Test
    void replicasRestartBesideADeadOneAndGoOnByThemselves() throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            List<String> left = hosts.followers();
            hosts.stop(hosts.leader());
            for (List<String> restarting : List.of(left.subList(0, 1), left.subList(1, 2), left)) {
                hosts.stop(restarting.toArray(String[]::new));
                for (String name : restarting) {
                    hosts.start(name);
                }
                hosts.append(2, 100);
                hosts.assertAllHeldBy(left);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderThatRestartsBeforeAnyPeerHasHeardOfItNeedsOnlyOne(boolean alsoTheOther) throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory()) {
            hosts.start("a").found(hosts.group, ABC, seed());
            hosts.stop("a");
            hosts.start("b").found(hosts.group, ABC, seed());
            if (alsoTheOther) {
                hosts.stop("b");
                hosts.start("b");
            }
            hosts.start("a");
            hosts.append(2, 100);
            hosts.assertAllHeldBy(List.of("a", "b"));
        }
    }

    @Test
    void aFounderThatHasLostItsDiskFoundsAgainBehindTheGate() throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory()) {
            hosts.start("a").found(hosts.group, ABC, seed());
            hosts.start("b").found(hosts.group, ABC, seed());
            hosts.append(2, 100);
            hosts.stop("a", "b");
            hosts.wipe("a");
            hosts.start("a").found(hosts.group, ABC, seed());
            hosts.start("c").found(hosts.group, ABC, seed());
            hosts.assertNoLeaderIsElected();
            hosts.start("b");
            hosts.assertAllHeldBy(ABC);
        }
    }

    private static ReplicaHost.Seed seed() {
        return new ReplicaHost.Seed(100, into -> Files.createFile(into.resolve(ListMachine.FILE)), name -> false, true);
    }

    @ParameterizedTest
    @EnumSource
    void aReplicaThatCannotProveItsDiskWaitsForTheOnlyOtherHolderOfAnEntry(Doubt doubt) throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            String holder = hosts.leader();
            String doubtful = hosts.followers().get(0);
            String behind = hosts.followers().get(1);
            Path oldMemory = root.resolve("old-memory");
            hosts.stop(doubtful);
            hosts.saveDisk(doubtful);
            if (doubt == Doubt.OLD_MACHINE) {
                Files.move(hosts.memory(doubtful), oldMemory);
            }
            hosts.start(doubtful);
            hosts.assertAllHeldBy(ABC);
            hosts.isolate(behind);
            hosts.append(3, 100);
            hosts.stop(holder, doubtful);
            if (doubt != Doubt.REBOOT) {
                hosts.restoreDisk(doubtful);
            }
            if (doubt != Doubt.OLD_DISK) {
                Disk.delete(hosts.memory(doubtful));
            }
            if (doubt == Doubt.OLD_MACHINE) {
                Files.move(oldMemory, hosts.memory(doubtful));
            }
            hosts.heal();
            hosts.start(doubtful);

            hosts.assertNoLeaderIsElected();
            await("it names the peer", () -> hosts.status(doubtful).waitingFor().equals(List.of(holder)));
            hosts.start(holder);
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }
}
