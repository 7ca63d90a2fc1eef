package dev.switchyard.core.inbox;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.core.block.RunSorter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry's packed runs. A large entry has some for each home, which are then delivered as they are. Only the leader that wrote it
 * knows that, so what is read back is sorted like any other.
 *
 * @param sortedBy null unless it has runs {@code byHome}
 */
record Contents(List<Bytes> runs, @Nullable Partitioner sortedBy, Map<Integer, List<Bytes>> byHome) {
    static final Contents NONE = of(List.of());

    /** Leaves room for {@link Delivery#dated}. */
    private static final int MOST_RUN_BYTES = EventFormat.MAX_RUN_BYTES - 2 * Long.BYTES;

    /** Each run repeats the keys that its events have, and with very long ones the runs could outgrow the log's limit for an entry. */
    private static final int MOST_SORTED_BYTES = 2 << 20;

    static Contents of(List<Bytes> runs) {
        return new Contents(runs, null, Map.of());
    }

    static RunSorter newSorter() {
        return new RunSorter(MOST_RUN_BYTES);
    }

    static Contents take(RunPacker events, Partitioner homes, RunSorter sorter, int leastForAHome) {
        if (events.count() >= leastForAHome * homes.logs()) {
            Map<Integer, List<Bytes>> byHome = events.sorted(sorter, homes);
            List<Bytes> runs = byHome.values().stream().flatMap(List::stream).toList();
            if (runs.stream().mapToLong(Bytes::length).sum() <= MOST_SORTED_BYTES) {
                events.clear();
                return new Contents(runs, homes, byHome);
            }
        }
        return of(List.of(events.take()));
    }

    /** By home, the runs that it needs. */
    static Map<Integer, List<Bytes>> sort(List<Contents> entries, Partitioner homes, RunSorter sorter) {
        List<Bytes> unsorted = entries.stream()
                .filter(entry -> !homes.equals(entry.sortedBy))
                .flatMap(entry -> entry.runs.stream())
                .toList();
        Map<Integer, List<Bytes>> sorted = sorter.sort(unsorted, homes);
        entries.stream()
                .filter(entry -> homes.equals(entry.sortedBy))
                .forEach(entry -> entry.byHome.forEach((home, runs) ->
                        sorted.computeIfAbsent(home, first -> new ArrayList<>()).addAll(runs)));
        // A home pays for each run, and after a widening with a call.
        sorted.replaceAll((home, runs) -> PackedRun.join(runs, MOST_RUN_BYTES));
        return sorted;
    }
}
