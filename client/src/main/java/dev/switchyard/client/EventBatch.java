package dev.switchyard.client;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.EventWriter;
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
    private static final EventData NO_DATA = new EventData();

    private final Encoder events = new Encoder(256);
    private final EventWriter head = new EventWriter();
    private final Amount amount = new Amount();
    private final Map<Integer, String> problems = new HashMap<>();
    private final EventData ownData = new EventData();
    private byte[] name = new byte[64];
    private int size;

    public EventBatch add(UsageEvent event) {
        Instant time = event.time();
        if (time == null) {
            return refuse("the time is missing");
        }
        long timeNanos = EventFormat.nanos(time.getEpochSecond(), time.getNano());
        Map<String, ?> members = event.data();
        int start = events.size();
        try {
            head.begin(events, timeNanos);
            putName("tenant", event.tenant());
            putName("meter", event.meter());
            head.endSeries(events.size());
            putName("source", event.source());
            head.endSource(events.size());
            putId(event.id());
            head.putValue(events, amountOf(event.value()));
            ownData.clear()
                    .putAll(members == null ? Map.of() : members)
                    .endEvent(head, events, EventFormat.isClamped(timeNanos) ? time.toString() : null);

            size++;
            start = events.size();
        } catch (IllegalArgumentException e) {
            refuse(String.valueOf(e.getMessage()));
        } finally {
            // The caller's map may throw anything, and half an event would garble all that follow.
            events.truncate(start);
        }
        return this;
    }

    /**
     * Adds an event whose id is a UUID, without making any object.
     *
     * @param timeNanos Unix time in nanoseconds
     * @param scale the value is {@code unscaled} divided by 10 to this power, which is 0 to 18
     */
    public EventBatch add(Series series, long uuidHigh, long uuidLow, long timeNanos, long unscaled, int scale) {
        return add(series, uuidHigh, uuidLow, timeNanos, unscaled, scale, NO_DATA);
    }

    /** The same, with {@code data}. */
    public EventBatch add(
            Series series, long uuidHigh, long uuidLow, long timeNanos, long unscaled, int scale, EventData data) {
        int start = begin(series, timeNanos);
        EventFormat.writeId(events, uuidHigh, uuidLow);
        return end(start, unscaled, scale, data);
    }

    /** The same, with any id. No object is made for one in ASCII. */
    public EventBatch add(Series series, CharSequence id, long timeNanos, long unscaled, int scale, EventData data) {
        int start = begin(series, timeNanos);
        try {
            putId(id);
        } catch (IllegalArgumentException e) {
            return takeBack(start, e);
        }
        return end(start, unscaled, scale, data);
    }

    private int begin(Series series, long timeNanos) {
        byte[] names = series.encoded;
        int start = events.size();
        head.begin(events, timeNanos).endSeries(events.size() + series.seriesLength);
        head.endSource(events.putRaw(names, 0, names.length).size());
        return start;
    }

    private EventBatch end(int start, long unscaled, int scale, EventData data) {
        try {
            if (scale < 0 || scale > Amount.MAX_NARROW_SCALE) {
                throw new IllegalArgumentException(
                        "the scale is " + scale + "; it must be 0 to " + Amount.MAX_NARROW_SCALE);
            }
            head.putValue(events, amount.set(unscaled, scale));
            (data == null ? NO_DATA : data).endEvent(head, events, null);

        } catch (IllegalArgumentException e) {
            return takeBack(start, e);
        }
        size++;
        return this;
    }

    private EventBatch takeBack(int start, IllegalArgumentException mistake) {
        events.truncate(start);
        return refuse(String.valueOf(mistake.getMessage()));
    }

    private void putName(String what, @Nullable CharSequence text) {
        int length = spell(what, text);
        events.putBytes(name, 0, length);
    }

    private void putId(@Nullable CharSequence id) {
        int length = spell("id", id);
        EventFormat.writeId(events, name, 0, length);
    }

    /** Leaves the text in {@link #name}, and returns its length there. */
    private int spell(String what, @Nullable CharSequence text) {
        if (text != null && Names.copyIfAscii(text, name)) {
            return text.length();
        }
        Bytes bytes = Names.encode(what, text == null ? null : text.toString());
        name = bytes.length() > name.length ? new byte[EventFormat.MAX_NAME_BYTES] : name;
        System.arraycopy(bytes.array(), 0, name, 0, bytes.length());
        return bytes.length();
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
}
