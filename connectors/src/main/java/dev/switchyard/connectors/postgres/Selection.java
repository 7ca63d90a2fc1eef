package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The window sizes that a schema holds.
 *
 * @param keptS by size, how long after its end a window is kept. With no entry at all, every size is kept for ever.
 */
record Selection(SortedMap<Long, Long> keptS) {
    private static final long FOR_EVER = Long.MAX_VALUE;

    /** Such as {@code 1m=7d,1h}. */
    static Selection typed(String text) {
        return parse(text, Lifespan::ofWindowsS);
    }

    /** What {@link #toString} wrote, in which {@code m} always means minutes. */
    static Selection stored(String text) {
        return parse(text, (sizeS, time) -> Durations.parseSeconds(time));
    }

    private static Selection parse(String text, ToLongBiFunction<Long, String> lifespanS) {
        SortedMap<Long, Long> keptS = new TreeMap<>();
        try {
            for (String size : text.isEmpty() ? new String[0] : text.split(",", -1)) {
                String[] parts = size.split("=", 2);
                boolean forEver = parts.length == 1 || parts[1].strip().equals("forever");
                long sizeS = Durations.parseSeconds(parts[0]);
                long forS = forEver ? FOR_EVER : lifespanS.applyAsLong(sizeS, parts[1]);
                if (keptS.put(sizeS, forS) != null || forS == 0) {
                    throw new IllegalArgumentException("name each size once, and keep it for more than 0s");
                }
            }
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall("--window: " + e.getMessage());
        }
        return new Selection(keptS);
    }

    void requireAmong(List<Long> sizesS) {
        if (!sizesS.containsAll(keptS.keySet())) {
            throw Failure.wrongCall("--window " + this + ": the cluster's sizes are "
                    + sizesS.stream().map(Durations::format).collect(Collectors.joining(", ")));
        }
    }

    boolean has(long sizeS) {
        return keptS.isEmpty() || keptS.containsKey(sizeS);
    }

    List<Long> among(List<Long> sizesS) {
        return sizesS.stream().filter(this::has).toList();
    }

    boolean wants(long sizeS, Instant start, Instant logTime) {
        Instant first = firstKept(sizeS, logTime);
        return has(sizeS) && (first == null || !start.isBefore(first));
    }

    /** The start of the first window that is not pruned. Null if none is. */
    @Nullable
    Instant firstKept(long sizeS, Instant logTime) {
        long forS = keptS.getOrDefault(sizeS, FOR_EVER);
        return forS >= logTime.getEpochSecond()
                ? null
                : Instant.ofEpochSecond(Window.containing(sizeS, logTime.getEpochSecond() - forS - 1)
                        .startS());
    }

    @Override
    public String toString() {
        return keptS.entrySet().stream()
                .map(size -> Durations.format(size.getKey())
                        + (size.getValue() == FOR_EVER ? "" : "=" + Durations.format(size.getValue())))
                .collect(Collectors.joining(","));
    }
}
