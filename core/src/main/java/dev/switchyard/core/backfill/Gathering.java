package dev.switchyard.core.backfill;

/**
 * When a log's backfills are computed, and when they are recorded. A few go through at once. A large backfill adds to the same
 * rows again and again, so it gathers, and each row gets one adjustment for all that came in half a minute.
 */
final class Gathering {
    /** An export or a tenant's invoice gets a step this soon after the last one that was asked for. */
    static final long URGENT_MS = 500;
    /** The PostgreSQL sink asks as a backup does, but every second, and would undo all gathering. */
    static final long PATIENT_MS = 10_000;

    private static final long STEP_MS = 30_000;
    private static final long PORTION_MS = 1_000;
    /** With no new entry for this long, the sender has probably finished. */
    private static final long PAUSE_MS = 500;
    /** A backfill stays large while its limit's worth of events comes in each such time. */
    private static final long DRAIN_MS = 30_000;
    /** After such a pause, the next backfill is another one. */
    private static final long QUIET_MS = 2_000;

    private static final double MOST_LEVEL = 1.25;
    private static final long LONG_AGO_MS = Long.MIN_VALUE / 2;

    private long nowMs = LONG_AGO_MS;
    /** Recent events, as a multiple of those that make a backfill large. */
    private double level;

    private long newestSerial;
    private long newestMs = LONG_AGO_MS;
    private long portionMs = LONG_AGO_MS;
    /** The newest entry that somebody waits for; 0 if nobody does. */
    private long awaitedSerial;
    /** The one that the next step must reach. Those who ask later must not put that step off. */
    private long dueSerial;

    private long restMs;
    private long hurriedMs = LONG_AGO_MS;

    void advance(long timeMs, long lastSerial) {
        level = Math.max(0, level - (double) (timeMs - nowMs) / DRAIN_MS);
        nowMs = timeMs;
        if (lastSerial > newestSerial) {
            level = timeMs - newestMs >= QUIET_MS ? 0 : level;
            newestSerial = lastSerial;
            newestMs = timeMs;
        }
    }

    long nowMs() {
        return nowMs;
    }

    boolean isBulk() {
        return level >= 1;
    }

    void tookPortion(long events, BackfillLimits limits) {
        portionMs = nowMs;
        level = Math.min(MOST_LEVEL, level + (double) events / limits.bulkEvents());
    }

    /** @param leastRestMs since the last step that anybody has waited for */
    void await(long serial, long leastRestMs) {
        restMs = awaitedSerial == 0 ? leastRestMs : Math.min(restMs, leastRestMs);
        dueSerial = awaitedSerial == 0 ? serial : dueSerial;
        awaitedSerial = Math.max(awaitedSerial, serial);
    }

    void recorded(long serial) {
        if (awaitedSerial > 0 && serial >= dueSerial) {
            hurriedMs = isBulk() ? nowMs : hurriedMs;
            awaitedSerial = serial >= awaitedSerial ? 0 : awaitedSerial;
            dueSerial = awaitedSerial;
        }
    }

    /** @param takenSerial the last entry that earlier portions have whole */
    boolean isPortionDue(long takenSerial) {
        return !isBulk() || hasPaused() || nowMs - portionMs >= PORTION_MS || (isHurried() && takenSerial < dueSerial);
    }

    /** @param hasAll whether the step has every entry of the log */
    boolean isStepDue(Share step, long begunMs, boolean hasAll) {
        return !isBulk()
                || (hasAll && hasPaused())
                || nowMs - begunMs >= STEP_MS
                || (isHurried() && step.through() >= dueSerial);
    }

    private boolean hasPaused() {
        return nowMs - newestMs >= PAUSE_MS;
    }

    private boolean isHurried() {
        return awaitedSerial > 0 && nowMs - hurriedMs >= restMs;
    }
}
