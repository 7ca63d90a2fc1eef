package dev.switchyard.core.level;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The times at which one tenant's level is not defined in windows of one size, so that nobody would see it stop. */
final class Undefined {
    /** Ascending. The level is defined from each even one until the next. */
    private final long[] edgesNanos;

    private final List<Speaker> beforePatches = new ArrayList<>();

    /** @param speakers those of the tenant and the size */
    Undefined(List<Speaker> speakers, String meter) {
        NavigableMap<Long, Boolean> definedFromS = new TreeMap<>(Map.of(Long.MIN_VALUE, false));
        for (Speaker speaker : speakers) {
            if (speaker.awaited() != null) {
                if (speaker.awaited().contains(meter)) {
                    beforePatches.add(speaker);
                }
                continue;
            }
            definedFromS.put(
                    speaker.untilS(),
                    Objects.requireNonNull(definedFromS.floorEntry(speaker.untilS()))
                            .getValue());
            definedFromS.subMap(speaker.fromS(), speaker.untilS()).clear();
            definedFromS.put(speaker.fromS(), speaker.meters().contains(meter));
        }
        List<Long> edgesS = new ArrayList<>();
        definedFromS.forEach((fromS, defined) -> {
            if (defined == (edgesS.size() % 2 == 0)) {
                edgesS.add(fromS);
            }
        });
        edgesNanos = edgesS.stream().mapToLong(LevelSpan::nanos).toArray();
    }

    /**
     * The first of them, from a time on, that ends a level. One that a late event has set just before the patch that
     * defines it waits for that.
     */
    long endOf(Step level, long fromNanos) {
        return firstFrom(Math.max(fromNanos, definedAtNanos(level)));
    }

    boolean isAt(long timeNanos) {
        return firstFrom(timeNanos) == timeNanos;
    }

    private long definedAtNanos(Step level) {
        long setNanos = level.timeNanos();
        for (Speaker before : beforePatches) {
            long patchNanos = LevelSpan.nanos(before.untilS());
            if (LevelSpan.nanos(before.fromS()) <= setNanos && setNanos < patchNanos && isAt(setNanos)) {
                return patchNanos;
            }
        }
        return setNanos;
    }

    private long firstFrom(long timeNanos) {
        int found = Arrays.binarySearch(edgesNanos, timeNanos);
        int passed = found >= 0 ? found + 1 : -found - 1;
        return passed % 2 == 0 ? timeNanos : edgesNanos[passed];
    }
}
