package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
    @TempDir
    Path root;

    @Test
    void entriesOfEverySizeAreAppliedEverywhereAndCanBeReadBack() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(50, 100);
            hosts.append(20, 300_000);
            hosts.append(1, Replica.MAX_ENTRY_BYTES - 9);
            hosts.append(5, 0);
            hosts.assertAllHeldBy(ABC);
            for (String name : ABC) {
                assertThat(hosts.machine(name).readBack())
                        .isEqualTo(hosts.machine(name).texts());
            }
        }
    }

    @Test
    void twoReplicasGoOnAndTheThirdCatchesUp() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            String first = hosts.leader();
            hosts.stop(first);
            hosts.append(30, 200_000);
            List<Replica> others = ABC.stream()
                    .filter(name -> !name.equals(first))
                    .map(name -> hosts.machine(name).replica)
                    .toList();
            hosts.assertAllHeldBy(
                    ABC.stream().filter(name -> !name.equals(first)).toList());
            await("leader and follower miss the third", () -> others.stream().allMatch(Replica::hasMemberBehind));
            hosts.start(first);
            hosts.assertAllHeldBy(ABC);
            await("they miss none", () -> others.stream().noneMatch(Replica::hasMemberBehind));
        }
    }

    @Test
    void cutOffLeaderStepsDownWhileItAppendsAndItsEntriesAreDropped() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            ListMachine deposed = hosts.machine(hosts.leader());
            hosts.isolate(hosts.leader());
            List<CompletableFuture<Void>> lost = new ArrayList<>();
            await(
                    "it steps down",
                    () -> lost.add(deposed.replica.append(ListMachine.entry("lost", 30_000))) && !deposed.leading);
            await("its appends fail", () -> lost.stream().allMatch(CompletableFuture::isCompletedExceptionally));
            hosts.append(5, 100);
            hosts.heal();
            hosts.assertAllHeldBy(ABC);
            assertThat(deposed.texts()).doesNotContain("lost");
        }
    }

    @Test
    void hintReachesEveryReplicaButNoDisk() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
            Bytes hint = ListMachine.entry("hint", Replica.MAX_HINT_BYTES - 5);
            Bytes largest = ListMachine.entry("large", Replica.MAX_ENTRY_BYTES - 6);
            hosts.machine(hosts.leader()).replica.append(largest, hint).join();
            for (String name : ABC) {
                await(name + " has it", () -> hosts.machine(name).texts().contains("large"));
                assertThat(hosts.machine(name).hints).map(Bytes::copy).containsExactly(hint.copy());
            }
            hosts.stopAll();
            for (String name : ABC) {
                hosts.start(name);
            }
            for (String name : ABC) {
                await(name + " has it again", () -> hosts.machine(name).texts().contains("large"));
                assertThat(hosts.machine(name).hints).isEmpty();
            }
        }
    }

    @Test
    void onlyALeaderThatAMajorityStillFollowsIsConfirmed() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            String leader = hosts.leader();
            List<String> followers = hosts.followers();
            assertThatThrownBy(() -> hosts.machine(followers.get(0))
                            .replica
                            .confirmLeading()
                            .join())
                    .hasMessageContaining("does not lead");
            hosts.stop(followers.get(0));
            hosts.machine(leader).replica.confirmLeading().join();
            hosts.isolate(leader);
            assertThatThrownBy(
                            () -> hosts.machine(leader).replica.confirmLeading().join())
                    .hasRootCauseInstanceOf(RpcException.class);
        }
    }

    @Test
    void aFollowersVoucherConfirmsOnlyItsOwnLeaderInItsTermAndIncarnation() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            Replica leader = hosts.machine(hosts.leader()).replica;
            Replica third = hosts.machine(hosts.followers().get(1)).replica;
            Voucher good = Voucher.decode(
                    hosts.machine(hosts.followers().get(0)).replica.vouch());
            ReplicaId by = good.follower();
            long term = good.promisedTerm();

            assertThat(leader.isConfirmedBy(good.encode())).isTrue();
            assertThat(third.isConfirmedBy(good.encode())).isFalse();
            assertThat(leader.isConfirmedBy(leader.vouch())).isFalse();
            assertThat(List.of(
                            new Voucher(by, good.incarnation(), term + 1, good.leader(), good.leaderAtLeast()),
                            new Voucher(by, -1, term, good.leader(), good.leaderAtLeast()),
                            new Voucher(by, good.incarnation(), term, good.leader(), Long.MAX_VALUE),
                            new Voucher(by, good.incarnation(), term, by.toString(), 0),
                            new Voucher(new ReplicaId("stranger", 0), 1, term, good.leader(), good.leaderAtLeast())))
                    .noneMatch(bad -> leader.isConfirmedBy(bad.encode()));
        }
    }

    @Test
    void leaderThatHearsNothingDoesNotHoldBackTheNextElection() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            String deaf = hosts.leader();
            hosts.deafen(deaf);
            await(
                    "another leads",
                    () -> hosts.findLeader().filter(name -> !name.equals(deaf)).isPresent());
            hosts.append(5, 100);
            assertThat(hosts.votesAskedByTheDeaf)
                    .as("each would restart a follower's election timer")
                    .hasValue(0);
        }
    }

    @Test
    void oversizedEntryFailsAndTheLeaderStays() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            ListMachine leader = hosts.machine(hosts.leader());
            assertThatThrownBy(() -> leader.replica
                            .append(ListMachine.entry("big", Replica.MAX_ENTRY_BYTES))
                            .join())
                    .hasMessageContaining("over the limit");
            leader.replica.append(ListMachine.entry("small", 0)).join();
        }
    }

    @Test
    void failedApplyIsFatalAndNothingIsAppliedAfterIt() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            ListMachine leader = hosts.machine(hosts.leader());
            leader.replica.append(ListMachine.entry("poison", 0));
            leader.replica.append(ListMachine.entry("after", 0)).join();
            await("all three fail", () -> hosts.fatal.size() == 3);
            assertThat(leader.texts()).isEmpty();
            hosts.fatal.clear();
        }
    }

    @Test
    void wipedFollowerIsRebuiltFromASnapshotAndAllRestartFromTheirs() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(30, 200_000);
            hosts.assertAllHeldBy(ABC);
            ABC.forEach(name -> hosts.machine(name).trimKeeping(4).join());
            assertThatThrownBy(() -> hosts.machine("a").replica.read(1, 100)).isInstanceOf(IOException.class);
            String wiped = hosts.followers().get(0);
            hosts.stop(wiped);
            hosts.wipe(wiped);
            hosts.start(wiped);
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stop("a", "b", "c");
            for (String name : ABC) {
                hosts.start(name);
            }
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void aHostThatIsAboutToStopHandsItsGroupToAFollower(@TempDir Path folder) throws IOException {
        try (Hosts stopping = new Hosts(folder).found()) {
            stopping.append(3, 100);
            stopping.assertAllHeldBy(ABC);
            String leader = stopping.leader();

            stopping.host(leader).handOverLeaders();
            await("another leads while it still runs", () -> !stopping.leader().equals(leader));
            stopping.stop(leader);
            stopping.append(1, 100);
        }
    }
}
