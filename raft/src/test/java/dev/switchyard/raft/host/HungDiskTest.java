package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk neither ends nor fails its writes. A test does that by holding the lock which each change of a faulty disk takes. */
@Tag("long")
class HungDiskTest {
    private Hosts hosts;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        hosts = new Hosts(root).withFaultyDisks().found();
        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
    }

    @AfterEach
    void close() {
        hosts.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsMemberSaysSoAndIsVotedOutUntilTheDiskIsBack(boolean leader) throws IOException {
        String hung = leader ? hosts.leader() : hosts.followers().get(0);
        List<String> others = ABC.stream().filter(name -> !name.equals(hung)).toList();
        synchronized (hosts.disk(hung)) {
            await("it is out", () -> {
                hosts.tryToAppend(100);
                return others.stream()
                        .allMatch(name -> hung.equals(hosts.status(name).votedOut()));
            });
            assertThat(hosts.status(hung).troubles()).anyMatch(trouble -> trouble.contains("disk that hangs"));

            reboot(others.get(0));
            hosts.assertAllHeldBy(others);
        }
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void aPeerThatRebootsBeforeItIsOutPassesTheGate() throws IOException {
        String hung = hosts.followers().get(0);
        List<String> others = ABC.stream().filter(name -> !name.equals(hung)).toList();
        synchronized (hosts.disk(hung)) {
            reboot(others.get(0));
            hosts.assertAllHeldBy(others);
        }
        hosts.assertAllHeldBy(ABC);
    }

    private void reboot(String name) throws IOException {
        hosts.stop(name);
        hosts.start(name);
        int before = hosts.acknowledged().size();
        await("the group goes on", () -> {
            hosts.tryToAppend(100);
            return hosts.acknowledged().size() > before;
        });
    }
}
