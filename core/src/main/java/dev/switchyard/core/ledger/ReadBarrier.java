package dev.switchyard.core.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Lets reads be answered without a log entry: each batch waits for a check of leadership that began after it arrived. */
public final class ReadBarrier {
    private static final int MAX_WAITING = 20_000;

    /** Calls back exactly once, on the ledger's thread. */
    @FunctionalInterface
    public interface Check {
        /** Confirms once this replica is known to have led after the call, and has applied all that was committed before. */
        void start(Runnable confirmed, Runnable inDoubt);
    }

    private final Supplier<LedgerReads> reads;
    private final Check check;
    private List<LedgerLeader.Reply> waiting = new ArrayList<>();
    private boolean checking;

    public ReadBarrier(Supplier<LedgerReads> reads, Check check) {
        this.reads = reads;
        this.check = check;
    }

    public void read(LedgerLeader.Reply reply) {
        if (waiting.size() >= MAX_WAITING) {
            reply.inDoubt();
            return;
        }
        waiting.add(reply);
        if (!checking) {
            next();
        }
    }

    private void next() {
        checking = !waiting.isEmpty();
        if (checking) {
            List<LedgerLeader.Reply> batch = waiting;
            waiting = new ArrayList<>();
            check.start(
                    () -> {
                        batch.forEach(reply -> reply.confirmed(reads.get()));
                        next();
                    },
                    () -> {
                        batch.forEach(LedgerLeader.Reply::inDoubt);
                        next();
                    });
        }
    }
}
