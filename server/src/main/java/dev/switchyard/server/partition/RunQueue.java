package dev.switchyard.server.partition;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Gives a leader's runs one turn of its loop each, so that commits, ticks and other logs never wait behind a backlog of
 * them. It lives on that loop.
 */
final class RunQueue {
    /** So that an endless backlog does not hold up its first answers. */
    private static final int MOST_IN_A_ROW = 16;

    private final Executor loop;
    private final Runnable afterRuns;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private boolean running;
    private int inARow;

    /** @param afterRuns follows the runs that were waiting together, which can so share an entry */
    RunQueue(Executor loop, Runnable afterRuns) {
        this.loop = loop;
        this.afterRuns = afterRuns;
    }

    void add(Runnable judging) {
        waiting.add(judging);
        if (!running) {
            running = true;
            loop.execute(this::judgeNext);
        }
    }

    /** It takes one turn more than there are runs, behind those that reached the loop while the last was judged. */
    private void judgeNext() {
        running = !waiting.isEmpty();
        if (!running || inARow == MOST_IN_A_ROW) {
            inARow = 0;
            afterRuns.run();
        }
        if (running) {
            inARow++;
            waiting.remove().run();
            loop.execute(this::judgeNext);
        }
    }
}
