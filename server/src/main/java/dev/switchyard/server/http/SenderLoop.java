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
    private static final long PACE_NS = TimeUnit.MILLISECONDS.toNanos(8);
    /** Fewer senders may each be waiting for an answer before they go on, and would only be slowed. */
    private static final int PACED_FROM_REQUESTS = 16;

    final EventLoop loop;
    private int unanswered;
    private volatile long busyNs;

    SenderLoop(ThreadFactory threads) {
        loop = new SingleThreadIoEventLoop(
                null, threads, executor -> new Paced(NioIoHandler.newFactory().newHandler(executor)));
    }

    /** Call it on the loop, with 1 when a request is whole and -1 when it has its answer. */
    void countUnanswered(int change) {
        unanswered += change;
    }

    /** How long it has worked in all, or waited for a core. */
    long busyNs() {
        return busyNs;
    }

    /** Netty runs the sockets and then the tasks, in turn. This stands between it and the sockets. */
    private final class Paced implements IoHandler {
        private final IoHandler sockets;
        private long turnBeganNs;
        private long tasksBeganNs = System.nanoTime();
        private long socketsNs;

        Paced(IoHandler sockets) {
            this.sockets = sockets;
        }

        @Override
        @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
        public int run(IoHandlerContext context) {
            long nowNs = System.nanoTime();
            busyNs += socketsNs + nowNs - tasksBeganNs;
            if (unanswered >= PACED_FROM_REQUESTS && context.canBlock()) {
                LockSupport.parkNanos(Math.min(turnBeganNs + PACE_NS - nowNs, context.delayNanos(nowNs)));
            }
            socketsNs = 0;
            int served = sockets.run(new Timed(context));
            tasksBeganNs = System.nanoTime();
            turnBeganNs = tasksBeganNs - socketsNs;
            return served;
        }

        @Override
        public void initialize() {
            tasksBeganNs = System.nanoTime();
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

        /** Learns how long the sockets took, without the wait for them. */
        private final class Timed implements IoHandlerContext {
            private final IoHandlerContext context;

            Timed(IoHandlerContext context) {
                this.context = context;
            }

            @Override
            public boolean canBlock() {
                return context.canBlock();
            }

            @Override
            public long delayNanos(long nowNs) {
                return context.delayNanos(nowNs);
            }

            @Override
            public long deadlineNanos() {
                return context.deadlineNanos();
            }

            @Override
            public boolean shouldReportActiveIoTime() {
                return true;
            }

            @Override
            public void reportActiveIoTime(long activeNs) {
                socketsNs = activeNs;
            }
        }
    }
}
