package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;
import java.time.DateTimeException;
import org.jspecify.annotations.Nullable;

/** Where {@link EventScanner} found the parts of one event. It writes the bytes that {@link EventDraft} would. */
final class ScannedEvent {
    private static final long DATA_OPENING = ValueScanner.word("\"data\":{");
    private static final long VALUE_KEY = ValueScanner.word("\"value\":");

    /** For the head and a wide amount. Nothing else but a packed rest is longer than its JSON. */
    static final int MOST_GROWTH_BYTES = 64 + Words.COPY_SLACK;

    static final class Span {
        int length;
        private int from;

        void set(int newFrom, int end) {
            from = newFrom;
            length = end - newFrom;
        }

        /** As {@link EventFormat#putName}. */
        int putName(byte[] text, byte[] out, int at) {
            return EventFormat.putName(out, at, text, from, length);
        }

        boolean isEmpty() {
            return length == 0;
        }
    }

    final Span tenant = new Span();
    final Span meter = new Span();
    final Span source = new Span();
    final Span id = new Span();
    final Span time = new Span();
    final Span amount = new Span();
    final KeptMembers attributes = new KeptMembers();
    final KeptMembers data = new KeptMembers();

    /** Whether a name may have escapes. */
    boolean hasUnusualName;

    /** Whether the amount is a string that no kept member has. */
    boolean mayKeepSpelling;

    private final Span[] names = {tenant, meter, source, id};
    private final Rfc3339 times = new Rfc3339();
    private final Amount value = new Amount();
    private final Encoder scratch = new Encoder();

    void clear() {
        amount.length = 0;
        attributes.clear();
        data.clear();
        hasUnusualName = false;
        mayKeepSpelling = false;
    }

    /** Finds the amount that starts here, and returns where it ends. */
    int scanAmount(ValueScanner in, int from) {
        byte[] json = in.json;
        if (json[from] != '"') {
            int end = in.literal(from);
            amount.set(from, json[from] == 'n' ? from : end);
            return end;
        }
        int quote = in.plainEnd(from + 1);
        amount.set(from + 1, quote);
        mayKeepSpelling = true;
        return json[quote] != '"' || quote == from + 1 ? in.giveUp() : quote + 1;
    }

    /**
     * Appends the event. If it is not plainly valid, it appends nothing and returns false.
     *
     * @param packer given if that has the rest
     */
    boolean write(byte[] json, int jsonBytes, Encoder run, @Nullable RestPacker packer) {

        if (jsonBytes > (packer == null ? 2 * EventFormat.MAX_REST_BYTES : RestPacker.MAX_SENT_BYTES)) {
            return false;
        }
        long timeNanos = readTime(json);
        byte[] nameText = hasUnusualName ? resolveNames(json) : json;
        if (EventFormat.isClamped(timeNanos) || !hasValidNames() || !readAmount(json)) {

            return false;
        }
        int start = run.size();
        int packedBytes = packer == null ? 0 : packer.size();
        byte[] out = run.extend(jsonBytes + packedBytes + MOST_GROWTH_BYTES);
        int seriesFrom = start + EventFormat.HEAD_BYTES;
        int seriesEnd = meter.putName(nameText, out, tenant.putName(nameText, out, seriesFrom));
        int sourceEnd = source.putName(nameText, out, seriesEnd);
        int idEnd = EventFormat.putId(out, sourceEnd, nameText, id.from, id.length);
        int restFrom = value.isNarrow() ? idEnd : putWideAmount(out, idEnd);
        int restEnd = packer == null ? putRest(json, out, restFrom) : packer.copyTo(out, start, restFrom);
        int scale = EventFormat.scaleOf(value);
        long sizes = EventFormat.sizes(
                seriesEnd - seriesFrom, sourceEnd - seriesEnd, scale, restEnd - restFrom, packedBytes > 0);
        EventFormat.putHead(out, start, timeNanos, scale < 0 ? 0 : value.unscaled(), sizes);
        boolean fits = restEnd - restFrom <= EventFormat.MAX_REST_BYTES;
        run.truncate(fits ? restEnd : start);
        return fits;
    }

    /** A time that cannot be read comes out as a clamped one. */
    long readTime(byte[] json) {
        try {
            return times.read(json, time.from, time.from + time.length);
        } catch (DateTimeException e) {
            return Long.MAX_VALUE;
        }
    }

    private boolean readAmount(byte[] json) {
        if (amount.isEmpty()) {
            value.setAbsent();
            return true;
        }
        return Decimals.tryRead(json, amount.from, amount.length, value);
    }

    private boolean hasValidNames() {
        return EventDraft.isName(tenant.length)
                && EventDraft.isName(meter.length)
                && EventDraft.isName(source.length)
                && EventDraft.isName(id.length);
    }

    /** Points the names into the array that it returns. */
    private byte[] resolveNames(byte[] json) {
        scratch.truncate(0);
        for (Span name : names) {
            int from = scratch.size();
            Escapes.appendResolved(json, name.from, name.from + name.length, scratch);
            name.set(from, scratch.size());
        }
        return scratch.array();
    }

    private int putWideAmount(byte[] out, int at) {
        scratch.truncate(0);
        value.write(scratch);
        System.arraycopy(scratch.array(), 0, out, at, scratch.size());
        return at + scratch.size();
    }

    /** Whether the amount does not tell how it was spelled. */
    boolean keepsSpelling(byte[] json) {
        return mayKeepSpelling && !Decimals.isShortest(json, amount.from, amount.length);
    }

    private int putRest(byte[] json, byte[] out, int from) {
        int at = attributes.isEmpty() ? from : attributes.copy(json, out, from);
        boolean keepsSpelling = keepsSpelling(json);
        if (!data.isEmpty() || keepsSpelling) {
            int end = data.copy(json, out, at + Long.BYTES);
            end = keepsSpelling ? putSpelling(json, out, end) : end;
            out[at] = ',';
            Encoder.putFixedAt(out, at + 1, DATA_OPENING); // Its brace replaces the first member's comma.

            out[end] = '}';
            at = end + 1;
        }
        if (at == from) {
            return from;
        }
        out[from] = '{';
        out[at] = '}';
        return at + 1;
    }

    private int putSpelling(byte[] json, byte[] out, int at) {
        int quote = amount.from - 1;
        int length = amount.length + 2;

        out[at] = ',';
        Encoder.putFixedAt(out, at + 1, VALUE_KEY);
        Words.copy(json, quote, out, at + 1 + Long.BYTES, length);
        return at + 1 + Long.BYTES + length;
    }
}
