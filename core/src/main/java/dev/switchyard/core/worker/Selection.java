package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Names;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The events of one stretch that a run computes: first those of the window that gets nearly all, and then the others. It
 * chooses by masks of bits, since a branch on a ramp's buckets would be a coin toss.
 */
final class Selection {
    private static final int SIZE = BlockReader.MAX_STRETCH;

    private final LongFunction<OpenWindow> windowAtS;
    private final @Nullable Bytes tenant;
    private final long[] others = new long[SIZE / Long.SIZE];
    private final int[] events = new int[SIZE];
    private final int[] series = new int[SIZE];
    /** The usual window's comes first, and then one for each chosen event of another. */
    private final Tally[] tallies = new Tally[1 + SIZE];

    private int usualCount;
    private int count;

    /** @param tenant if set, it chooses no other's events */
    Selection(LongFunction<OpenWindow> windowAtS, @Nullable String tenant) {
        this.tenant = tenant == null ? null : Bytes.utf8(tenant);
        this.windowAtS = windowAtS;
    }

    /** Of the stretch's events, it looks at every {@code step}th from {@code first}. */
    void choose(BlockReader stretch, int first, int step, int found, OpenWindow usual) {
        tallies[0] = usual.tally;
        count = 0;
        for (int from = 0; from < found; from += Long.SIZE) {
            int until = Math.min(found, from + Long.SIZE);
            long own = step == 1 ? -1L >>> -until : everyNth(first, step, from, until);
            long held = usual.holds(stretch, from);
            others[from / Long.SIZE] = own & ~held;
            long shared = own & held & usual.shares(stretch, from);
            chooseUsual(tenant == null ? shared : ofTenant(shared, from, stretch), from);
        }
        usualCount = count;
        for (int from = 0; from < found; from += Long.SIZE) {
            chooseOthers(others[from / Long.SIZE], from, stretch);
        }
    }

    private static long everyNth(int first, int step, int from, int until) {
        long bits = 0;
        for (int event = from + Math.floorMod(first - from, step); event < until; event += step) {
            bits |= 1L << event;
        }
        return bits;
    }

    private long ofTenant(long bits, int from, BlockReader stretch) {
        long kept = 0;
        for (long left = bits; left != 0; left &= left - 1) {
            stretch.moveTo(from + Long.numberOfTrailingZeros(left));
            kept |= isOfTenant(stretch) ? Long.lowestOneBit(left) : 0;
        }
        return kept;
    }

    private boolean isOfTenant(BlockReader event) {
        if (tenant == null) {
            return true;
        }
        Bytes own = event.tenantBytes();
        return Arrays.equals(own.array(), own.offset(), own.end(), tenant.array(), tenant.offset(), tenant.end());
    }

    private void chooseUsual(long bits, int from) {
        int chosen = count;
        for (long left = bits; left != 0; left &= left - 1) {
            events[chosen++] = from + Long.numberOfTrailingZeros(left);
        }
        count = chosen;
    }

    private void chooseOthers(long bits, int from, BlockReader stretch) {
        for (long left = bits; left != 0; left &= left - 1) {
            int event = from + Long.numberOfTrailingZeros(left);
            stretch.moveTo(event);
            OpenWindow window = windowAtS.apply(Math.floorDiv(stretch.timeNanos(), EventFormat.NANOS_PER_SECOND));
            if (window.shares(stretch) && isOfTenant(stretch)) {
                events[count] = event;
                tallies[++count - usualCount] = window.tally;
            }
        }
    }

    /** Loads together what the job is likely to ask for. */
    void prefetch(BlockReader stretch, boolean names, boolean meters) {
        for (int i = 0; i < count; i++) {
            stretch.moveTo(events[i]);
            series[i] = stretch.series();
        }
        if (names) {
            stretch.seriesNames().prefetch(series, count);
        }
        if (meters) {
            stretch.seriesNames().prefetchMeters(series, count);
        }
    }

    /** Adds each chosen event's own amount to its own series. */
    void addAsSent(BlockReader stretch) {
        Names names = stretch.seriesNames();
        for (int i = 0; i < count; i++) {
            stretch.moveTo(events[i]);
            tally(i).add(names, stretch.series(), stretch.value());
        }
        for (int i = 0; i <= count - usualCount; i++) {
            tallies[i].mergeIfMany();
        }
    }

    int count() {
        return count;
    }

    /** The place in its stretch of a chosen event. */
    int event(int chosen) {
        return events[chosen];
    }

    Tally tally(int chosen) {
        return tallies[Math.max(0, 1 + chosen - usualCount)];
    }

    /** So that committed rows are not kept from the collector. */
    void forgetTallies() {
        Arrays.fill(tallies, null);
    }
}
