package dev.switchyard.job.testing;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.DeclaredLevels;
import dev.switchyard.job.internal.JobCall;
import dev.switchyard.job.internal.Labels;
import dev.switchyard.job.internal.Rules;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records what a job adds for one event. */
final class Additions implements Meters {
    private final Event event;
    private final List<Addition> added = new ArrayList<>();

    private Additions(Event event) {
        this.event = event;
    }

    static List<Addition> of(Job job, Event event) {
        Additions additions = new Additions(event);
        Event own = event instanceof TestEvent shared ? shared.copy() : event;
        JobCall.run(job, new DeclaredLevels(job), own, additions, thrownToTheJob -> {});
        Rules.rowsOfOneEvent((int) additions.added.stream()
                .map(each -> Arrays.asList(each.meter(), each.member()))
                .distinct()
                .count());
        return additions.added;
    }

    @Override
    public void addAsSent() {
        add(event.hasValue() ? event.value() : null);
    }

    @Override
    public void add(@Nullable BigDecimal amount) {
        add(event.meter(), amount);
    }

    @Override
    public void add(String meter, @Nullable BigDecimal amount) {
        add(Meter.sum(meter), amount);
    }

    @Override
    public void add(Meter meter, @Nullable BigDecimal amount) {
        Rules.takes(meter, "add");
        added.add(new Addition(
                event.tenant(), meter, event.time(), amount == null ? null : Rules.amount(amount), null, 0));
    }

    @Override
    public void addDistinct(Meter meter, @Nullable Object member) {
        Rules.takes(meter, "addDistinct");
        added.add(new Addition(event.tenant(), meter, event.time(), null, Labels.value(member), 0));
    }

    @Override
    public void setLevel(Meter meter, @Nullable Object key, @Nullable BigDecimal amount, @Nullable Duration expires) {
        Rules.takes(meter, "setLevel");
        long expiresS = Rules.expirySeconds(expires);
        String text = Labels.value(key);
        added.add(
                text == null || amount == null
                        ? new Addition(event.tenant(), meter, event.time(), null, null, 0)
                        : new Addition(event.tenant(), meter, event.time(), Rules.amount(amount), text, expiresS));
    }
}
