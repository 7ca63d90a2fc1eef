package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.message.Peers;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells whether this node's own link has turned slow: no follower of any of its leaders answers in good time, yet a call to
 * itself is quick. A node that is merely short of CPU is slow to answer itself too, and control relieves that one.
 */
final class OwnLink {
    static final long QUICK_NS = TimeUnit.MILLISECONDS.toNanos(40);
    static final long SLOW_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Ticks and not time, so that a pause of this process is not blamed on the link. */
    static final int SLOW_TICKS = 6;

    private static final int QUICK_CALLS = 3;

    private final Peers peers;
    private final String node;
    private final AtomicInteger lateTicks = new AtomicInteger();
    private final AtomicInteger quickCalls = new AtomicInteger();

    OwnLink(Peers peers, String node) {
        this.peers = peers;
        this.node = node;
    }

    void noteTimelyAnswer() {
        lateTicks.set(0);
    }

    void tick(boolean leading) {
        if (!leading) {
            lateTicks.set(0);
        }
        if (lateTicks.incrementAndGet() <= 2) {
            quickCalls.set(0);
            return;
        }
        long sentNs = System.nanoTime();
        peers.call(node, Peers.PING, Peers.PROMPT, Bytes.EMPTY).whenComplete((reply, failure) -> {
            boolean quick = failure == null && System.nanoTime() - sentNs < QUICK_NS;
            quickCalls.updateAndGet(inARow -> quick ? inARow + 1 : 0);
        });
    }

    boolean isSlow() {
        return lateTicks.get() >= SLOW_TICKS && quickCalls.get() >= QUICK_CALLS;
    }
}
