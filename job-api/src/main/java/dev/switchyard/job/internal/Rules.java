package dev.switchyard.job.internal;

import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a worker and the test kit both demand of a job's additions. Each check throws {@link IllegalArgumentException}. */
public final class Rules {
    private static final int MAX_DIGITS = 100;
    private static final Duration LONGEST_EXPIRY = Duration.ofDays(3650);

    private Rules() {}

    public static BigDecimal amount(BigDecimal amount) {
        boolean fits = amount.scale() <= MAX_DIGITS && (long) amount.precision() - amount.scale() <= MAX_DIGITS;
        if (!fits && amount.signum() != 0) {
            throw new IllegalArgumentException(
                    "an amount may have " + MAX_DIGITS + " digits on each side of the point");
        }
        return amount;
    }

    /** @param call the method of {@link Meters} that was given the meter */
    public static void takes(Meter meter, String call) {
        String right = switch (meter.aggregate()) {
            case SUM, MAX, MIN, LATEST -> "add";
            case DISTINCT -> "addDistinct";
            case LEVEL -> "setLevel";
        };
        if (!right.equals(call)) {
            throw new IllegalArgumentException(
                    "the " + meter.aggregate() + " meter " + meter.name() + " takes " + right);
        }
    }

    /** 0 for a level that never expires. */
    public static long expirySeconds(@Nullable Duration expires) {
        if (expires == null) {
            return 0;
        }
        if (expires.toNanosPart() != 0 || expires.toSeconds() < 1 || expires.compareTo(LONGEST_EXPIRY) > 0) {
            throw new IllegalArgumentException(
                    "a level expires after whole seconds, from 1s to " + LONGEST_EXPIRY.toDays() + "d");
        }
        return expires.toSeconds();
    }

    public static void rowsOfOneEvent(int rows) {
        if (rows > Meters.MAX_ROWS_PER_EVENT) {
            throw new IllegalArgumentException("one event added to " + rows + " meters, and may add to at most "
                    + Meters.MAX_ROWS_PER_EVENT + ", counting each dimension's value and each distinct member");
        }
    }
}
