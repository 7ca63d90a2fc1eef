package dev.switchyard.core.inbox;

import dev.switchyard.core.timeline.Floors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Notices that an inbox stores more than the logs can take. It must then leave events to the usual path, whose queues slow their
 * senders down. Otherwise windows would fall behind for as long as the disk lasts. No log's meaning depends on it.
 *
 * <p>It goes by the median home, or by one that keeps losing ground. A few that are down, or slow for a while, stop nobody.
 */
final class Pace {
    /** In seconds since the oldest undelivered event was stored. Less than this comes from an election or a pause. */
    private static final long BEHIND_S = 4;

    /** A backlog that has shrunk over so many ticks is from an outage that has ended. */
    private static final int TREND_TICKS = 5;

    /** Floors that stand still for so many ticks wait for an inbox that is lost. Under overload they creep. */
    private static final int STUCK_TICKS = 3;

    /** The same for a single home, whose senders are worth more patience. */
    private static final long ONE_BEHIND_S = 10;

    /** This inbox's floors at each of the last ticks, for two trends. */
    private final List<Floors> earlier = new ArrayList<>();

    /** The age at each of the last ticks. */
    private final ArrayDeque<Long> agesS = new ArrayDeque<>();

    private long heldAtS;
    private long stillTicks;
    private boolean isOverrun;

    /**
     * Call it once for each tick.
     *
     * @param own this inbox's floors
     * @param all those of all inboxes together
     */
    void look(long timeS, Floors own, Floors all, int logs) {
        long commonS = all.commonS();
        stillTicks = commonS > heldAtS ? 0 : stillTicks + 1;
        heldAtS = commonS;
        long medianS = IntStream.range(0, logs)
                .mapToLong(own::of)
                .sorted()
                .skip(logs / 2)
                .findFirst()
                .orElseThrow();
        long ageS = timeS + Floors.SLACK_S - medianS;
        // Homes that wait for another inbox take little, which says nothing of what they could take.
        boolean waits = stillTicks >= STUCK_TICKS && medianS > commonS;
        isOverrun = !waits && ageS >= BEHIND_S && !agesS.isEmpty() && ageS >= agesS.element();
        isOverrun |= earlier.size() == 2 * TREND_TICKS
                && own.lagging().keySet().stream().anyMatch(home -> losesGround(home, own.of(home), timeS));
        earlier.add(own);
        if (earlier.size() > 2 * TREND_TICKS) {
            earlier.remove(0);
        }
        // After a long wait, they get some ticks in which to show that they catch up.
        agesS.add(waits && stillTicks > 2 * TREND_TICKS ? Long.MAX_VALUE : ageS);
        if (agesS.size() > TREND_TICKS) {
            agesS.remove();
        }
    }

    /** One that is down does not move at all, and one that has just come back did not in the trend before. */
    private boolean losesGround(int home, long floorS, long timeS) {
        long beforeS = earlier.get(TREND_TICKS).of(home);
        return timeS + Floors.SLACK_S - floorS >= ONE_BEHIND_S
                && earlier.get(0).of(home) < beforeS
                && beforeS < floorS
                && floorS - beforeS < TREND_TICKS;
    }

    boolean isOverrun() {
        return isOverrun;
    }
}
