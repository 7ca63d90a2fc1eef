package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.testing.disk.Fault;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program has taken the last byte between two looks at the free space. */
class FullDiskTest {
    private Hosts hosts;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        hosts = new Hosts(root).withFaultyDisks().found();
        hosts.append(3, 3_000);
        hosts.assertAllHeldBy(ABC);
    }

    /** It also fails if any node has stopped. */
    @AfterEach
    void close() {
        hosts.close();
    }

    private boolean waitsForRoom(String name) {
        return hosts.status(name).troubles().toString().contains("its disk is full");
    }

    @Test
    void aLeaderWhoseDiskFillsWaitsForRoomWhileTheOthersGoOn() {
        String full = hosts.leader();
        hosts.disk(full).plan(Fault.FULL, 0);
        hosts.append(3, 10_000);
        await("it says why it is closed", () -> waitsForRoom(full));

        hosts.disk(full).mend();
        hosts.assertAllHeldBy(ABC);
        assertThat(hosts.status(full).troubles()).isEmpty();
    }

    @Test
    void threeDisksThatFillAtOnceLoseNothingAndNeedNoRestart() {
        ABC.forEach(name -> hosts.disk(name).plan(Fault.FULL, 0));
        await("the leader waits", () -> {
            hosts.tryToAppend(10_000);
            return ABC.stream().anyMatch(this::waitsForRoom);
        });

        ABC.forEach(name -> hosts.disk(name).mend());
        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void aMachineThatMeetsAFullDiskIsRestoredAndMissesNoEntry() {
        AtomicBoolean full = new AtomicBoolean(true);
        hosts.hindrances("a").onApply = () -> {
            if (full.getAndSet(false)) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
        };
        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
        assertThat(full).isFalse();
    }

    @Test
    void aSyncThatFailsStopsItsNodeEvenForLackOfRoomAndLosesNothing() throws IOException {
        String full = hosts.followers().get(0);
        hosts.disk(full).plan(Fault.FULL_AT_SYNC, 0);
        hosts.append(1, 100);

        await("the node ends", () -> !hosts.fatal.isEmpty());
        assertThat(hosts.fatal.get(0))
                .hasMessageEndingWith("cannot be written")
                .hasCauseInstanceOf(SyncFailedException.class);
        hosts.stop(full);
        hosts.fatal.clear();

        hosts.disk(full).mend();
        hosts.append(3, 100);
        hosts.start(full);
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void aVoteThatCannotBeStoredLeavesTheLastOneOnTheDisk() throws IOException {
        String leader = hosts.leader();
        List<String> followers = hosts.followers();
        Path vote = hosts.replicaFolder(followers.get(0)).segments().resolve("raft-meta");
        String before = Files.readString(vote);
        followers.forEach(name -> hosts.disk(name).plan(Fault.FULL, 0));
        hosts.isolate(leader);

        await("one has tried to stand", () -> followers.stream().anyMatch(this::waitsForRoom));
        assertThat(vote).hasContent(before);

        followers.forEach(name -> hosts.disk(name).mend());
        hosts.append(1, 100);
        hosts.assertAllHeldBy(followers);
    }

    @Test
    void aRunThatHasEndedCannotPutItsVoteInPlaceOfTheNextRuns() throws IOException {
        RatisReplica replica = hosts.host(hosts.followers().get(0)).replica(hosts.group);
        Engine ended = replica.running();
        replica.restartIfRunning(ended, () -> {});

        assertThatThrownBy(() -> ended.log().persistMetadata(RaftStorageMetadata.getDefault()))
                .isInstanceOf(IOException.class);
        assertThat(replica.folder().storedTerm()).isPositive();
    }

    @Test
    void aReplicaThatReopensWithoutItsVoteRefusesTheTermsThatItHasAnsweredFor() throws IOException {
        String follower = hosts.followers().get(0);
        RatisReplica replica = hosts.host(follower).replica(hosts.group);
        Engine before = replica.running();
        long term = before.term();
        hosts.isolate(follower);
        Files.writeString(hosts.replicaFolder(follower).segments().resolve("raft-meta"), "");

        replica.restartIfRunning(before, () -> {});
        assertThat(replica.gate().admitsCandidate(term, before.last())).isFalse();
        assertThat(replica.gate().admitsLeader(term - 1)).isFalse();
    }
}
