package dev.switchyard.server.partition;

import dev.switchyard.core.partition.Deferred;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.storage.identity.Allowance;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** What a node's identity stores share: how much they may keep, and the threads that search their files. */
final class LongMemory implements AutoCloseable {
    /** They mostly wait for the disk, which serves many reads at once. */
    private static final int SEARCHERS = 16;

    private final Inheritance inheritance;
    private final long mostWaitingBytes;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final ExecutorService searchers = Pools.start("identity-search", SEARCHERS, Thread.NORM_PRIORITY);
    private volatile Allowance allowance = Allowance.FIRST;

    /** @param mostWaitingBytes of runs that wait for the disk, so that a rewound source leaves room for live ones */
    LongMemory(Inheritance inheritance, long mostWaitingBytes) {
        this.inheritance = inheritance;
        this.mostWaitingBytes = mostWaitingBytes;
    }

    Allowance allowance() {
        return allowance;
    }

    void allow(Allowance newest) {
        allowance = newest;
    }

    long inheritedThroughS() {
        return inheritance.throughS();
    }

    /** Runs the search, and then {@code resume} on the loop; or turns the run away. */
    void search(Deferred run, Executor loop, Runnable resume) {
        int bytes = run.run().length();
        if (waitingBytes.get() > mostWaitingBytes) {
            run.reply().accept(Verdicts.of(Verdicts.Outcome.OVERLOADED));
            return;
        }
        waitingBytes.addAndGet(bytes);
        searchers.execute(() -> {
            try {
                run.search().run();
            } finally {
                waitingBytes.addAndGet(-bytes);
                loop.execute(resume);
            }
        });
    }

    @Override
    public void close() {
        searchers.shutdownNow();
    }
}
