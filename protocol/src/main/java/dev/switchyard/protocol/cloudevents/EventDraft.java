package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.time.DateTimeException;
import org.jspecify.annotations.Nullable;

/** One event as its attributes arrive, in any order. Reused, so that a valid event allocates nothing. */
final class EventDraft {
    static final String TOO_LARGE = "data and extensions take more than " + EventFormat.MAX_REST_BYTES / 1024 + " KiB";
    /** Wrapped data past this cannot fit however it is spelled, so it is refused before it is copied again and again. */
    static final int MAX_WRAPPED_BYTES = 8 * EventFormat.MAX_REST_BYTES;

    private static final Bytes DATA_KEY = Bytes.of("\"data\":{".getBytes(UTF_8));
    private static final Bytes VALUE_KEY = Bytes.utf8("\"value\":\"");

    final Text tenant = new Text();
    final Text meter = new Text();
    final Text source = new Text();
    final Text id = new Text();

    /** {@code data.value}, if it was sent as a string; otherwise empty. */
    final Text spelling = new Text();

    final Amount value = new Amount();
    /** The members of {@code rest} and of its {@code data}, each followed by a comma. */
    final Encoder attributes = new Encoder();

    final Encoder data = new Encoder();
    private final Rfc3339 times = new Rfc3339();
    private long timeNanos;

    static boolean isName(int length) {
        return length > 0 && length <= EventFormat.MAX_NAME_BYTES;
    }

    /** Returns what is wrong with the text, or null once the time is set. */
    @Nullable
    String readTime(Text text) {
        try {
            timeNanos = times.nanos(text);
            return null;
        } catch (DateTimeException e) {
            return "'time' " + e.getMessage();
        }
    }

    void clear() {
        value.setAbsent();
        spelling.set(Text.EMPTY);
        attributes.truncate(0);
        attributes.putByte('{');
        data.truncate(0);
    }

    /** Appends the event, or returns why it is invalid. Every required attribute must have been set. */
    @Nullable
    String finish(Encoder run) {
        if (EventFormat.isClamped(timeNanos)) {
            attributes.putRaw(Bytes.utf8("\"time\":\"" + times.last() + "\","));
        }
        if (data.size() > EventFormat.MAX_REST_BYTES) {
            return TOO_LARGE;
        }
        keepSpelling();
        closeRest();
        if (attributes.size() > EventFormat.MAX_REST_BYTES) {
            return TOO_LARGE;
        }
        EventFormat.write(
                run, timeNanos, tenant.bytes(), meter.bytes(), source.bytes(), id.bytes(), value, attributes.bytes());
        return null;
    }

    /** Keeps {@code data.value} if the amount does not tell how it was spelled. As a dimension or a distinct value, "007" is not "7". */
    private void keepSpelling() {
        if (spelling.length > 0 && !Decimals.isShortest(spelling.array, spelling.offset, spelling.length)) {
            data.putRaw(VALUE_KEY).putRaw(spelling.bytes()).putByte('"').putByte(',');
        }
    }

    private void closeRest() {
        if (data.size() > 0) {
            attributes
                    .putRaw(DATA_KEY)
                    .putRaw(data.array(), 0, data.size() - 1)
                    .putByte('}')
                    .putByte(',');
        }
        attributes.truncate(attributes.size() - 1);
        if (attributes.size() > 0) {
            attributes.putByte('}');
        }
    }
}
