package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunnerTest {
    private final CompletableFuture<Message> stuckOrDone = new CompletableFuture<>();

    @TempDir
    Path dir;

    @Test
    void aConfigureThatNeverReturnsIsAHangAfterAMinute() {
        CompletableFuture<Void> entered = new CompletableFuture<>();
        Runner runner = opened(dir, () -> {
            entered.complete(null);
            return new CompletableFuture<Job>().join();
        });
        entered.join();

        List<Boolean> looks = IntStream.rangeClosed(0, Watchdog.CONFIGURE_S)
                .mapToObj(look -> Watchdog.isHung(runner))
                .toList();

        assertThat(looks.indexOf(true)).isEqualTo(Watchdog.CONFIGURE_S);
    }

    @Test
    void aTemporaryFolderThatFailsIsNotBlamedOnAnEvent() {
        Job manyRows = (event, meters) -> IntStream.range(0, 10)
                .forEach(row -> meters.add(Meter.sum("cpu").by("id", event.id() + row), event.value()));
        Runner runner = opened(dir.resolve("missing"), () -> manyRows);

        compute(ParallelRunTest.LOG, runner);

        assertThat(stuckOrDone.join().kind()).isEqualTo(Kind.STUCK);
        WorkerReport.Stuck stuck = WorkerMessages.decodeStuck(stuckOrDone.join().body());
        assertThat(stuck.error()).contains("missing");
        assertThat(stuck.isOfTheMachine()).isTrue();
    }

    @Test
    void eachOfTheWitnesssRunsHasTheWholeTimeLimit() {
        CompletableFuture<Runner> runner = new CompletableFuture<>();
        List<Boolean> looks = new ArrayList<>();
        Job slow = (event, meters) ->
                IntStream.range(0, Watchdog.HANG_AFTER_S).forEach(second -> looks.add(Watchdog.isHung(runner.join())));
        runner.complete(opened(dir, () -> RunsOfOneEventTest.alwaysChecked(slow)));

        compute(RunsOfOneEventTest.log("{}", ClusterVersion.NEWEST), runner.join());

        assertThat(stuckOrDone.join().kind()).isEqualTo(Kind.MARK);
        assertThat(looks).hasSize(3 * Watchdog.HANG_AFTER_S).containsOnly(false);
    }

    @Test
    void aClosedRunDropsItsBacklogAndTheRestOfItsEntry() {
        CompletableFuture<Void> entered = new CompletableFuture<>();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        AtomicInteger computed = new AtomicInteger();
        Runner runner = opened(dir, () -> (event, meters) -> {
            entered.complete(null);
            closed.join();
            computed.incrementAndGet();
        });
        compute(ParallelRunTest.LOG, runner);
        entered.join();

        runner.submit(new Message(Kind.CLOSE, 1, 0, Bytes.EMPTY), List.of());
        closed.complete(null);

        assertThat(stuckOrDone.join().kind()).isEqualTo(Kind.MARK);
        assertThat(computed).hasValueBetween(1, 32);
    }

    private static void compute(List<Bytes> log, Runner runner) {
        runner.submit(
                new Message(Kind.MARK, 1, 0, Bytes.EMPTY),
                IntStream.range(0, log.size())
                        .mapToObj(index -> new Message(Kind.ENTRY, 1, index, log.get(index)))
                        .toList());
    }

    private Runner opened(Path scratch, Supplier<Job> jobs) {
        WorkerMessages.Setup setup =
                new WorkerMessages.Setup(ParallelRunTest.SETTINGS, new Build("v1-b1", null, Map.of()), null);
        Runner runner = new Runner(setup, jobs, new RowBudget(64 << 10), scratch, message -> {
            if (message.kind() == Kind.STUCK || message.kind() == Kind.MARK) {
                stuckOrDone.complete(message);
            }
        });
        Thread thread = new Thread(runner);
        thread.setDaemon(true);
        thread.start();
        Task task = new Task(Lane.owner("v1"), 0, 0, 1, null);
        runner.submit(
                new Message(Kind.OPEN, 1, 0, new WorkerMessages.Open(task, Checkpoint.START).encode()), List.of());
        return runner;
    }
}
