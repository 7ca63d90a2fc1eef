package dev.switchyard.server.runtime;

import dev.switchyard.transport.ByteBudget;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One use's share of the {@link MemoryBudget}. Any thread may call it. A holder either takes its bytes from
 * {@link #bytes}, or keeps within {@link #limitBytes} by itself and lets the account {@link #watch} it.
 */
public final class MemoryAccount {
    private static final long SHOWN_MS = 60_000;

    private record Reached(long limitBytes, String effect, long atMs) {}

    private final MemoryBudget.Use use;
    private final ByteBudget bytes;
    private final LongSupplier nowMs;
    private final List<LongSupplier> watched = new CopyOnWriteArrayList<>();
    private final AtomicLong timesReached = new AtomicLong();
    private volatile @Nullable Reached reached;

    MemoryAccount(MemoryBudget.Use use, long limitBytes, LongSupplier nowMs) {
        this.use = use;
        this.nowMs = nowMs;
        bytes = new ByteBudget(limitBytes);
    }

    public String label() {
        return use.label();
    }

    public long limitBytes() {
        return bytes.capacity();
    }

    public ByteBudget bytes() {
        return bytes;
    }

    /** Counts what a holder says it has, from now on. It is asked on any thread. */
    public void watch(LongSupplier heldBytes) {
        watched.add(heldBytes);
    }

    public long usedBytes() {
        return bytes.taken()
                + watched.stream().mapToLong(LongSupplier::getAsLong).sum();
    }

    /** @param effect a sentence that says who pays for it, and how. {@code status} shows the newest for a minute. */
    public void reachedLimit(String effect) {
        reachedLimit(limitBytes(), effect);
    }

    /** For a limit that also covers what workers hold. */
    public void reachedLimit(long limitBytes, String effect) {
        timesReached.incrementAndGet();
        reached = new Reached(limitBytes, effect, nowMs.getAsLong());
    }

    public long timesReached() {
        return timesReached.get();
    }

    Optional<String> recentLimit() {
        return Optional.ofNullable(reached)
                .filter(last -> nowMs.getAsLong() - last.atMs < SHOWN_MS)
                .map(last -> "%s (%d MiB in all). %s"
                        .formatted(label().replace('_', ' '), last.limitBytes >> 20, last.effect));
    }
}
