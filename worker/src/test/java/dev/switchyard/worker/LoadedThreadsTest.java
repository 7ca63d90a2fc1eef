package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.worker.StockJob;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadedThreadsTest {
    private final AtomicLong nowMs = new AtomicLong();
    private final LoadedThreads threads = new LoadedThreads(StockJob::new, 6, () -> nowMs.get() * 1_000_000);

    @Test
    void aJobGetsMoreThreadsOnlyWhileItNeedsThem() {
        assertThat(IntStream.of(600, 900, 900, 500, 900, 900, 100, 100, 100).map(this::partsAfterASecondBusyFor))
                .containsExactly(1, 2, 4, 4, 6, 6, 3, 1, 1);
    }

    @Test
    void theFirstPartsFailureIsThrownOnceAllPartsHaveEnded() {
        CompletableFuture<Void> thirdBegan = new CompletableFuture<>();
        AtomicBoolean lastEnded = new AtomicBoolean();
        Runnable second = () -> {
            thirdBegan.join();
            throw new AssertionError("second");
        };
        Runnable third = () -> {
            thirdBegan.complete(null);
            throw new IllegalStateException("third");
        };
        assertThatThrownBy(() -> threads.runAll(List.of(() -> {}, second, third, () -> lastEnded.set(true))))
                .isExactlyInstanceOf(AssertionError.class)
                .hasMessage("second");
        assertThat(lastEnded).isTrue();
    }

    private int partsAfterASecondBusyFor(int ms) {
        threads.runAll(List.of(() -> nowMs.addAndGet(ms)));
        nowMs.addAndGet(1000 - ms);
        return threads.parts();
    }
}
