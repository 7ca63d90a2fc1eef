package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadroomTest {
    private static final int BULKY_BYTES = 100_000;

    private Hosts hosts;
    private String leader;
    private List<String> followers;
    private long reserveBytes;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        hosts = new Hosts(root).found();
        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
        leader = hosts.leader();
        followers = hosts.followers();
        reserveBytes = Disk.reserveBytes(root.toFile());
    }

    @AfterEach
    void close() {
        hosts.close();
    }

    @Test
    void aNearlyFullFollowerTakesSmallEntriesButNoEventsAndCatchesUpWhenItHasRoom() {
        String full = followers.get(0);
        fill(full, reserveBytes / 4);
        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);

        hosts.append(1, BULKY_BYTES);
        await("it refuses", () -> hosts.status(full).troubles().toString().contains("nearly full"));
        assertThat(hosts.machine(full).texts()).hasSize(2);

        hosts.freeBytes.clear();
        hosts.assertAllHeldBy(ABC);
    }

    @Test
    void aCopyThatItsGroupCanDoWithoutLeavesTheLastOfTheDisk() {
        String full = followers.get(0);
        fill(full, reserveBytes / 16);

        hosts.append(1, 100);

        await("it refuses", () -> hosts.status(full).troubles().toString().contains("nearly full"));
        assertThat(hosts.machine(full).texts()).hasSize(1);
    }

    @Test
    void smallEntriesGoOnIntoTheLastMegabytesWhenNoFollowerHasRoom() {
        followers.forEach(name -> fill(name, reserveBytes / 20));
        Replica leading = hosts.machine(leader).replica;
        assertThat(leading.append(ListMachine.entry("tick", 100))).succeedsWithin(Duration.ofSeconds(30));

        hosts.freeBytes.replaceAll((name, free) -> 0L);
        await("both say that they refuse", () -> {
            var unused = leading.append(ListMachine.entry("tick", 100));
            return followers.stream()
                    .noneMatch(name -> hosts.status(name).troubles().isEmpty());
        });
    }

    /** Otherwise the ticks behind those entries would never be committed, and so nothing would ever be trimmed. */
    @Test
    void twoNearlyFullFollowersTellTheirLeaderAndStillCommitWhatItHasAppended() {
        followers.forEach(name -> fill(name, reserveBytes / 4));
        Replica leading = hosts.machine(leader).replica;

        assertThat(leading.append(ListMachine.entry("bulky", BULKY_BYTES))).succeedsWithin(Duration.ofSeconds(30));
        assertThat(leading.followersLackRoom()).isTrue();

        hosts.freeBytes.remove(followers.get(0));
        await("one has room", () -> !leading.followersLackRoom());
    }

    private void fill(String name, long freeBytes) {
        hosts.freeBytes.put(name, freeBytes);
        await("it has looked", hosts.host(name).replica(hosts.group).host().headroom()::isLow);
    }
}
