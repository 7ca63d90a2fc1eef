package dev.switchyard.core.block;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Piece;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Each event's {@code rest}, as the numbers of its {@link Piece}s and what follows those. The two lie apart, so that a leader
 * renumbers the one and copies the other unread. JSON comes back without the space between its tokens, and any other bytes
 * exactly as they were. {@link StoredRests} has the layout.
 */
final class RestColumn {
    /** The piece of a rest that is kept as text. */
    static final int WHOLE = 0;

    final Slices values = new Slices();

    /** Where each event's pieces start, and then where the last end. */
    int[] starts = {0};

    int[] pieces = new int[8];

    private int count;
    private int pieceCount;
    private int valueBytes;

    void clear() {
        count = 0;
        pieceCount = 0;
        valueBytes = 0;
        values.clear();
    }

    void growTo(int events) {
        starts = Arrays.copyOf(starts, events + 1);
        values.growTo(events);
    }

    /** Adds a value to the next event. */
    void addValue(int piece, byte[] array, int offset, int length) {
        roomForPieces(1);
        pieces[pieceCount++] = piece;
        Words.copy(array, offset, values.room(valueBytes, length), valueBytes, length);
        valueBytes += length;
    }

    /** Adds an event with a {@link PackedRest}. Each piece is noted as twice its number there, plus that bit. */
    void addPacked(byte[] packed, int from, int length, int lowBit) {
        roomForPieces(length / PackedRest.HEAD_BYTES);
        byte[] out = values.room(valueBytes, length);
        int[] numbers = pieces;
        int next = pieceCount;
        int to = valueBytes;
        int at = from;
        while (PackedRest.hasValueAt(packed, at, from + length)) {
            int head = PackedRest.headAt(packed, at);
            int bytes = PackedRest.length(head);
            numbers[next++] = 2 * PackedRest.piece(head) + lowBit;
            at += PackedRest.HEAD_BYTES;
            if (bytes <= Long.BYTES) {
                Encoder.putFixedAt(out, to, Words.at(packed, at));
            } else {
                Words.copy(packed, at, out, to, bytes);
            }
            at += bytes;
            to += bytes;
        }
        pieceCount = next;
        valueBytes = to;
        endEvent();
    }

    void endEvent() {
        starts[++count] = pieceCount;
        values.starts[count] = valueBytes;
    }

    /** Adds an event whose text is kept as it is. */
    void addWhole(byte[] json, int from, int length) {
        if (length > 0) {
            Encoder value = new Encoder(length + Long.BYTES).putBytes(json, from, length);
            addValue(WHOLE, value.array(), 0, value.size());
        }
        endEvent();
    }

    void add(RestColumn other, int from, int events) {
        int first = other.starts[from];
        int more = other.starts[from + events] - first;
        roomForPieces(more);
        System.arraycopy(other.pieces, first, pieces, pieceCount, more);
        for (int i = 1; i <= events; i++) {
            starts[count + i] = other.starts[from + i] + (pieceCount - first);
        }
        values.copy(count, other.values, from, events);
        count += events;
        pieceCount += more;
        valueBytes = values.starts[count];
    }

    void add(RestColumn other, int[] chosen, int from, int events) {
        int next = pieceCount;
        for (int i = 0; i < events; i++) {
            int event = chosen[from + i];
            next += other.starts[event + 1] - other.starts[event];
            starts[count + i + 1] = next;
        }
        roomForPieces(next - pieceCount);
        for (int i = 0, to = pieceCount; i < events; i++) {
            // Written so, it is no counted loop, whose set-up would cost more than its few turns.
            for (int at = other.starts[chosen[from + i]], end = starts[count + i + 1]; to != end; ) {
                pieces[to++] = other.pieces[at++];
            }
        }
        values.copy(count, other.values, chosen, from, events);
        count += events;
        pieceCount = next;
        valueBytes = values.starts[count];
    }

    private void roomForPieces(int more) {
        if (pieces.length - pieceCount < more) {
            pieces = Arrays.copyOf(pieces, 2 * pieceCount + more);
        }
    }

    int count() {
        return count;
    }

    int pieceCount() {
        return pieceCount;
    }

    int valueBytes() {
        return values.bytes(count);
    }

    void appendText(int event, IntFunction<? extends Piece> parsed, Encoder out) {
        int unclosed = 0;
        for (int place = starts[event], at = values.starts[event]; place < starts[event + 1]; place++) {
            Piece piece = parsed.apply(pieces[place]);
            unclosed += piece.appendText(values.array, at, out);
            at = piece.end(values.array, at);
        }
        out.putUtf8("}".repeat(unclosed));
    }

    /** Takes a block's rests, which can then only be read. The column must be empty, and have room for them. */
    void read(Decoder in, int events) {
        StoredRests stored = new StoredRests(in, events);
        count = events;
        stored.places.getAll(starts, 1, count);
        for (int event = 0; event < count; event++) {
            starts[event + 1] += starts[event];
        }
        roomForPieces(starts[count]);
        pieceCount = starts[count];
        stored.getAllPieces(starts, pieces);
        stored.lengths.getAll(values.starts, 1, count);
        values.borrow(stored.values, count);
    }
}
