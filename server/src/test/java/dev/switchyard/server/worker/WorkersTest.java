package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.RunListener;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkersTest {
    private static final Lane OWNER = Lane.owner("v1");
    private static final Lane SHADOW = Lane.shadowOf("v1");

    private volatile Build build = new Build("v1-b1", null, Map.of());
    private volatile Map<String, WorkerReport.Stuck> lateUses = Map.of();

    private final ClusterLink link = (ClusterLink) Proxy.newProxyInstance(
            ClusterLink.class.getClassLoader(),
            new Class<?>[] {ClusterLink.class},
            (proxy, method, arguments) -> method.getName().equals("builds") ? Map.of("v1", build) : lateUses);

    @Test
    void aBuildThatAddedTooLateOnAnotherNodeStopsHereToo(@TempDir Path data) throws Exception {
        try (Workers workers = new Workers(Settings.of(List.of(60L), 900, 300, 2, 1), data)) {
            workers.start(link, () -> true, () -> {});
            WorkerProcess running = next(workers, OWNER, null);

            WorkerReport.Stuck late = WorkerReport.Stuck.withoutEvent(0, Instant.EPOCH, "too late")
                    .asLateUse();
            lateUses = Map.of(build.id(), late);

            running.ended().toCompletableFuture().get(30, TimeUnit.SECONDS);
            assertThat(workers.reports().get(0).stuck()).containsExactly(late);
        }
    }

    @Test
    void aShadowSharesItsOwnersProcessUntilThatDiesAndAgainAfterAPatch(@TempDir Path data) throws InterruptedException {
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

    @Test
    void twoLanesThatAreFedTheSameEntriesBothComputeThem() throws Exception {
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);
        List<LogEntry> log = List.of(
                new LogEntry(0, new PartitionEntry.Barrier(0).encode()),
                tick(1, new Advance(0, 0, List.of(Epoch.first("v1")), new long[] {1_800_000_000})));
        BlockingQueue<Commit> commits = new LinkedBlockingQueue<>();
        try (WorkerProcess worker =
                new WorkerProcess("test", settings, build, null, late -> {}, new UnmatchedEvents(() -> 0))) {
            worker.ready().join();
            worker.open(new Task(OWNER, 0, 0, 1, null), Checkpoint.START, new Commits(commits));
            worker.open(new Task(SHADOW, 0, 0, 2, null), Checkpoint.START, new Commits(commits));
            worker.feed(1, log);
            worker.feed(2, log);
            assertThat(List.of(commits.take().lane(), commits.take().lane())).containsOnly(OWNER, SHADOW);
        }
    }

    private static LogEntry tick(long index, Advance advance) {
        return new LogEntry(
                index,
                new PartitionEntry.Batch(0, 0, 0, 0, advance, List.of(), EventBlock.EMPTY, Backfill.NONE).encode());
    }

    private record Commits(BlockingQueue<Commit> made) implements RunListener {
        @Override
        public void committed(Commit chunk) {
            made.add(chunk);
        }

        @Override
        public void credited(long bytes) {}

        @Override
        public void reachedMark() {}

        @Override
        public void ended(WorkerReport.@Nullable Stuck stuck) {}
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
