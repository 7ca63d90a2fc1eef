package dev.switchyard.job.internal;

import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bills nothing, and notes the keys whose level a job sets to other than zero. */
final class RunningLevels implements Meters {
    private record Key(String meter, @Nullable String key) {}

    private final Set<Key> running = new HashSet<>();

    boolean include(Meter meter, @Nullable String key) {
        return running.contains(new Key(meter.name(), key));
    }

    @Override
    public void setLevel(Meter meter, @Nullable Object key, @Nullable BigDecimal amount, @Nullable Duration expires) {
        if (amount != null && amount.signum() != 0) {
            running.add(new Key(meter.name(), Labels.value(key)));
        }
    }

    @Override
    public void addAsSent() {}

    @Override
    public void add(@Nullable BigDecimal amount) {}

    @Override
    public void add(String meter, @Nullable BigDecimal amount) {}

    @Override
    public void add(Meter meter, @Nullable BigDecimal amount) {}

    @Override
    public void addDistinct(Meter meter, @Nullable Object member) {}
}
