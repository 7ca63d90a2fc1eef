package dev.switchyard.client;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Events to send together, kept as bytes. An invalid event keeps its index and is answered {@code INVALID}, with the
 * reason. One thread at a time may use a batch, and may {@link #clear} it as soon as {@code send} has returned.
 */
public final class EventBatch {
    private final Encoder events = new Encoder(256);
    private final Amount amount = new Amount();
    private final Map<Integer, String> problems = new HashMap<>();
    private int size;

    public EventBatch add(UsageEvent event) {
        try {
            Instant time = event.time();
            if (time == null) {
                return refuse("the time is missing");
            }
            long timeNanos = EventFormat.nanos(time.getEpochSecond(), time.getNano());
            EventFormat.write(
                    events,
                    timeNanos,
                    Names.encode("tenant", event.tenant()),
                    Names.encode("meter", event.meter()),
                    Names.encode("source", event.source()),
                    Names.encode("id", event.id()),
                    amountOf(event.value()),
                    EventFormat.isClamped(timeNanos) ? restWith(time, event.data()) : restOf(event.data()));
        } catch (IllegalArgumentException e) {
            return refuse(String.valueOf(e.getMessage()));
        }
        size++;
        return this;
    }

    /**
     * Adds an event whose id is a UUID, without making any object.
     *
     * @param timeNanos Unix time in nanoseconds
     * @param scale the value is {@code unscaled} divided by 10 to this power, which is 0 to 18
     */
    public EventBatch add(Series series, long uuidHigh, long uuidLow, long timeNanos, long unscaled, int scale) {
        if (scale < 0 || scale > Amount.MAX_NARROW_SCALE) {
            return refuse("the scale is " + scale + "; it must be 0 to " + Amount.MAX_NARROW_SCALE);
        }
        events.putFixed(timeNanos).putRaw(series.encoded, 0, series.encoded.length);
        EventFormat.writeId(events, uuidHigh, uuidLow);
        amount.set(unscaled, scale).write(events);
        events.putBytes(Bytes.EMPTY);
        size++;
        return this;
    }

    /** Adds a run of events in {@link EventFormat}. Throws {@link MalformedException}, adding none, if it is not one. */
    public EventBatch addEncoded(Bytes run) {
        int count = 0;
        for (EventReader reader = new EventReader(run); reader.next(); ) {
            count++;
        }
        events.putRaw(run);
        size += count;
        return this;
    }

    public int size() {
        return size;
    }

    public int sizeInBytes() {
        return events.size();
    }

    public void clear() {
        events.truncate(0);
        problems.clear();
        size = 0;
    }

    /** The events that were not refused. */
    Bytes encoded() {
        return events.bytes();
    }

    /** The refused events, by index. */
    Map<Integer, String> problems() {
        return Map.copyOf(problems);
    }

    private EventBatch refuse(String problem) {
        problems.put(size++, problem);
        return this;
    }

    private Amount amountOf(@Nullable BigDecimal value) {
        if (value == null) {
            return amount.setAbsent();
        }
        if (!amount.set(value).fits(Amount.MAX_DIGITS)
                && !amount.set(value.stripTrailingZeros()).fits(Amount.MAX_DIGITS)) {
            throw new IllegalArgumentException(
                    "the value has more than " + Amount.MAX_DIGITS + " digits on one side of the point");
        }
        return amount;
    }

    private static Bytes restOf(@Nullable Map<String, ?> data) {
        if (data == null || data.isEmpty()) {
            return Bytes.EMPTY;
        }
        if (data.keySet().stream().anyMatch("value"::equals)) {
            throw new IllegalArgumentException("data has a member named value; give it as the event's value instead");
        }
        return encodeRest(Map.of("data", data));
    }

    private static Bytes restWith(Instant trueTime, @Nullable Map<String, ?> data) {
        String time = trueTime.toString();
        return encodeRest(data == null || data.isEmpty() ? Map.of("time", time) : Map.of("time", time, "data", data));
    }

    private static Bytes encodeRest(Map<String, ?> members) {
        Bytes rest;
        try {
            rest = Json.encode(members);
        } catch (UncheckedIOException e) {
            throw new IllegalArgumentException("data cannot be written as JSON: " + e.getMessage(), e);
        }
        if (rest.length() > EventFormat.MAX_REST_BYTES) {
            throw new IllegalArgumentException(
                    "data has " + rest.length() + " bytes as JSON; the limit is " + EventFormat.MAX_REST_BYTES);
        }
        return rest;
    }
}
