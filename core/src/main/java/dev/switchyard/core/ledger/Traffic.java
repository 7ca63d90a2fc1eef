package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.EventCounts;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The events of each bucket in the newest smallest windows, by which ramps weigh their steps, and control finds large tenants. */
public final class Traffic {
    private static final int WINDOWS = 3;

    private final Settings settings;
    private final Progress progress;
    /** By start, for final windows. */
    private final TreeMap<Long, long[]> shown = new TreeMap<>();
    /** By start, what owners have counted of windows that are yet to show. */
    private final TreeMap<Long, long[]> counted = new TreeMap<>();

    Traffic(Settings settings, Progress progress) {
        this.settings = settings;
        this.progress = progress;
    }

    /** The most time that the counts cover. */
    public static long spanS(Settings settings) {
        return WINDOWS * settings.smallestS();
    }

    /** Takes each chunk of an owner's commit once. */
    void count(Commit chunk) {
        counted.headMap(oldestS()).clear();
        for (Commit.Counts counts : chunk.counts()) {
            long startS = counts.windowStartS();
            if (startS >= oldestS() && !shown.containsKey(startS)) {
                long[] sum = counted.computeIfAbsent(startS, absent -> new long[Partitioner.BUCKETS]);
                // An owner of a larger window alone computes the same events as the smallest one's.
                var owned = progress.routing().at(startS).buckets(chunk.lane());
                EventCounts.forEach(
                        counts.events(), (bucket, events) -> sum[bucket] += owned.contains(bucket) ? events : 0);
            }
        }
    }

    /** @param additions its rows' counts by bucket, which stand for the events where the owner has counted none */
    void show(long startS, long[] additions) {
        long[] events = counted.remove(startS);
        if (events != null) {
            Arrays.setAll(events, bucket -> events[bucket] > 0 ? events[bucket] : additions[bucket]);
        }
        shown.put(startS, events != null ? events : additions);
        if (shown.size() > WINDOWS) {
            shown.pollFirstEntry();
        }
    }

    long[] byBucket() {
        long[] sum = new long[Partitioner.BUCKETS];
        shown.tailMap(oldestS()).values().forEach(counts -> Arrays.setAll(sum, bucket -> sum[bucket] + counts[bucket]));
        return sum;
    }

    private long oldestS() {
        return progress.timeS() - settings.graceS() - (2L * WINDOWS + 1) * settings.smallestS();
    }

    void write(Encoder out) {
        write(shown, out);
        write(counted, out);
    }

    private static void write(Map<Long, long[]> byStart, Encoder out) {
        out.putList(byStart.entrySet(), counts -> out.putVarint(counts.getKey()).putJson(counts.getValue()));
    }

    /** @param old whether release 0.3 or an earlier one wrote it, whose owners counted nothing */
    void read(Decoder in, boolean old) {
        read(in, shown);
        if (!old) {
            read(in, counted);
        }
    }

    private static void read(Decoder in, Map<Long, long[]> byStart) {
        for (int left = in.getInt(); left > 0; left--) {
            byStart.put(in.getVarint(), in.getJson(long[].class));
        }
    }
}
