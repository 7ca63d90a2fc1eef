package dev.switchyard.conversion.control;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;

/** How control's messages spell things. */
final class Words {
    private Words() {}

    public static Instant time(long timeS) {
        return Instant.ofEpochSecond(timeS);
    }

    /** To four digits. */
    public static String percent(double percent) {
        return BigDecimal.valueOf(percent)
                        .round(new MathContext(4))
                        .stripTrailingZeros()
                        .toPlainString() + "%";
    }
}
