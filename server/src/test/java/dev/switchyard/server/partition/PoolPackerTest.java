package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class PoolPackerTest {
    @Test
    void everyTaskHasRunOnceAndInOrderAfterFinishWhetherOrNotThePoolWakes() {
        for (Executor pool : List.<Executor>of(ForkJoinPool.commonPool(), task -> {})) {
            PoolPacker packer = new PoolPacker(pool);
            List<Integer> done = new ArrayList<>();
            for (int task = 1; task <= 70_000; task++) {
                int number = task;
                packer.start(() -> done.add(number));
                if (task % 7 == 0) {
                    packer.finish();
                    assertThat(done.size()).isEqualTo(task);
                }
            }
            assertThat(done).isSorted();
        }
    }
}
