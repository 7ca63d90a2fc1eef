package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PoolsTest {
    @Test
    void aPoolGrowsWhileItsThreadsAreBusyAndQueuesPastItsSize() {
        ThreadPoolExecutor pool = (ThreadPoolExecutor) Pools.start("test", 3, Thread.NORM_PRIORITY);
        assertThat(pool.getPoolSize()).isOne();
        CompletableFuture<Void> go = new CompletableFuture<>();
        List<CompletableFuture<Void>> tasks = Stream.generate(() -> CompletableFuture.runAsync(go::join, pool))
                .limit(10)
                .toList();
        assertThat(pool.getPoolSize()).isEqualTo(3);
        go.complete(null);
        tasks.forEach(CompletableFuture::join);
        pool.shutdown();
    }
}
