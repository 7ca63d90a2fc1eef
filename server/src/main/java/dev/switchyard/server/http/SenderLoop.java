package dev.switchyard.server.http;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop for senders' connections. A wake-up, with the cold caches after it, costs more than a small request. So
 * while many requests are under way it takes its turns at a steady pace, and serves together all that came meanwhile.
 */
final class SenderLoop {
    private static final long PACE_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** Fewer senders may each be waiting for an answer before they go on, and would only be slowed. */
    private static final int PACED_FROM_REQUESTS = 16;

    private static final long DISMISSAL_GAP_NS = TimeUnit.MILLISECONDS.toNanos(40);

    final EventLoop loop;
    /** With thousands of sockets ready at once, a turn would last for seconds, and nothing would be forwarded or answered. */
    final HandshakeQueue newcomers;

    private long nextDismissalNs = System.nanoTime();
    private int unanswered;
    private long busyNs;
    private long turnBeganNs;
    private boolean working;

    SenderLoop(ThreadFactory threads) {
        loop = new SingleThreadIoEventLoop(
                null, threads, executor -> new Paced(NioIoHandler.newFactory().newHandler(executor)));
        newcomers = HandshakeQueue.on(loop);
    }

    /**
     * Whether to close the connection of a sender that is refused. After an outage all of them sit on the node that was back
     * first, and only a new connection can land on another. Few go at a time, since each costs a handshake.
     */
    boolean dismissesOneMore() {
        long nowNs = System.nanoTime();
        boolean due = nowNs - nextDismissalNs >= 0;
        if (due) {
            nextDismissalNs = Math.max(nextDismissalNs, nowNs - TimeUnit.SECONDS.toNanos(1)) + DISMISSAL_GAP_NS;
        }
        return due;
    }

    /** Call it on the loop, with 1 when a request is whole and -1 when it has its answer. */
    void countUnanswered(int change) {
        unanswered += change;
    }

    /** Call it on the loop when a socket has brought something. That ends the wait, and begins a turn. */
    synchronized void work() {
        if (!working) {
            working = true;
            turnBeganNs = System.nanoTime();
        }
    }

    /** How long it has worked in all, or waited for a core. The present turn counts, since it may last for seconds. */
    synchronized long busyNs() {
        return busyNs + (working ? System.nanoTime() - turnBeganNs : 0);
    }

    /** Returns when the next turn is due. */
    private synchronized long endTurn() {
        busyNs = busyNs();
        working = false;
        return turnBeganNs + PACE_NS;
    }

    /** Netty runs the sockets and then the tasks, in turn. This stands between it and the sockets. */
    private final class Paced implements IoHandler {
        private final IoHandler sockets;

        Paced(IoHandler sockets) {
            this.sockets = sockets;
        }

        @Override
        public int run(IoHandlerContext context) {
            long dueNs = endTurn();
            if (unanswered >= PACED_FROM_REQUESTS && context.canBlock()) {
                long nowNs = System.nanoTime();
                LockSupport.parkNanos(Math.min(dueNs - nowNs, context.delayNanos(nowNs)));
            }
            int served = sockets.run(context);
            work();
            return served;
        }

        @Override
        public void initialize() {
            sockets.initialize();
        }

        @Override
        public void prepareToDestroy() {
            sockets.prepareToDestroy();
        }

        @Override
        public void destroy() {
            sockets.destroy();
        }

        @Override
        public IoRegistration register(IoHandle handle) throws Exception {
            return sockets.register(handle);
        }

        @Override
        public void wakeup() {
            sockets.wakeup();
        }

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return sockets.isCompatible(type);
        }
    }
}
