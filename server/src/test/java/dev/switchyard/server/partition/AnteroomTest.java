package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.runtime.Loop;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AnteroomTest {
    @AutoClose
    private final Loop loop = new Loop("test");

    private final BlockingQueue<String> ran = new LinkedBlockingQueue<>();

    @Test
    void earlyRunsWaitAndThenGoInOrderBeforeLaterWork() throws InterruptedException {
        Anteroom room = new Anteroom(loop, 3_600_000);
        loop.await(() -> {
            room.enter(() -> ran.add("prompt"), false);
            room.enter(() -> ran.add("early"), true);
            room.enter(() -> ran.add("behind it"), false);
        });
        loop.await(() -> {});
        assertThat(ran).containsExactly("prompt");
        ran.clear();

        loop.await(() -> {
            room.open();
            room.open();
            loop.execute(() -> ran.add("an entry"));
            room.enter(() -> ran.add("last"), false);
        });
        assertThat(List.of(ran.take(), ran.take(), ran.take(), ran.take()))
                .containsExactly("early", "behind it", "last", "an entry");
    }

    @Test
    void noRunWaitsForEverForALeaderThatNeverJudges() throws InterruptedException {
        Anteroom room = new Anteroom(loop, 10);
        for (String run : List.of("first", "second")) {
            loop.await(() -> room.enter(() -> ran.add(run), true));
            assertThat(ran.take()).isEqualTo(run);
        }
    }
}
