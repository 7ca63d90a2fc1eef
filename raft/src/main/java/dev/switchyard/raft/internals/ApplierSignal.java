package dev.switchyard.raft.internals;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the thread that applies a replica's entries. Ratis's own signal is lost if nobody waits yet, so its applier polls
 * ten times a second. This one is kept, and can be put off while nobody waits for the entries. While that thread sleeps,
 * another may stand in for it.
 */
public final class ApplierSignal extends AwaitForSignal {
    private static final int SAFETY_POLL_S = 5;

    private final Semaphore signals = new Semaphore(0);
    /** The right to apply. The applier has it from its start to its end, except while it sleeps. */
    private final Semaphore turn = new Semaphore(0);

    private final AtomicBoolean putOff = new AtomicBoolean();
    private final BooleanSupplier canWait;
    private final BooleanSupplier isBehind;
    private volatile Runnable applyCommitted = () -> {};
    private volatile @Nullable Thread standIn;
    private long standInThrough;

    /** @param isBehind whether some committed entry is not applied */
    public ApplierSignal(BooleanSupplier canWait, BooleanSupplier isBehind) {
        super("applier");
        this.canWait = canWait;
        this.isBehind = isBehind;
    }

    void applyWith(Runnable ratisApplier) {
        applyCommitted = ratisApplier;
    }

    @Override
    public boolean await(long ignored, TimeUnit unit) throws InterruptedException {
        turn.release();
        try {
            boolean signalled = signals.tryAcquire(SAFETY_POLL_S, TimeUnit.SECONDS);
            signals.drainPermits();
            return signalled;
        } finally {
            turn.acquireUninterruptibly();
        }
    }

    @Override
    public void signal() {
        if (isStandingIn()) {
            return;
        }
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

    /** What the work commits wakes the applier only if the work does not apply it. Only one thread may call it. */
    public void standIn(Runnable work) {
        standIn = Thread.currentThread();
        try {
            work.run();
        } finally {
            standIn = null;
            if (isBehind.getAsBoolean()) {
                signals.release();
            }
        }
    }

    /** For the work of {@link #standIn}. It does nothing if the applier is awake. */
    public void applyThrough(long index) {
        if (turn.tryAcquire()) {
            try {
                standInThrough = index;
                applyCommitted.run();
            } finally {
                turn.release();
            }
        }
    }

    public boolean isStandingIn() {
        return Thread.currentThread().equals(standIn);
    }

    /** For the thread that stands in: the last entry that it may apply. */
    public long standInThrough() {
        return standInThrough;
    }
}
