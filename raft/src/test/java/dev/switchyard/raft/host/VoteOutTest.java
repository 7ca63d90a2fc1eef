package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.gate.VoteOut;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.testing.disk.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class VoteOutTest {
    private static final List<String> BC = List.of("b", "c");

    @TempDir
    Path root;

    @Test
    void besideAMemberThatIsOutARebootGoesOnWithAnyDisk() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stop("b");
            hosts.saveDisk("b");
            hosts.start("b");
            hosts.assertAllHeldBy(ABC);
            hosts.isolate("c");
            hosts.append(3, 100);
            ReplicaFolder.Identity before = hosts.replicaFolder("a").identity();
            hosts.stop("a");
            hosts.heal();
            awaitOut(hosts, "a");

            hosts.stop("b");
            startAndGoOn(hosts, "b");

            hosts.stop("b");
            hosts.restoreDisk("b");
            startAndGoOn(hosts, "b");

            hosts.stop("b", "c");
            hosts.wipe("c");
            startAndGoOn(hosts, "b", "c");

            hosts.start("a");
            hosts.assertAllHeldBy(ABC);
            awaitOut(hosts, null);
            assertThat(hosts.replicaFolder("a").identity()).isEqualTo(before);
            hosts.stop("b");
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("a", "c"));
        }
    }

    @Test
    void aSilentMemberIsVotedOutThoughTheOthersKeepHandingTheLeadOver() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.isolate("a");
            hosts.stop("a");

            await("a is out", () -> {
                String leader = hosts.leader();
                hosts.machine(leader)
                        .replica
                        .handOver(leader.equals("b") ? "c" : "b")
                        .exceptionally(notYet -> null)
                        .join();
                Hosts.sleep(2_500);
                return BC.stream()
                        .allMatch(name -> "a".equals(hosts.status(name).votedOut()));
            });
        }
    }

    @Test
    void aMemberThatReturnsStandsInForAnotherOnlyOnTheOperatorsWord() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            cutOffUntilOut(hosts);
            hosts.stop("b");
            hosts.heal();
            await("c waits for b", () -> hosts.status("c").waitingFor().equals(List.of("b")));
            await("c leads no more", () -> hosts.findLeader().isEmpty());
            hosts.assertNoLeaderIsElected();

            hosts.machine("c").replica.declareCurrent();
            hosts.append(1, 100);
            hosts.start("b");
            hosts.assertAllHeldBy(ABC);
            awaitOut(hosts, null);
        }
    }

    @ExpectedToFail(
            value = "an empty disk cannot know that its partner was declared gone",
            withExceptions = AssertionError.class)
    @Test
    void aPartnerThatWasDeclaredGoneDoesNotGoOnWithAnEmptyDisk() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            try {
                goOnWithoutB(hosts);
            } catch (AssertionError e) {
                throw new IllegalStateException("the set-up failed", e);
            }
            hosts.stopAll();
            hosts.wipe("c");
            hosts.start("b");
            hosts.start("c").rejoin(hosts.group, ABC);

            for (int round = 0; round < 8; round++) {
                hosts.assertNoLeaderIsElected();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, true", "false, true, false", "true, true, false", "true, true, true"
    })
    void aSecondHistoryStopsWhenItMeetsTheFirstWhichCanThenGoOn(
            boolean survivorReboots, boolean partnerWasOut, boolean startTogether) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            goOnWithoutB(hosts);
            if (partnerWasOut) {
                await("b is out", () -> "b".equals(hosts.status("a").votedOut()));
            }
            forkBesideA(hosts);
            Position last = hosts.host("a").replica(hosts.group).running().last();
            if (survivorReboots) {
                hosts.stop("a");
                hosts.start("a");
            }
            hosts.heal();

            for (String name : BC) {
                await(
                        name + " says so",
                        () -> hosts.status(name).troubles().toString().contains("second history"));
            }
            await("nobody leads", () -> hosts.findLeader().isEmpty());
            hosts.assertNoLeaderIsElected();
            hosts.assertNoLeaderIsElected();
            assertThat(hosts.host("a").replica(hosts.group).running().last()).isEqualTo(last);

            hosts.stop("b", "c");
            hosts.wipe("b");
            hosts.wipe("c");
            if (!startTogether) {
                // While b is voted out, the group cannot have moved on without a, so no word is needed.
                // An answer from b would take it back in, perhaps before c has passed its gate.
                VoteOut ofA = hosts.host("a").replica(hosts.group).promises().voteOut();
                await("a misses b", () -> !ofA.attendance().answers(new ReplicaId("b", 0)));
                hosts.start("c").rejoin(hosts.group, ABC);
                hosts.assertAllHeldBy(List.of("a", "c"));
                hosts.start("b").rejoin(hosts.group, ABC);
            } else {
                for (String name : BC) {
                    hosts.start(name).rejoin(hosts.group, ABC);
                }
                BooleanSupplier asks =
                        () -> hosts.status("b").troubles().toString().contains("only one member has data");
                await(
                        "b asks for the word, or was out",
                        () -> asks.getAsBoolean()
                                || (partnerWasOut && hosts.findLeader().isPresent()));
                if (!partnerWasOut || hosts.findLeader().isEmpty()) {
                    hosts.machine("b").replica.declareCurrent();
                }
            }
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void aSecondHistoryThatHasMovedOnCannotRemoveTheLastCopyOfTheFirst() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            goOnWithoutB(hosts);
            forkBesideA(hosts);
            hosts.start("d");
            Moves.complete(hosts, List.of("b", "c", "d"));
            hosts.heal();

            await("a says so", () -> hosts.status("a").troubles().toString().contains("second history"));
            assertThat(hosts.machine("a").texts()).containsAll(hosts.acknowledged());
        }
    }

    /** Only a has the last acknowledged entry, and b and c have committed others without it. */
    private static void forkBesideA(Hosts hosts) throws IOException {
        hosts.assertAllHeldBy(List.of("a", "c"));
        await("a has heard the word", () -> numberOn(hosts, "a") == numberOn(hosts, "c"));
        hosts.isolate("a");
        hosts.stop("c");
        hosts.wipe("c");
        hosts.start("b");
        hosts.start("c").rejoin(hosts.group, ABC);
        for (int i = 0; i < 5; i++) {
            await(
                    "they commit",
                    () -> hosts.machine(hosts.leader())
                            .replica
                            .append(ListMachine.entry("other", 100))
                            .handle((done, failure) -> failure == null)
                            .join());
        }
    }

    private static long numberOn(Hosts hosts, String name) {
        return hosts.host(name)
                .replica(hosts.group)
                .promises()
                .voteOut()
                .exclusion()
                .number();
    }

    private static void goOnWithoutB(Hosts hosts) {
        cutOffUntilOut(hosts);
        hosts.stop("b");
        hosts.heal();
        await("c waits for b", () -> hosts.status("c").waitingFor().equals(List.of("b")));
        await("c leads no more", () -> hosts.findLeader().isEmpty());
        hosts.machine("c").replica.declareCurrent();
        hosts.append(1, 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nobody", "a", "b"})
    void aMemberThatReturnsStandsInForOneWhoseDiskIsFull(String rebooted) throws IOException {
        try (Hosts hosts = new Hosts(root).withFaultyDisks().found()) {
            cutOffUntilOut(hosts);
            fillUntilClosed(hosts, "b");
            if (ABC.contains(rebooted)) {
                hosts.stop(rebooted);
                hosts.start(rebooted);
            }

            hosts.heal();
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("a", "c"));

            hosts.disk("b").mend();
            hosts.assertAllHeldBy(ABC);
            awaitOut(hosts, null);
        }
    }

    @Test
    void aDiskThatFillsBetweenTheTwoPledgesKeepsNobodyOut() throws IOException {
        try (Hosts hosts = new Hosts(root).withFaultyDisks().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.isolate("a");
            hosts.append(1, 100);
            await(
                    "b calls the roll",
                    () -> Files.exists(hosts.replicaFolder("b").path().resolve("pledge")));
            hosts.disk("b").plan(Fault.FULL, 0);
            await("only c has pledged", () -> numberOn(hosts, "c") > 0);
            fillUntilClosed(hosts, "b");

            hosts.heal();

            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("a", "c"));
            hosts.disk("b").mend();
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void aRebootGoesOnBesideAPeerThatHasStartedOnAFullDisk() throws IOException {
        try (Hosts hosts = new Hosts(root).withFaultyDisks().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            fillUntilClosed(hosts, "b");
            hosts.append(1, 100);
            hosts.stop("a", "b");
            hosts.start("b");
            hosts.start("a");
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("a", "c"));

            hosts.disk("b").mend();
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void anOldDiskGetsTheEntriesThatOnlyAPeerOnAFullDiskHas() throws IOException {
        try (Hosts hosts = new Hosts(root).withFaultyDisks().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stop("a", "c");
            hosts.saveDisk("a");
            hosts.saveDisk("c");
            hosts.start("a");
            hosts.start("c");
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stopAll();
            // Without its mark, only the end of its log can hold the others back.
            Files.deleteIfExists(hosts.replicaFolder("b").commitMark());
            hosts.disk("b").plan(Fault.FULL, 0);
            hosts.restoreDisk("a");
            hosts.restoreDisk("c");
            for (String name : ABC) {
                hosts.start(name);
            }
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("a", "c"));

            hosts.disk("b").mend();
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    private static void fillUntilClosed(Hosts hosts, String name) {
        hosts.disk(name).plan(Fault.FULL, 0);
        await(name + " has closed", () -> {
            hosts.tryToAppend(10_000);
            return hosts.status(name).troubles().toString().contains("its disk is full");
        });
    }

    @Test
    void aMemberThatIsOutIsRebuiltElsewhere() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            cutOffUntilOut(hosts);
            hosts.start("d");
            Moves.complete(hosts, List.of("b", "c", "d"));
            awaitOut(hosts, null);
            hosts.stop("b");
            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of("c", "d"));
        }
    }

    /** Its log names no member at all, or neither it nor the only candidate. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aNewcomerWhoseLogIsCutBeforeItJoinedVotesForItsPartner(int damagedEntry) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            List<String> pair = List.of("d", "e");
            List<String> placed = List.of("a", "d", "e");
            hosts.start("d");
            hosts.start("e");
            for (List<String> nodes : List.of(List.of("a", "b", "d"), placed)) {
                hosts.append(3, 100);
                Moves.complete(hosts, nodes);
                hosts.assertAllHeldBy(nodes);
            }
            hosts.machine("e").trimKeeping(1).join(); // So that only a leader can fill the other.
            hosts.stop("a", "b", "c");
            await(
                    "a is out",
                    () -> pair.stream()
                            .allMatch(name -> "a".equals(hosts.status(name).votedOut())));
            hosts.stopAll();
            LogFile file = new LogFolder(hosts.replicaFolder("d").segments()).find(damagedEntry);
            RefillTest.zeroStartOfEntry(file.path(), damagedEntry - file.first());

            for (String name : pair) {
                hosts.start(name).locate(hosts.group, placed);
            }
            hosts.append(1, 100);
            hosts.assertAllHeldBy(pair);
        }
    }

    private static void cutOffUntilOut(Hosts hosts) {
        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
        hosts.isolate("a");
        awaitOut(hosts, "a");
        hosts.append(1, 100);
    }

    private static void startAndGoOn(Hosts hosts, String... names) throws IOException {
        for (String name : names) {
            hosts.start(name).rejoin(hosts.group, ABC);
        }
        hosts.append(1, 100);
        hosts.assertAllHeldBy(BC);
        awaitOut(hosts, "a");
    }

    private static void awaitOut(Hosts hosts, String node) {
        await(
                "b and c have voted out " + node,
                () -> BC.stream()
                        .allMatch(name -> Objects.equals(hosts.status(name).votedOut(), node)));
    }
}
