package dev.switchyard.peer;

import dev.switchyard.peer.job.Pipeline;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The totals that the generator expects. */
final class Totals {
    static final Instant ORIGIN = Instant.parse("2025-01-01T00:00:00Z");
    private static final int FIRST_MINUTE = (int) (ORIGIN.getEpochSecond() / 60);
    private static final int MINUTES = 70;

    private final long[] counts = new long[MINUTES * CloudEventText.SERIES];
    private final long[] sums = new long[counts.length];

    record Key(int series, int sizeMinutes, int startMinute) {}

    record Value(long count, long sum) {
        Value plus(Value other) {
            return new Value(count + other.count, sum + other.sum);
        }
    }

    void add(int series, long timeMs, int value) {
        int cell = (int) (timeMs / 60_000 - FIRST_MINUTE) * CloudEventText.SERIES + series;
        counts[cell]++;
        sums[cell] += value;
    }

    void addAll(Totals other) {
        Arrays.setAll(counts, cell -> counts[cell] + other.counts[cell]);
        Arrays.setAll(sums, cell -> sums[cell] + other.sums[cell]);
    }

    Map<Key, Value> byWindow() {
        Map<Key, Value> windows = new HashMap<>();
        IntStream.range(0, counts.length).filter(cell -> counts[cell] > 0).forEach(cell -> {
            int minute = FIRST_MINUTE + cell / CloudEventText.SERIES;
            for (int size : Pipeline.WINDOW_MINUTES) {
                Key key = new Key(cell % CloudEventText.SERIES, size, minute - minute % size);
                windows.merge(key, new Value(counts[cell], sums[cell]), Value::plus);
            }
        });
        return windows;
    }
}
