package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeposedLeaderTest {
    @TempDir
    Path root;

    @Test
    void oneWhoseLongTailASnapshotReplacesDoesNotWaitForADeadPeer() throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory().found()) {
            hosts.append(5, 100);
            hosts.assertAllHeldBy(ABC);
            String deposed = hosts.leader();
            ListMachine old = hosts.machine(deposed);
            hosts.isolate(deposed);
            for (int i = 0; i < 30; i++) {
                var unused = old.replica.append(ListMachine.entry("lost", 100));
            }
            await("it steps down", () -> !old.leading);
            hosts.append(3, 100);
            String leader = hosts.leader();
            String third = ABC.stream()
                    .filter(name -> !name.equals(leader) && !name.equals(deposed))
                    .findFirst()
                    .orElseThrow();
            hosts.machine(leader).trimKeeping(0).join();
            AtomicBoolean installing = new AtomicBoolean();
            CompletableFuture<Void> thirdIsDead = new CompletableFuture<>();
            hosts.hindrances(deposed).onRestore = () -> {
                installing.set(true);
                thirdIsDead.join();
            };
            hosts.heal();
            await("it installs the snapshot", installing::get);
            hosts.stop(third);
            thirdIsDead.complete(null);

            hosts.append(1, 100);
            hosts.assertAllHeldBy(List.of(leader, deposed));
        }
    }

    enum Ahead {
        SNAPSHOT,
        BOOKMARK
    }

    @ParameterizedTest
    @EnumSource
    void oneThatLosesPowerWithItsStateAheadOfItsLogCatchesUp(Ahead ahead) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(12, 200_000);
            hosts.assertAllHeldBy(ABC);
            String leader = hosts.leader();
            ListMachine machine = hosts.machine(leader);
            machine.bookmark().join();
            RatisLog log = hosts.host(leader).replica(hosts.group).running().log();
            CompletableFuture<Void> recovered = new CompletableFuture<>();
            var unused = log.writer().submit(recovered::join);
            try {
                hosts.append(3, 100);
                (ahead == Ahead.SNAPSHOT ? machine.trimKeeping(1) : machine.bookmark()).join();
                assertThat(log.getFlushIndex()).isLessThan(log.getLastCommittedIndex() - 1);
                hosts.saveDisk(leader);
            } finally {
                recovered.complete(null);
            }
            hosts.stopAll();
            hosts.restoreDisk(leader);
            for (String name : ABC) {
                hosts.start(name);
            }
            hosts.append(2, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }
}
