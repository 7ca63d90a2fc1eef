package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.testing.disk.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All three disks of a busy group fail at about one change, so no peer can make up for a mistake. For more, pass {@code -DdiskSeeds=N}. */
@Tag("long")
class DiskFaultsTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("diskSeeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAcknowledgedEntryOutlastsFaultsOnAllDisksAtOnce(int seed, @TempDir Path root) throws IOException {
        Random random = new Random(seed);
        try (Hosts hosts = new Hosts(root).withFaultyDisks().found()) {
            hosts.append(3, 100);
            for (Fault fault : Fault.values()) {
                hosts.assertAllHeldBy(ABC);
                int changes = random.nextInt(80);
                ABC.forEach(name -> hosts.disk(name).plan(fault, changes));
                work(hosts, random);
                if (fault == Fault.FULL || fault == Fault.SHORT) {
                    ABC.forEach(name -> hosts.disk(name).mend());
                    assertThat(hosts.fatal).isEmpty();
                } else {
                    restartAll(hosts, random.nextBoolean());
                }
                hosts.append(1, 100);
            }
            hosts.assertAllHeldBy(ABC);
        }
    }

    /** Until a node would have stopped, or long enough to reach the fault. */
    private static void work(Hosts hosts, Random random) {
        for (int step = 0; step < 40 && hosts.fatal.isEmpty(); step++) {
            hosts.tryToAppend(random.nextInt(300_000));
            int chore = random.nextInt(6);
            for (String name : chore < 2 ? ABC : ABC.subList(0, 0)) {
                ListMachine machine = hosts.machine(name);
                CompletableFuture<Void> done =
                        HostContext.attempt(() -> chore == 0 ? machine.trimKeeping(1) : machine.bookmark());
                done.exceptionally(refused -> null).join();
            }
        }
    }

    private static void restartAll(Hosts hosts, boolean powerCut) throws IOException {
        ABC.forEach(name -> hosts.disk(name).plan(Fault.DEAD, 0));
        hosts.stopAll();
        hosts.fatal.clear();
        for (String name : ABC) {
            hosts.disk(name).mend();
            if (powerCut) {
                hosts.disk(name).cutPower();
            }
            hosts.start(name);
        }
    }
}
