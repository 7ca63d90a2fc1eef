package dev.switchyard.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TaskLoopTest {
    @Test
    void aPeriodicTaskThatThrowsIsCountedAndRunsAgain() throws InterruptedException {
        long before = TaskLoop.failures();
        CountDownLatch runs = new CountDownLatch(3);
        TaskLoop loop = new TaskLoop("test");
        loop.execute(() -> {
            throw new StackOverflowError();
        });
        loop.scheduleWithFixedDelay(
                () -> {
                    runs.countDown();
                    if (runs.getCount() > 0) {
                        throw new IllegalStateException("a bug");
                    }
                },
                0,
                1,
                TimeUnit.MILLISECONDS);
        runs.await();
        loop.shutdown();
        assertThat(TaskLoop.failures() - before).isEqualTo(3);
    }
}
