package dev.switchyard.connectors.postgres;

import java.time.Duration;

/**
 * The time that one pass may spend on catching up with backfills of {@code latest} and {@code distinct} meters. New windows wait
 * meanwhile. What is left stays marked in the tables, where queries refuse it, and the next pass goes on with it.
 */
final class Slot {
    private static final Duration LENGTH = Duration.ofSeconds(2);

    private final boolean limited;
    private long beganNs;
    private boolean begun;

    /** @param limited false for a sink that ends after this pass */
    Slot(boolean limited) {
        this.limited = limited;
    }

    /** Ask before each window. The first always may. */
    boolean admitsAnother() {
        if (!begun) {
            begun = true;
            beganNs = System.nanoTime();
        }
        return !limited || System.nanoTime() - beganNs < LENGTH.toNanos();
    }
}
