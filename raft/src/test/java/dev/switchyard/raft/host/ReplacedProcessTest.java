package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine that looks dead is replaced under its name, at another address. */
class ReplacedProcessTest {
    private static final String SPARE = "spare";

    @TempDir
    Path root;

    @Test
    void oneThatStillRunsElectsNobodyWhoLacksWhatItsSuccessorAcknowledged() throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            String holder = hosts.leader();
            String replaced = hosts.followers().get(0);
            String behind = hosts.followers().get(1);
            hosts.isolate(replaced);
            hosts.giveName(replaced, SPARE);
            hosts.start(SPARE, replaced);
            hosts.assertAllHeldBy(List.of(holder, behind, SPARE));
            hosts.isolate(behind);
            hosts.append(3, 100);

            hosts.stop(holder, SPARE);
            hosts.giveName(replaced, replaced);
            hosts.heal();
            hosts.assertNoLeaderIsElected();

            hosts.start(holder);
            hosts.append(1, 100);
            hosts.assertAllHeldBy(ABC);
        }
    }

    @Test
    void oneThatHasOnlyMovedPassesTheGateBeforeItsPeersKnowItsAddress() throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            hosts.stop("a", "b");
            hosts.start("stranger");
            hosts.giveName("a", "stranger");
            hosts.start("a");
            hosts.start("b");
            Hosts.await("its gate opens", () -> hosts.status("a").waitingFor().isEmpty());
        }
    }

    @Test
    void oneThatStartsAgainDoesNotSendItsSuccessorBehindTheGate() throws IOException {
        try (Hosts hosts = new Hosts(root).withMemory().found()) {
            hosts.append(3, 100);
            hosts.assertAllHeldBy(ABC);
            String holder = hosts.leader();
            String replaced = hosts.followers().get(0);
            String dead = hosts.followers().get(1);
            hosts.stop(replaced);
            hosts.giveName(replaced, SPARE);
            hosts.start(SPARE, replaced);
            hosts.assertAllHeldBy(List.of(holder, dead, SPARE));
            hosts.stop(dead);

            hosts.start(replaced);
            Hosts.sleep(1_000);
            hosts.append(3, 100);
            hosts.assertAllHeldBy(List.of(holder, SPARE));
        }
    }
}
