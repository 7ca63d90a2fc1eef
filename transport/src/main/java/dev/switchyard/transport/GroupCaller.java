package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Calls whichever node leads a group. */
public interface GroupCaller {
    /**
     * Finds the leader and calls it, until the timeout. The request must be safe to repeat: it is sent again to the
     * new leader if the first one dies, freezes or is deposed. Handlers on other replicas fail with {@code NOT_LEADER}.
     */
    CompletableFuture<Bytes> call(GroupId group, int method, Duration timeout, Bytes... body);

    /** Groups whose replicas on this node can shorten a call. */
    interface OwnReplicas {
        /** See {@link GroupCaller#voucher}. */
        Bytes voucher(GroupId group);

        boolean leads(GroupId group);

        /** Serves a call with no socket between. */
        CompletableFuture<Bytes> call(int method, Bytes body);
    }

    /** A caller may ignore them, since they only save time. */
    default void use(OwnReplicas replicas) {}

    /** If this node follows the group's leader, its word that it does so now, which confirms that leader for a read. */
    default Bytes voucher(GroupId group) {
        return Bytes.EMPTY;
    }

    /** The clock by which its timeouts run. The simulator has its own. */
    default long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    /** Completes after that long by the same clock, on a thread that must not block. */
    default CompletableFuture<Void> pause(long spanMs) {
        return CompletableFuture.runAsync(
                () -> {}, CompletableFuture.delayedExecutor(spanMs, TimeUnit.MILLISECONDS, Runnable::run));
    }
}
