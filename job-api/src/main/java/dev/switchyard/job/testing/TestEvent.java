package dev.switchyard.job.testing;

import dev.switchyard.job.Event;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An event for a job's tests. Each {@code with} method returns a changed copy. */
public final class TestEvent implements Event {
    private static final String VALUE = "value";

    private final String tenant;
    private final String meter;
    private String source = "test";
    private String id = UUID.randomUUID().toString();
    private Instant time = Instant.EPOCH;
    private final Map<String, @Nullable Object> data = new LinkedHashMap<>();
    private final Map<String, @Nullable Object> attributes = new LinkedHashMap<>();

    private TestEvent(String tenant, String meter) {
        this.tenant = tenant;
        this.meter = meter;
    }

    /** With a fresh id and no value. */
    public static TestEvent of(String tenant, String meter) {
        return new TestEvent(tenant, meter);
    }

    public static TestEvent of(String tenant, String meter, long value) {
        return of(tenant, meter).withData(VALUE, value);
    }

    /** The value is a decimal such as {@code "0.25"}. */
    public static TestEvent of(String tenant, String meter, String value) {
        return of(tenant, meter).withData(VALUE, value);
    }

    public TestEvent withSource(String newSource) {
        return changed(copy -> copy.source = newSource);
    }

    public TestEvent withId(String newId) {
        return changed(copy -> copy.id = newId);
    }

    public TestEvent withTime(Instant newTime) {
        return changed(copy -> copy.time = newTime);
    }

    /** Sets a member of {@code data}. As on a cluster, every number reaches the job as a {@link BigDecimal}. */
    public TestEvent withData(String name, @Nullable Object member) {
        Object seen = name.equals(VALUE) ? new BigDecimal(String.valueOf(member)) : asJson(member);
        return changed(copy -> copy.data.put(name, seen));
    }

    public TestEvent withAttribute(String name, @Nullable Object attribute) {
        return changed(copy -> copy.attributes.put(name, asJson(attribute)));
    }

    @Override
    public String tenant() {
        return tenant;
    }

    @Override
    public String meter() {
        return meter;
    }

    @Override
    public String source() {
        return source;
    }

    @Override
    public String id() {
        return id;
    }

    @Override
    public Instant time() {
        return time;
    }

    @Override
    public BigDecimal value() {
        return data.get(VALUE) instanceof BigDecimal value ? value : BigDecimal.ZERO;
    }

    @Override
    public Map<String, @Nullable Object> data() {
        return new LinkedHashMap<>(data);
    }

    @Override
    public @Nullable Object attribute(String name) {
        return attributes.get(name);
    }

    @Override
    public String toString() {
        return String.join("/", tenant, meter, source, id) + " " + data;
    }

    /** With maps of its own, which a job may change. */
    TestEvent copy() {
        return changed(same -> {});
    }

    private TestEvent changed(Consumer<TestEvent> change) {
        TestEvent copy = new TestEvent(tenant, meter);
        copy.source = source;
        copy.id = id;
        copy.time = time;
        data.forEach((name, member) -> copy.data.put(name, asJson(member)));
        attributes.forEach((name, attribute) -> copy.attributes.put(name, asJson(attribute)));
        change.accept(copy);
        return copy;
    }

    private static @Nullable Object asJson(@Nullable Object value) {
        if (value == null || value instanceof String || value instanceof Boolean) {
            return value;
        }
        if (value instanceof Number number) {
            return new BigDecimal(number.toString());
        }
        if (value instanceof Collection<?> items) {
            return items.stream().map(TestEvent::asJson).toList();
        }
        if (!(value instanceof Map<?, ?> members)) {
            throw new IllegalArgumentException("JSON has no " + value.getClass().getName());
        }
        Map<String, @Nullable Object> object = new LinkedHashMap<>();
        for (Map.Entry<?, ?> member : members.entrySet()) {
            object.put(String.valueOf(member.getKey()), asJson(member.getValue()));
        }
        return object;
    }
}
