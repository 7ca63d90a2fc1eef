package dev.switchyard.server.http;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The event loops that take events over HTTP: as few as keep up, since each one more costs its wake-ups. While one is enough,
 * it reads, decodes, forwards and answers with no hand-off. Beyond that, senders move to other loops, up to one a core, and the
 * first only forwards. A loop has no thread until it is first used.
 */
public final class SenderLoops implements AutoCloseable {
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final List<SenderLoop> loops;
    private final long[] busyNs;
    private final LoopCount count;
    private final ReentrantLock looking = new ReentrantLock();
    private volatile long lookedNs = System.nanoTime();
    private volatile int others;

    /** @param most how many loops there may be besides the first */
    public SenderLoops(int most) {
        ThreadFactory threads = new DefaultThreadFactory("senders", true);
        loops = Stream.generate(() -> new SenderLoop(threads)).limit(most + 1).toList();
        busyNs = new long[loops.size()];
        count = new LoopCount(most);
    }

    /** The loop that forwards. */
    public EventLoop first() {
        return loops.get(0).loop;
    }

    /** Where the connection with this number belongs now. */
    SenderLoop home(int connection) {
        long nowNs = System.nanoTime();
        if (nowNs - lookedNs > LOOK_NS && looking.tryLock()) {
            try {
                look(nowNs);
            } finally {
                looking.unlock();
            }
        }
        int spread = others;
        return loops.get(spread == 0 ? 0 : 1 + Math.floorMod(connection, spread));
    }

    private void look(long nowNs) {
        double elapsedNs = (double) (nowNs - lookedNs);
        if (elapsedNs <= LOOK_NS) {
            return;
        }
        double busiest = 0;
        double total = 0;
        for (int loop = 0; loop < busyNs.length; loop++) {
            long sinceNs = loops.get(loop).busyNs() - busyNs[loop];
            busyNs[loop] += sinceNs;
            busiest = Math.max(busiest, sinceNs / elapsedNs);
            total += sinceNs / elapsedNs;
        }
        lookedNs = nowNs;
        others = count.look(busiest, total);
    }

    @Override
    public void close() {
        loops.stream()
                .map(each -> each.loop.shutdownGracefully(0, 1, TimeUnit.SECONDS))
                .toList()
                .forEach(stopped -> stopped.awaitUninterruptibly(2, TimeUnit.SECONDS));
    }
}
