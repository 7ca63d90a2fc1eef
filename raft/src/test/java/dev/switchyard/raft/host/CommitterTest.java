package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitterTest {
    @TempDir
    Path root;

    @Test
    void aLeaderAppliesOnItsMachinesLoop() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            Set<String> threads = ConcurrentHashMap.newKeySet();
            ABC.forEach(name -> hosts.hindrances(name).onApply =
                    () -> threads.add(Thread.currentThread().getName()));

            hosts.append(50, 100);
            hosts.assertAllHeldBy(ABC);

            assertThat(threads).anyMatch(name -> name.startsWith(ListMachine.LOOP));
        }
    }

    @Test
    void aMachineWithoutALoopHasItsEntriesCommittedThroughAFailover() throws IOException {
        try (Hosts hosts = new Hosts(root)) {
            ABC.forEach(name -> hosts.hindrances(name).hasLoop = false);
            hosts.found().append(20, 100);
            hosts.isolate(hosts.leader());
            hosts.append(20, 100);
            hosts.heal();

            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void entriesStillCommitWhileThatLoopIsStuck() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            CompletableFuture<Void> freed = new CompletableFuture<>();
            ABC.forEach(name -> hosts.machine(name).loop().execute(freed::join));

            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);

            freed.complete(null);
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    /** Its machine would fail if an entry came twice, or out of order. */
    @Test
    void aCountThatWasQueuedBeforeItsLeaderWasDeposedAppliesNothing() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(5, 100);
            String deposed = hosts.leader();
            ListMachine machine = hosts.machine(deposed);
            CompletableFuture<Void> freed = new CompletableFuture<>();
            machine.loop().execute(freed::join);
            hosts.append(1, 100);
            hosts.isolate(deposed);
            hosts.append(5, 100);
            hosts.heal();
            await("it has stepped down", () -> !machine.leading);
            Set<String> threads = ConcurrentHashMap.newKeySet();
            hosts.hindrances(deposed).onApply =
                    () -> threads.add(Thread.currentThread().getName());
            hosts.append(5, 100);

            freed.complete(null);

            hosts.assertAllHeldBy(ABC);
            assertThat(threads).isNotEmpty().noneMatch(name -> name.startsWith(ListMachine.LOOP));
        }
    }
}
