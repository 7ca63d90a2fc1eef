package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Piece;
import java.util.Arrays;

/**
 * The ids and rests of releases 0.5 and 0.6, which a cluster writes until {@link ClusterVersion#THIRD}. They are converted
 * here, in both directions, so nothing else knows them.
 *
 * <pre>
 * lengths   numbers: each id's whole length, or 0 for 16 bytes of UUID
 * ids       bytes
 * prefix    bytes, up to 8
 * prefixed  numbers: 1 for each id that is stored without it
 * lengths   numbers: how many of the bytes below each event has
 * usual     a varint piece for each of the first places. Then numbers: for each event, a bit for each place that has that piece.
 * pieces    bytes: for each value, a piece's varint number unless it is the usual, and what follows that
 * </pre>
 */
final class PieceFormat {
    /** Those releases read two bytes of a number at most. */
    static final int MAX_PIECES = (1 << 14) - 1;

    private static final int USUAL_PLACES = 8;

    private PieceFormat() {}

    /** Writes nothing if there are no events. */
    static void write(EventColumns events, Pieces pieces, Encoder out) {
        if (events.count > 0) {
            events.writeNumbers(out);
            writeIds(events, out);
            writeRests(events.rests, pieces, out);
            out.putFixed(0);
        }
    }

    private static void writeIds(EventColumns events, Encoder out) {
        int[] lengths = new int[events.count];
        Encoder ids = new Encoder(2 * events.ids.bytes());
        for (int event = 0; event < events.count; event++) {
            IdForm form = events.ids.form(event);
            int at = ids.size();
            byte[] room = ids.extend(form.spelledBytes + IdForm.SLACK);
            form.spell(events.ids.packed.array, events.ids.packed.starts[event], room, at);
            ids.truncate(at + form.spelledBytes);
            lengths[event] = events.ids.storedLength(event);
        }
        PackedNumbers.write(out, lengths, events.count);
        PackedNumbers.write(out.putBytes(ids.bytes()).putBytes(Bytes.EMPTY), lengths, 0);
    }

    private static void writeRests(RestColumn rests, Pieces pieces, Encoder out) {
        int[] lengths = new int[rests.count()];
        int[] leftOut = new int[rests.count()];
        int[] usual = new int[USUAL_PLACES];
        Encoder stored = new Encoder(rests.valueBytes() + 2 * rests.pieceCount());
        for (int event = 0; event < lengths.length; event++) {
            int start = stored.size();
            if (hasOnlyShortNumbers(rests, event)) {
                leftOut[event] = writePieces(rests, event, pieces, usual, stored);
            } else {
                Encoder text = new Encoder();
                rests.appendText(event, pieces::plain, text);
                stored.putByte(RestColumn.WHOLE).putBytes(text.bytes());
            }
            lengths[event] = stored.size() - start;
        }
        PackedNumbers.write(out, lengths, lengths.length);
        Arrays.stream(usual).forEach(out::putVarint);
        PackedNumbers.write(out, leftOut, leftOut.length);
        out.putBytes(stored.bytes());
    }

    private static boolean hasOnlyShortNumbers(RestColumn rests, int event) {
        int all = 0;
        for (int at = rests.starts[event]; at < rests.starts[event + 1]; at++) {
            all |= rests.pieces[at];
        }
        return all <= MAX_PIECES;
    }

    /** Returns the bits of the usual ones. The first piece at a place that has any bytes becomes its usual one. */
    private static int writePieces(RestColumn rests, int event, Pieces pieces, int[] usual, Encoder stored) {
        int bits = 0;
        int from = rests.values.starts[event];
        for (int place = 0; place < rests.starts[event + 1] - rests.starts[event]; place++) {
            int number = rests.pieces[rests.starts[event] + place];
            int length = pieces.plain(number).end(rests.values.array, from) - from;
            if (length > 0 && place < USUAL_PLACES && number > 0 && (usual[place] == 0 || usual[place] == number)) {
                usual[place] = number;
                bits |= 1 << place;
            } else {
                stored.putVarint(number);
            }
            stored.putWords(rests.values.array, from, length);
            from += length;
        }
        return bits;
    }

    /** @param hasPrefix false for the {@link ShapeFormat}, whose ids are otherwise the same */
    static void readIds(Decoder in, int count, boolean hasPrefix, IdColumn into) {
        PackedNumbers lengths = new PackedNumbers(in, count);
        Decoder stored = new Decoder(in.getBytes());
        Bytes prefix = hasPrefix ? in.getBytes() : Bytes.EMPTY;
        PackedNumbers prefixed = hasPrefix ? new PackedNumbers(in, count) : lengths;
        Encoder id = new Encoder();
        for (int event = 0; event < count; event++, id.truncate(0)) {
            int length = lengths.getInt(event);
            id.putRaw(prefix.isEmpty() || prefixed.getInt(event) == 0 ? Bytes.EMPTY : prefix);
            int left = (length == 0 ? EventFormat.UUID_BYTES : length) - id.size();
            into.addUnpacked(
                    id.putWords(stored.array(), stored.skip(left), left).array(), 0, length);
        }
    }

    static Decoder skipIds(Decoder in, int count, boolean hasPrefix) {
        PackedNumbers.skip(in, count);
        in.getBytes();
        if (hasPrefix) {
            in.getBytes();
            PackedNumbers.skip(in, count);
        }
        return in;
    }

    static void readRests(Decoder in, int count, Pieces pieces, RestColumn into) {
        PackedNumbers lengths = new PackedNumbers(in, count);
        int[] usual = new int[USUAL_PLACES];
        Arrays.setAll(usual, place -> in.getInt());
        PackedNumbers leftOut = new PackedNumbers(in, count);
        Decoder stored = new Decoder(in.getBytes());
        for (int event = 0; event < count; event++) {
            int end = stored.position() + lengths.getInt(event);
            for (int place = 0, bits = leftOut.getInt(event); stored.position() < end; place++, bits >>>= 1) {
                int number = (bits & 1) != 0 ? usual[place] : stored.getInt();
                Piece piece = pieces.plain(number);
                int length = piece.end(stored.array(), stored.position()) - stored.position();
                into.addValue(number, stored.array(), stored.skip(length), length);
            }
            into.endEvent();
        }
    }
}
