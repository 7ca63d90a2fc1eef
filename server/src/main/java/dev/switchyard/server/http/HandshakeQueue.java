package dev.switchyard.server.http;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * New connections that wait on one network thread for their handshake, or for their first body to be read. A few begin in each turn, newest first: in order
 * of arrival, a rush would have every client give up just before its turn, and the node would serve nobody.
 */
final class HandshakeQueue {
    static final int PER_TURN = 8;
    /** By then most clients have given up, and a handshake would be wasted. */
    static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(5);

    private final Executor nextTurn;
    private final LongSupplier clockNs;
    private final Deque<Guest> guests = new ArrayDeque<>();
    private int begun;

    private record Guest(Runnable begin, Runnable close, long sinceNs) {}

    /** @param nextTurn runs a task on the same thread, after it has next read its sockets */
    HandshakeQueue(Executor nextTurn, LongSupplier clockNs) {
        this.nextTurn = nextTurn;
        this.clockNs = clockNs;
    }

    /** A task that is merely queued would run before the next read. */
    static HandshakeQueue on(EventLoop loop) {
        return new HandshakeQueue(task -> loop.schedule(task, 1, TimeUnit.MILLISECONDS), System::nanoTime);
    }

    void enter(Runnable begin, Runnable close) {
        guests.addFirst(new Guest(begin, close, clockNs.getAsLong()));
        admit();
    }

    private void admit() {
        while (begun < PER_TURN && !guests.isEmpty()) {
            if (begun++ == 0) {
                nextTurn.execute(this::turn);
            }
            guests.removeFirst().begin.run();
        }
    }

    private void turn() {
        begun = 0;
        long nowNs = clockNs.getAsLong();
        while (!guests.isEmpty() && nowNs - guests.getLast().sinceNs > MAX_WAIT_NS) {
            guests.removeLast().close.run();
        }
        admit();
    }
}
