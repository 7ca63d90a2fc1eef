package dev.switchyard.job.internal;

import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;

/** What a worker and the test kit both demand of a job's additions. Each check throws {@link IllegalArgumentException}. */
public final class Rules {
    private static final int MAX_DIGITS = 100;

    private Rules() {}

    public static BigDecimal amount(BigDecimal amount) {
        boolean fits = amount.scale() <= MAX_DIGITS && (long) amount.precision() - amount.scale() <= MAX_DIGITS;
        if (!fits && amount.signum() != 0) {
            throw new IllegalArgumentException(
                    "an amount may have " + MAX_DIGITS + " digits on each side of the point");
        }
        return amount;
    }

    public static void takesMembers(Meter meter, boolean members) {
        if ((meter.aggregate() == Aggregate.DISTINCT) != members) {
            throw new IllegalArgumentException("the " + meter.aggregate() + " meter " + meter.name() + " takes "
                    + (members ? "add" : "addDistinct"));
        }
    }

    public static void rowsOfOneEvent(int rows) {
        if (rows > Meters.MAX_ROWS_PER_EVENT) {
            throw new IllegalArgumentException("one event added to " + rows + " meters, and may add to at most "
                    + Meters.MAX_ROWS_PER_EVENT + ", counting each dimension's value and each distinct member");
        }
    }
}
