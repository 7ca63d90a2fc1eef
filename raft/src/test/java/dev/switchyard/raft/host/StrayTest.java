package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a move leaves on its target when it is given up halfway. */
class StrayTest {
    @Test
    void itCopiesNothingMoreAndDeletesItselfWhileItsGroupGoesOn(@TempDir Path root) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(40, 200_000);
            hosts.append(120, 100);
            hosts.assertAllHeldBy(ABC);
            String leader = hosts.leader();
            List<String> goal = List.of(leader, hosts.followers().get(0), "d");
            RatisHost target = hosts.start("d");
            hosts.unreachableWhile.put("d", () -> lastIndex(target, hosts) >= 0);
            assertThatThrownBy(() -> hosts.machine(leader).replica.moveTo(goal).join());
            hosts.unreachableWhile.clear();
            long copied = lastIndex(target, hosts);

            AtomicLong most = new AtomicLong();
            await("d removes its replica", () -> {
                hosts.append(1, 100);
                most.accumulateAndGet(lastIndex(target, hosts), Math::max);
                return target.replicas().isEmpty();
            });

            assertThat(most.get()).isEqualTo(copied);
        }
    }

    private static long lastIndex(RatisHost host, Hosts hosts) {
        return host.reports(hosts.group).stream()
                .filter(report -> report.replica() != null)
                .mapToLong(report -> report.last().index())
                .max()
                .orElse(-1);
    }
}
