package dev.switchyard.client.api;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Fills in what a reply leaves out of a plain sum's row, so that callers can treat all rows alike. */
final class PlainSums {
    static final String SUM = "sum";

    private PlainSums() {}

    static String aggregate(@Nullable String given) {
        return given == null ? SUM : given;
    }

    static @Nullable BigDecimal value(String aggregate, BigDecimal sum, @Nullable BigDecimal given) {
        return aggregate.equals(SUM) ? sum : given;
    }

    static Map<String, String> dimensions(@Nullable Map<String, String> given) {
        return given == null || given.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(given));
    }
}
