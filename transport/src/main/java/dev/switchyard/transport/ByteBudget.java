package dev.switchyard.transport;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the bytes that many connections hold together. */
public final class ByteBudget {
    private final long capacity;
    private final AtomicLong free;

    public ByteBudget(long bytes) {
        capacity = bytes;
        free = new AtomicLong(bytes);
    }

    public long capacity() {
        return capacity;
    }

    public long taken() {
        return capacity - free.get();
    }

    public boolean tryTake(long bytes) {
        return free.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
    }

    /** For bytes that are held already. Nobody else gets any until the budget is kept again. */
    public void takeAnyway(long bytes) {
        free.addAndGet(-bytes);
    }

    public void give(long bytes) {
        free.addAndGet(bytes);
    }
}
