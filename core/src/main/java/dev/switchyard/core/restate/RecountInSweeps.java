package dev.switchyard.core.restate;

import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Window;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/**
 * Divides a {@link Recount} into {@link Sweep}s, oldest first, so that its job gets each event once. The logs compute the next
 * while this one's pieces are compared.
 */
final class RecountInSweeps {
    /** An idle hour says little of the next ones. */
    private static final int MOST_GROWTH = 32;

    /** Comparing them takes about a minute. */
    private static final double MOST_ROW_BYTES = 1 << 30;

    private final long run;
    private final Recount recount;
    private final Cut cut;
    private final RestateHost.Limits limits;
    private final long leastS;

    /** @param leastS the length of the shortest, which is some whole largest windows */
    RecountInSweeps(long run, Recount recount, Cut cut, RestateHost.Limits limits, long leastS) {
        this.run = run;
        this.recount = recount;
        this.cut = cut;
        this.limits = limits;
        this.leastS = leastS;
    }

    /** @param swept hears the end of each, once all its pieces have been handed over */
    void recount(Window whole, BucketSet buckets, ObjLongConsumer<Recount.Found> differences, LongConsumer swept) {
        RecountInPieces pieces = new RecountInPieces(recount, cut, buckets, differences);
        Window span = from(whole.startS(), leastS, whole);
        Sweep next = recount.startSweep(run, span, buckets, cut);
        try {
            while (next != null) {
                try (Sweep sweep = next) {
                    next = null;
                    Window done = span;
                    Sweep.Cost cost = sweep.await();
                    if (done.endS() < whole.endS()) {
                        span = from(done.endS(), lengthAfter(done, cost), whole);
                        next = recount.startSweep(run, span, buckets, cut);
                    }
                    double shortest = Math.min(1, (double) leastS / done.sizeS());
                    pieces.expect(shortest * cost.tableBytes() / limits.pieceBytes());
                    recount.takeFrom(sweep);
                    pieces.recount(done, leastS);
                    swept.accept(done.endS());
                }
            }
        } finally {
            if (next != null) {
                next.close();
            }
        }
    }

    private Window from(long fromS, long lengthS, Window whole) {
        return new Window(
                Math.min(whole.endS(), Window.containing(leastS, fromS).startS() + lengthS) - fromS, fromS);
    }

    /**
     * Each also reads on to the log's newest backfill, which may lie days later. So however long it takes, the next is half as long
     * as that, and all together read the log only a few times.
     */
    private long lengthAfter(Window done, Sweep.Cost cost) {
        double room = Math.min(limits.sweepMs() / (1.0 + cost.tookMs()), MOST_ROW_BYTES / (1.0 + cost.rowBytes()));
        long lengthS = (long) (Math.max(leastS, done.sizeS()) * Math.min(MOST_GROWTH, room));
        long beyondS = limits.sweepMs() == 0 ? 0 : cost.readS() - done.sizeS();
        return Math.max(1, Math.max(lengthS, beyondS / 2) / leastS) * leastS;
    }
}
