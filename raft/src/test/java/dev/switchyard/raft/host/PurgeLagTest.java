package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeLagTest {
    @Test
    void aSnapshotIsDueAtTheFirstOneAfterTheLag() {
        PurgeLag lag = new PurgeLag();
        assertThat(lag.dueAfter(5, 0)).isEqualTo(5);

        lag.set(Duration.ofMillis(100));

        assertThat(lag.dueAfter(10, 1000)).isEqualTo(-1);
        assertThat(lag.dueAfter(20, 1099)).isEqualTo(-1);
        assertThat(lag.dueAfter(30, 1100)).isEqualTo(10);
        assertThat(lag.dueAfter(40, 5000)).isEqualTo(30);
    }

    @Test
    void trimmedEntriesStayReadableWhereThatIsAskedForAndAllStartAgainWithThem(@TempDir Path root) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(20, 200_000);
            hosts.assertAllHeldBy(ABC);
            hosts.machine("a").replica.keepTrimmedFor(Duration.ofHours(1));

            ABC.forEach(name -> hosts.machine(name).trimKeeping(1).join());

            assertThat(hosts.machine("a").replica.read(0, 1)).isNotEmpty();
            assertThatThrownBy(() -> hosts.machine("b").replica.read(0, 1)).hasMessageContaining("trimmed");

            hosts.stopAll();
            for (String name : ABC) {
                hosts.start(name).rejoin(hosts.group, ABC);
            }
            hosts.append(1, 10);
            hosts.assertAllHeldBy(ABC);
        }
    }
}
