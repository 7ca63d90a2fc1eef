package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideWorkersTest {
    @Test
    void aWorkerThatStopsRespondingIsReplaced(@TempDir Path data) throws Exception {
        Build stock = new Build("v1-b1", null, Map.of());
        SideWorkers side =
                new SideWorkers(Settings.of(List.of(60L), 900, 300, 2, 1), null, new LateUses(data), Runnable::run);
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        try (WorkerProcess paused = side.lease(stock, new CompletableFuture<>()).join()) {
            ProcessHandle child = ProcessHandle.current()
                    .children()
                    .filter(each -> !before.contains(each))
                    .findAny()
                    .orElseThrow();
            assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP " + child.pid())
                            .start()
                            .waitFor())
                    .isZero();

            for (int look = 0; look < 100; look++) {
                side.watch();
                Thread.sleep(5);
            }

            child.onExit().get(20, TimeUnit.SECONDS);
            while (!paused.hasEnded()) {
                Thread.sleep(5);
            }
            try (WorkerProcess next =
                    side.lease(stock, new CompletableFuture<>()).join()) {
                assertThat(next).isNotSameAs(paused);
            }
        }
    }
}
