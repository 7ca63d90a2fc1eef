package dev.switchyard.worker;

import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.Labels;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a job added for one event. Neither the order of its calls counts, nor how a number is spelled. */
final class MeterCalls {
    private static final int MOST_SHOWN = 4;

    private record Call(String method, List<@Nullable Object> arguments) {}

    private final @Nullable Meters next;
    private final Map<Call, Integer> times = new HashMap<>();
    private boolean refused;

    /** @param next gets each call too */
    MeterCalls(@Nullable Meters next) {
        this.next = next;
    }

    Meters meters() {
        return (Meters) Proxy.newProxyInstance(
                Meters.class.getClassLoader(),
                new Class<?>[] {Meters.class},
                (proxy, method, arguments) -> take(method, arguments == null ? new Object[0] : arguments));
    }

    private @Nullable Object take(Method method, @Nullable Object[] arguments) throws Throwable {
        List<@Nullable Object> spelled = new ArrayList<>();
        for (Object argument : arguments) {
            spelled.add(argument instanceof Meter ? argument : Labels.value(argument));
        }
        times.merge(new Call(method.getName(), spelled), 1, Integer::sum);
        try {
            return next == null ? null : method.invoke(next, arguments);
        } catch (InvocationTargetException e) {
            refused = true;
            throw e.getTargetException();
        }
    }

    boolean wasAnyRefused() {
        return refused;
    }

    boolean areSameAs(MeterCalls other) {
        return times.equals(other.times);
    }

    @Override
    public String toString() {
        return times.isEmpty()
                ? "nothing"
                : times.entrySet().stream()
                        .limit(MOST_SHOWN)
                        .map(each -> (each.getKey().arguments.isEmpty() ? "it as sent" : each.getKey().arguments)
                                + (each.getValue() > 1 ? " " + each.getValue() + " times" : ""))
                        .collect(Collectors.joining(", "));
    }
}
