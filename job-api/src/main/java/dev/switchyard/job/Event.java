package dev.switchyard.job;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An accepted CloudEvent. Fields are decoded only when asked for. */
public interface Event {
    /** The CloudEvents {@code subject}. */
    String tenant();

    /** The CloudEvents {@code type}. */
    String meter();

    String source();

    String id();

    Instant time();

    /** {@code data.value}, or zero if the event has none. */
    BigDecimal value();

    /** Tells a missing {@link #value} from a zero. */
    default boolean hasValue() {
        return data().get("value") != null;
    }

    /**
     * The members of {@code data}, as strings, {@link BigDecimal}s, booleans, lists, maps and nulls. It is empty if
     * {@code data} is absent or not an object.
     */
    Map<String, @Nullable Object> data();

    /** Any other attribute, such as an extension or a {@code data} that is not an object; null if absent. */
    @Nullable
    Object attribute(String name);
}
