package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkersTest {
    private static final Lane OWNER = Lane.owner("v1");
    private static final Lane SHADOW = Lane.shadowOf("v1");

    private volatile Build build = new Build("v1-b1", null, Map.of());

    @Test
    void aShadowSharesItsOwnersProcessUntilThatDiesAndAgainAfterAPatch(@TempDir Path data) throws InterruptedException {
        ClusterLink link = (ClusterLink) Proxy.newProxyInstance(
                ClusterLink.class.getClassLoader(),
                new Class<?>[] {ClusterLink.class},
                (proxy, method, arguments) -> Map.of("v1", build));
        try (Workers workers = new Workers(Settings.of(List.of(60L), 900, 300, 2, 1), data)) {
            workers.start(link, () -> true, () -> {});
            WorkerProcess shared = next(workers, SHADOW, null);
            assertThat(workers.want(OWNER)).isSameAs(shared);

            shared.kill();
            WorkerProcess apart = next(workers, SHADOW, shared);
            assertThat(next(workers, OWNER, shared)).isNotSameAs(apart);
            assertThat(workers.reports())
                    .hasSize(2)
                    .allMatch(report -> report.stuck().isEmpty());

            build = new Build("v1-b2", null, Map.of());
            WorkerProcess patched = next(workers, SHADOW, apart);
            while (!patched.equals(workers.want(OWNER)) || !apart.hasEnded()) {
                Thread.sleep(5);
            }
        }
    }

    private static WorkerProcess next(Workers workers, Lane lane, @Nullable WorkerProcess before)
            throws InterruptedException {
        while (true) {
            WorkerProcess ready = workers.want(lane);
            if (ready != null && !ready.equals(before)) {
                return ready;
            }
            Thread.sleep(5);
        }
    }
}
