package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;

import dev.switchyard.protocol.*;

/** A trial: reads up to 32 events of the first layout a column at a time. It takes only plain strings and numbers. */
final class Stretch {
    static final int EVENTS = 32, REST_BYTES = 256;
    final int[] froms = new int[64 * EVENTS], ends = new int[64 * EVENTS], restEnds = new int[EVENTS], scales = new int[EVENTS];
    final long[] times = new long[EVENTS], digits = new long[EVENTS];
    final byte[] rests = new byte[EVENTS * REST_BYTES + 64];
    final Rfc3339 clock = new Rfc3339();
    final Amount amount = new Amount();
    int end;

    int read(Layouts.Step first, byte[] text, int from, int limit, ScannedEvent spans, Encoder run) {
        int count = 0;
        end = from;
        for (int next; count < EVENTS && text[end] == ',' && (next = find(first, text, end + 1, limit, count)) > 0; count++) {
            end = next;
        }
        int tenant = 0, meter = 0, source = 0, id = 0, column = 0;
        for (int e = 0; e < count; e++) restEnds[e] = e * REST_BYTES;
        for (Layouts.Step step = first; step != null; step = step.next, column += EVENTS) {
            var name = step.value.name();
            if (name == spans.tenant) tenant = column;
            else if (name == spans.meter) meter = column;
            else if (name == spans.source) source = column;
            else if (name == spans.id) id = column;
            else if (step.value.kind() == Layouts.TIME) times(text, column, count);
            else if (step.value.kind() == Layouts.AMOUNT) amounts(text, column, count);
            else if (step.value.kind() == Layouts.PACKED) pack(step.value.packer(), text, column, count);
        }
        int at = run.size();
        byte[] out = run.extend(end - from + 128);
        for (int e = 0; e < count; e++) at = write(text, e, tenant + e, meter + e, source + e, id + e, out, at);
        run.truncate(at);
        return count;
    }

    int find(Layouts.Step step, byte[] text, int at, int limit, int slot) {
        for (; step != null; step = step.next, slot += EVENTS) {
            if (at >= limit || !step.begins(fixedAt(text, at), fixedAt(text, at + 8))) return -1;
            at += step.length;
            if (step.value.kind() >= Layouts.MORE_TEXT) continue;
            froms[slot] = at;
            if (text[at] == '"') {
                long found = JsonScanner.specials(fixedAt(text, ++at));
                while (found == 0 && at < limit) found = JsonScanner.specials(fixedAt(text, at += 8));
                at += Words.first(found);
                if (text[at++] != '"') return -1;
            } else if ((at = Literals.numberEnd(text, at, limit)) < 0) return -1;
            ends[slot] = at;
        }
        return at;
    }

    void times(byte[] text, int column, int count) {
        for (int e = 0; e < count; e++) times[e] = clock.read(text, froms[column + e] + 1, ends[column + e] - 1);
    }

    void amounts(byte[] text, int column, int count) {
        for (int e = 0; e < count; e++) {
            Decimals.tryRead(text, froms[column + e], ends[column + e] - froms[column + e], amount);
            digits[e] = amount.unscaled();
            scales[e] = amount.scale();
        }
    }

    void pack(ValuePacker values, byte[] text, int column, int count) {
        for (int e = 0; e < count; e++) restEnds[e] = values.write(text, froms[column + e], ends[column + e] - froms[column + e], rests, restEnds[e]);
    }

    int write(byte[] text, int e, int tenant, int meter, int source, int id, byte[] out, int start) {
        int seriesEnd = name(text, meter, out, name(text, tenant, out, start + 24));
        int sourceEnd = name(text, source, out, seriesEnd);
        int idEnd = EventFormat.putId(out, sourceEnd, text, froms[id] + 1, ends[id] - froms[id] - 2);
        int restBytes = restEnds[e] - e * REST_BYTES;
        Words.copy(rests, e * REST_BYTES, out, idEnd, restBytes);
        Encoder.putFixedAt(out, start, times[e]);
        Encoder.putFixedAt(out, start + 8, digits[e]);
        Encoder.putFixedAt(out, start + 16, EventFormat.sizes(seriesEnd - start - 24, sourceEnd - seriesEnd, scales[e], restBytes, true));
        return idEnd + restBytes;
    }

    int name(byte[] text, int slot, byte[] out, int at) {
        return EventFormat.putName(out, at, text, froms[slot] + 1, ends[slot] - froms[slot] - 2);
    }
}
