package dev.switchyard.job.internal;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a user's job and a worker's reusable objects for one event. It lets any thread use them, one at a time,
 * and none once the job has returned, when they belong to another tenant's event.
 */
public final class JobCall implements Event, Meters {
    public static final String LATE_USE = "the job used an event or its meters after process had returned";

    /** The large ones outlast a free allowance or rounding down. Small ones come first, since a job may count up to its value. */
    private static final List<BigDecimal> TRIAL_VALUES = IntStream.of(0, 2, 4, 6, 10, 20, 30, 40, 60)
            .mapToObj(power -> BigDecimal.valueOf(1L << power))
            .toList();

    /** A level that the job set to zero after it had read a missing value. */
    private record Zero(
            Meter meter, @Nullable String key, @Nullable Duration expires) {}

    private final Set<String> levels;
    private final List<String> unsetLevels;
    private final Event event;
    private final Meters meters;
    private final Consumer<IllegalStateException> onLateUse;
    private boolean returned;
    private boolean readMissingValue;
    private @Nullable BigDecimal trialValue;
    private List<Zero> zeros = List.of();

    private JobCall(Set<String> levels, Event event, Meters meters, Consumer<IllegalStateException> onLateUse) {
        this.levels = levels;
        unsetLevels = levels.isEmpty() ? List.of() : new ArrayList<>(levels);
        this.event = event;
        this.meters = meters;
        this.onLateUse = onLateUse;
    }

    /** The listener hears of a late use even if the job swallows the exception, as a future would. */
    public static void run(
            Job job, DeclaredLevels declared, Event event, Meters meters, Consumer<IllegalStateException> onLateUse) {
        JobCall call = new JobCall(declared.setBy(event), event, meters, onLateUse);
        call.process(job);
        if (!call.unsetLevels.isEmpty()) {
            throw new IllegalStateException("the job did not set the level " + call.unsetLevels.get(0)
                    + " for this event, and a stop that it passes over would bill for ever;"
                    + " call setLevel with zero to bill nothing, or with null to leave the level as it is");
        }
        if (!call.zeros.isEmpty()) {
            call.settleZeros(job);
        }
    }

    private void process(Job job) {
        if (event instanceof LoggedEvent logged) {
            logged.beginRun();
        }
        try {
            job.process(this, this);
        } finally {
            end();
        }
    }

    /** A zero is a stop, unless the job would have set another amount had the event had a value. */
    private void settleZeros(Job job) {
        RunningLevels withValue = new RunningLevels();
        Predicate<Zero> isMissing = zero -> withValue.include(zero.meter, zero.key);
        for (BigDecimal value : TRIAL_VALUES) {
            if (zeros.stream().allMatch(isMissing)) {
                break;
            }
            tryWith(value, job, withValue);
        }
        zeros.forEach(zero ->
                meters.setLevel(zero.meter, zero.key, isMissing.test(zero) ? null : BigDecimal.ZERO, zero.expires));
    }

    private void tryWith(BigDecimal value, Job job, Meters unbilled) {
        JobCall trial = new JobCall(levels, event, unbilled, onLateUse);
        trial.trialValue = value;
        try {
            trial.process(job);
        } catch (RuntimeException refused) {
            // A job may throw on a value that no sender gave, and still take the next.
        }
    }

    private synchronized void end() {
        returned = true;
    }

    private Event event() {
        requireOpen();
        return event;
    }

    private Meters meters() {
        requireOpen();
        return meters;
    }

    private void requireOpen() {
        if (returned) {
            IllegalStateException late = new IllegalStateException(LATE_USE);
            onLateUse.accept(late);
            throw late;
        }
    }

    /** A job that multiplies a missing value gets a zero, which must not pass for an amount. */
    private @Nullable BigDecimal unlessMissing(@Nullable BigDecimal amount) {
        return readMissingValue && amount != null && amount.signum() == 0 ? null : amount;
    }

    @Override
    public synchronized String tenant() {
        return event().tenant();
    }

    @Override
    public synchronized String meter() {
        return event().meter();
    }

    @Override
    public synchronized String source() {
        return event().source();
    }

    @Override
    public synchronized String id() {
        return event().id();
    }

    @Override
    public synchronized Instant time() {
        return event().time();
    }

    @Override
    public synchronized BigDecimal value() {
        BigDecimal value = event().value();
        if (trialValue != null) {
            return trialValue;
        }
        readMissingValue = value.signum() == 0 && !event.hasValue();
        return value;
    }

    @Override
    public synchronized boolean hasValue() {
        return event().hasValue();
    }

    @Override
    public synchronized Map<String, @Nullable Object> data() {
        return event().data();
    }

    @Override
    public synchronized @Nullable Object attribute(String name) {
        return event().attribute(name);
    }

    @Override
    public synchronized void addAsSent() {
        meters().addAsSent();
    }

    @Override
    public synchronized void add(@Nullable BigDecimal amount) {
        meters().add(unlessMissing(amount));
    }

    @Override
    public synchronized void add(String meter, @Nullable BigDecimal amount) {
        meters().add(meter, unlessMissing(amount));
    }

    @Override
    public synchronized void add(Meter meter, @Nullable BigDecimal amount) {
        meters().add(meter, unlessMissing(amount));
    }

    @Override
    public synchronized void addDistinct(Meter meter, @Nullable Object member) {
        meters().addDistinct(meter, member);
    }

    @Override
    public synchronized void setLevel(
            Meter meter, @Nullable Object key, @Nullable BigDecimal amount, @Nullable Duration expires) {
        Meters open = meters();
        if (!levels.contains(meter.name())) {
            throw new IllegalArgumentException("the job sets the level " + meter.name()
                    + ", so its levels() must name that, with the type " + event.meter());
        }
        unsetLevels.remove(meter.name());
        BigDecimal known = unlessMissing(amount);
        if (amount == null
                || known != null
                || (event instanceof LoggedEvent logged && logged.takesEveryZeroAsMissing())) {
            open.setLevel(meter, key, known, expires);
        } else {
            zeros = zeros.isEmpty() ? new ArrayList<>() : zeros;
            zeros.add(new Zero(meter, Labels.value(key), expires));
        }
    }
}
