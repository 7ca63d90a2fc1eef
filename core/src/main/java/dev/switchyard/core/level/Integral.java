package dev.switchyard.core.level;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Level times seconds, in each of some equal, consecutive cells of time. A level costs the same however many it covers. */
final class Integral {
    private static final int NANOS_SCALE = 9;

    private final long fromNanos;
    private final long cellNanos;
    /** By cell: how much more it has than if it were at its closing level throughout, and how much that level has risen. */
    private final BigDecimal[] beyond;

    private final BigDecimal[] rises;

    Integral(long fromNanos, long cellNanos, int cells) {
        this.fromNanos = fromNanos;
        this.cellNanos = cellNanos;
        beyond = new BigDecimal[cells];
        Arrays.fill(beyond, BigDecimal.ZERO);
        rises = beyond.clone();
    }

    void add(BigDecimal level, long startNanos, long endNanos) {
        rise(level, startNanos - fromNanos);
        rise(level.negate(), endNanos - fromNanos);
    }

    private void rise(BigDecimal by, long afterNanos) {
        int cell = Math.toIntExact(afterNanos / cellNanos);
        if (cell < rises.length) {
            rises[cell] = rises[cell].add(by);
            if (afterNanos % cellNanos != 0) {
                beyond[cell] =
                        beyond[cell].subtract(by.multiply(BigDecimal.valueOf(afterNanos % cellNanos, NANOS_SCALE)));
            }
        }
    }

    /** Gives each value that is not zero, with its cell. */
    void forEach(ObjIntConsumer<BigDecimal> receiver) {
        BigDecimal level = BigDecimal.ZERO;
        for (int cell = 0; cell < rises.length; cell++) {
            level = level.add(rises[cell]);
            BigDecimal value =
                    level.multiply(BigDecimal.valueOf(cellNanos, NANOS_SCALE)).add(beyond[cell]);
            if (value.signum() != 0) {
                receiver.accept(value, cell);
            }
        }
    }
}
