package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a move leaves on its target when it is given up halfway. */
class StrayTest {
    @Tag("long")
    @Test
    void afterARestartItCopiesNothingMoreAndDeletesItselfWhileItsGroupGoesOn(@TempDir Path root) throws IOException {
        try (Hosts hosts = new Hosts(root).found()) {
            hosts.append(20, 200_000);
            hosts.append(120, 100);
            hosts.assertAllHeldBy(ABC);
            ABC.forEach(name -> hosts.machine(name).trimKeeping(120).join());
            String leader = hosts.leader();
            List<String> goal = List.of(leader, hosts.followers().get(0), "d");
            RatisHost first = hosts.start("d");
            hosts.unreachableWhile.put("d", () -> lastIndex(first, hosts) >= 0);
            assertThatThrownBy(() -> hosts.machine(leader).replica.moveTo(goal).join());
            long copied = lastIndex(first, hosts);
            hosts.stop("d");
            hosts.unreachableWhile.clear();
            RatisHost target = hosts.start("d");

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
