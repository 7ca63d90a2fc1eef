package dev.switchyard.job;

import java.util.Locale;

/** How a meter's additions make its value. Each is exact, and gives the same result in any order. */
public enum Aggregate {
    SUM,
    MAX,
    MIN,
    /** The amount of the event with the latest {@code time}. Of several at that time, the largest. */
    LATEST,
    /** How many different texts were added. */
    DISTINCT,
    /** Each key's level times the seconds for which it held, added up. A level outlasts the window of its event. */
    LEVEL;

    /** As definitions and replies spell it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
