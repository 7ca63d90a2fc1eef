package dev.switchyard.job;

import java.math.BigDecimal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The event's tenant's meters. Each call adds 1 to a row's count, and an exact amount to its aggregate. An amount has at
 * most 100 digits on each side of the point.
 *
 * <p>A null amount counts in the row's {@code without_value}. So does a zero, once the job has read the {@link
 * Event#value} of an event that has none.
 */
public interface Meters {
    /** How many different rows, members of distinct meters or keys of levels one event may add to. */
    int MAX_ROWS_PER_EVENT = 1000;

    /** Adds the event's own value to its own meter, without decoding either. */
    void addAsSent();

    /** Adds an amount to the sum of the event's own meter. */
    void add(@Nullable BigDecimal amount);

    /** Adds an amount to the sum of a named meter. The name has 1 to 1,024 bytes of UTF-8. */
    void add(String meter, @Nullable BigDecimal amount);

    default void add(String meter, long amount) {
        add(meter, BigDecimal.valueOf(amount));
    }

    /** Adds an amount to any meter but a distinct one or a level. */
    void add(Meter meter, @Nullable BigDecimal amount);

    default void add(Meter meter, long amount) {
        add(meter, BigDecimal.valueOf(amount));
    }

    /** Adds a member to a distinct meter. It becomes text, or counts as missing, as a {@link Meter#by dimension} does. */
    void addDistinct(Meter meter, @Nullable Object member);

    /**
     * Sets a key's level and dimensions, from the event's time until that key's next event. Zero ends it, and of events at
     * one time the smallest wins. The key becomes text as a {@link Meter#by dimension} does. With no key or no amount,
     * no level changes. Nor does it by a zero that comes of a missing {@link Event#value}: to tell, the job is run again
     * with a value, and that run bills nothing.
     */
    default void setLevel(Meter meter, @Nullable Object key, @Nullable BigDecimal amount) {
        setLevel(meter, key, amount, null);
    }

    /** @param expires whole seconds after which the level ends if its key has had no other event; null for never */
    void setLevel(Meter meter, @Nullable Object key, @Nullable BigDecimal amount, @Nullable Duration expires);
}
