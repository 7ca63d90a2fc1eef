package dev.switchyard.raft.internals;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Wakes the thread that applies a replica's entries. Ratis's own signal is lost if nobody waits yet, so its applier polls
 * ten times a second. This one is kept, and can be put off while nobody waits for the entries.
 */
public final class ApplierSignal extends AwaitForSignal {
    private static final int SAFETY_POLL_S = 5;

    private final Semaphore signals = new Semaphore(0);
    private final AtomicBoolean putOff = new AtomicBoolean();
    private final BooleanSupplier canWait;

    public ApplierSignal(BooleanSupplier canWait) {
        super("applier");
        this.canWait = canWait;
    }

    @Override
    public boolean await(long ignored, TimeUnit unit) throws InterruptedException {
        boolean signalled = signals.tryAcquire(SAFETY_POLL_S, TimeUnit.SECONDS);
        signals.drainPermits();
        return signalled;
    }

    @Override
    public void signal() {
        if (canWait.getAsBoolean()) {
            putOff.set(true);
        } else {
            signals.release();
        }
    }

    public void deliver() {
        if (putOff.getAndSet(false)) {
            signals.release();
        }
    }
}
