package dev.switchyard.raft.internals;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ApplierSignalTest {
    private final AtomicBoolean behind = new AtomicBoolean();
    private final ApplierSignal signal = new ApplierSignal(() -> false, behind::get);
    private final List<Long> appliedThrough = new ArrayList<>();

    @Test
    void anotherThreadAppliesOnlyWhileTheApplierSleeps() throws InterruptedException, ExecutionException {
        signal.applyWith(() -> appliedThrough.add(signal.standInThrough()));
        signal.standIn(() -> signal.applyThrough(1));
        assertThat(appliedThrough).isEmpty();

        FutureTask<Boolean> sleep = new FutureTask<>(() -> signal.await(1, TimeUnit.DAYS));
        new Thread(sleep).start();
        while (appliedThrough.isEmpty()) {
            signal.standIn(() -> signal.applyThrough(2));
        }
        signal.signal();
        sleep.get();
        signal.standIn(() -> signal.applyThrough(3));

        assertThat(appliedThrough).containsExactly(2L);
    }

    @Test
    void whatAStandInLeavesWakesTheApplier() throws InterruptedException {
        signal.standIn(() -> {
            behind.set(true);
            signal.signal();
        });

        assertThat(signal.await(1, TimeUnit.DAYS)).isTrue();
    }
}
