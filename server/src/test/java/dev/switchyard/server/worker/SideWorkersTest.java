package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideWorkersTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);
    private static final Build STOCK = new Build("v1-b1", null, Map.of());

    @Test
    void aWorkerThatLingersKeepsNoRowsOfItsLastUser(@TempDir Path data) {
        SideWorkers side = new SideWorkers(
                "side", SETTINGS, null, new LateUses(data), new UnmatchedEvents(() -> 0), Runnable::run);
        CompletableFuture<byte[]> until = new CompletableFuture<>();
        try (WorkerProcess worker = side.lease(STOCK, until).join()) {
            until.complete(new byte[1]);
            WeakReference<byte[]> rows = new WeakReference<>(until.join());
            until = null;
            System.gc();

            assertThat(worker.isReady()).isTrue();
            assertThat(rows.get()).isNull();
        }
    }

    @Test
    void theEntriesOfAClosedRunDoNotWaitForASlowWorker(@TempDir Path data) throws Exception {
        SideWorkers side = new SideWorkers(
                "side", SETTINGS, null, new LateUses(data), new UnmatchedEvents(() -> 0), Runnable::run);
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        try (WorkerProcess worker = side.lease(STOCK, new CompletableFuture<>()).join()) {
            pauseNewChild(before);
            for (int mark = 0; mark < 20_000; mark++) { // They fill the pipe.
                worker.mark(1);
            }
            WeakReference<byte[]> open = feed(worker, 1);
            WeakReference<byte[]> closed = feed(worker, 2);
            worker.close(2);
            System.gc();

            assertThat(open.get()).isNotNull();
            assertThat(closed.get()).isNull();
        }
    }

    private static WeakReference<byte[]> feed(WorkerProcess worker, long attempt) {
        byte[] entry = new byte[1];
        worker.feed(attempt, List.of(new LogEntry(0, Bytes.of(entry))));
        return new WeakReference<>(entry);
    }

    private static ProcessHandle pauseNewChild(List<ProcessHandle> before) throws Exception {
        ProcessHandle child = ProcessHandle.current()
                .children()
                .filter(each -> !before.contains(each))
                .findAny()
                .orElseThrow();
        assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP " + child.pid())
                        .start()
                        .waitFor())
                .isZero();
        return child;
    }

    @Test
    void aWorkerThatStopsRespondingIsReplaced(@TempDir Path data) throws Exception {
        SideWorkers side = new SideWorkers(
                "side", SETTINGS, null, new LateUses(data), new UnmatchedEvents(() -> 0), Runnable::run);
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        try (WorkerProcess paused = side.lease(STOCK, new CompletableFuture<>()).join()) {
            ProcessHandle child = pauseNewChild(before);

            for (int look = 0; look < 100; look++) {
                side.watch();
                Thread.sleep(5);
            }

            child.onExit().get(20, TimeUnit.SECONDS);
            while (!paused.hasEnded()) {
                Thread.sleep(5);
            }
            try (WorkerProcess next =
                    side.lease(STOCK, new CompletableFuture<>()).join()) {
                assertThat(next).isNotSameAs(paused);
            }
        }
    }
}
