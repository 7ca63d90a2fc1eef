package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;

class PoolsTest {
    @Test
    void aPoolGrowsWhileItsThreadsAreBusyAndQueuesPastItsSize() {
        ThreadPoolExecutor pool = (ThreadPoolExecutor) Pools.start("test", 3, Thread.NORM_PRIORITY);
        assertThat(pool.getPoolSize()).isOne();
        CompletableFuture<Void> go = new CompletableFuture<>();
        Semaphore begun = new Semaphore(0);
        Runnable blocked = () -> {
            begun.release();
            go.join();
        };
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        for (int task = 0; task < 10; task++) {
            tasks.add(CompletableFuture.runAsync(blocked, pool));
            begun.acquireUninterruptibly(task < 3 ? 1 : 0);
        }
        assertThat(pool.getPoolSize()).isEqualTo(3);
        assertThat(pool.getQueue()).hasSize(7);
        go.complete(null);
        tasks.forEach(CompletableFuture::join);
        pool.shutdown();
    }
}
