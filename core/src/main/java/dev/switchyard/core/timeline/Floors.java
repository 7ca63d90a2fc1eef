package dev.switchyard.core.timeline;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each log, a time such that it has had every stored event with an earlier {@code logged_by}, and no inbox will store
 * another. Once true, that stays true, so floors may be late, repeated or out of order. Immutable.
 *
 * @param commonS the floor of every log that is not named, also of those that a split has yet to make
 * @param lagging by log, the floors that are lower
 */
public record Floors(long commonS, Map<Integer, Long> lagging) {
    /** How far {@code logged_by} is ahead of an inbox's time. In that span its events arrive without holding any log back. */
    public static final long SLACK_S = 2;

    /** Every node hears them each second, so their size must not grow with the cluster. */
    static final int MOST_NAMED = 64;

    public Floors {
        lagging = Collections.unmodifiableMap(new TreeMap<>(lagging));
    }

    public static Floors all(long floorS) {
        return new Floors(floorS, Map.of());
    }

    /** If too many logs lag, it names the slowest, and the others hold every log. */
    public static Floors naming(long commonS, Map<Integer, Long> lagging) {
        long keptS = Math.min(
                commonS,
                lagging.values().stream().sorted().skip(MOST_NAMED).findFirst().orElse(commonS));
        Map<Integer, Long> named = new TreeMap<>(lagging);
        named.values().removeIf(floorS -> floorS >= keptS);
        return new Floors(keptS, named);
    }

    /** What holds for several inboxes together. */
    public static Floors lowestOf(Collection<Floors> all) {
        long commonS = Long.MAX_VALUE;
        Map<Integer, Long> lagging = new TreeMap<>();
        for (Floors each : all) {
            commonS = Math.min(commonS, each.commonS);
            each.lagging.forEach((log, floorS) -> lagging.merge(log, floorS, Math::min));
        }
        return naming(commonS, lagging);
    }

    /** What follows from two statements about the same inboxes. */
    public Floors raisedTo(Floors other) {
        Map<Integer, Long> both = new TreeMap<>(lagging);
        both.putAll(other.lagging);
        both.replaceAll((log, floorS) -> Math.max(of(log), other.of(log)));
        return naming(Math.max(commonS, other.commonS), both);
    }

    public long of(int log) {
        return lagging.getOrDefault(log, commonS);
    }

    public long leastS() {
        return lagging.values().stream().reduce(commonS, Math::min);
    }
}
