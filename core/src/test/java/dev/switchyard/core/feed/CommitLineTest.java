package dev.switchyard.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CommitLineTest {
    private final Node node = new Node();
    private final CommitLine line = new CommitLine(node);

    @Test
    void aTicksCommitsLeaveTogetherAsSoonAsTheLastHasCome() {
        commit(0, 1000);
        commit(1, 1000);
        commit(0, 2003);
        commit(1, 2005);
        node.runUntil(3000);
        assertThat(node.requests).endsWith("2 at 2005");
    }

    @Test
    void aRunThatHasStoppedIsAwaitedBrieflyAndOnlyOnce() {
        commit(0, 1000);
        commit(1, 1000);
        commit(0, 2000);
        commit(0, 3000);
        node.runUntil(4000);
        assertThat(node.requests).endsWith("1 at 2015", "1 at 3000");
    }

    private void commit(int log, long atMs) {
        node.runUntil(atMs);
        long tickS = atMs / 1000;
        line.offer(new Commit(Lane.owner("v1"), log, tickS - 1, tickS, "b", 1, 0, true, List.of(), List.of(), false));
    }

    private static final class Node implements CommitLine.Host {
        final List<String> requests = new ArrayList<>();
        private final Queue<Map.Entry<Long, Runnable>> timers = new PriorityQueue<>(Map.Entry.comparingByKey());
        private long nowMs;

        void runUntil(long endMs) {
            while (!timers.isEmpty() && timers.element().getKey() <= endMs) {
                nowMs = timers.element().getKey();
                timers.remove().getValue().run();
            }
            nowMs = endMs;
        }

        @Override
        public long nowMs() {
            return nowMs;
        }

        @Override
        public void after(long delayMs, Runnable task) {
            timers.add(Map.entry(nowMs + delayMs, task));
        }

        @Override
        public int maxRequestBytes() {
            return 1 << 20;
        }

        @Override
        public void delivered(int bytes) {}

        @Override
        public void send(Set<Integer> logs, List<Commit> commits, Consumer<List<Cursors>> answered, Runnable failed) {
            requests.add(commits.size() + " at " + nowMs);
            after(1, () -> answered.accept(List.of()));
        }
    }
}
