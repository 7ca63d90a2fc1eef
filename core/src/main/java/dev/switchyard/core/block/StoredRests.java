package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A {@link RestColumn} as a block has it.
 *
 * <pre>
 * places   numbers: how many values each event has
 * lengths  numbers: how many of the bytes below each event has
 * usual    a varint with a bit for each of the first places at which most events have one piece; then a varint of each such piece
 * unusual  numbers: for each event, the bits of those places at which it has another
 * pieces   a varint count, and numbers: all but the usual ones, event after event
 * values   bytes: what follows each piece
 * </pre>
 */
final class StoredRests {
    private static final int USUAL_PLACES = 16;
    private static final int SAMPLES = 8;
    private static final int LEAST_AGREEING = 6;

    final PackedNumbers places;
    final PackedNumbers lengths;
    final Bytes values;

    private final int count;
    private final int usualPlaces;
    private final int[] usual;
    private final PackedNumbers unusual;
    private final PackedNumbers listed;

    StoredRests(Decoder in, int count) {
        this.count = count;
        places = new PackedNumbers(in, count);
        lengths = new PackedNumbers(in, count);
        usualPlaces = in.getInt();
        usual = new int[Integer.SIZE - Integer.numberOfLeadingZeros(usualPlaces)];
        for (int left = usualPlaces; left != 0; left &= left - 1) {
            usual[Integer.numberOfTrailingZeros(left)] = in.getInt();
        }
        unusual = new PackedNumbers(in, count);
        listed = new PackedNumbers(in, in.getInt());
        values = in.getBytes();
    }

    /** For each event, how many pieces are listed for those before it. */
    int[] listedStarts() {
        int[] starts = new int[count + 1];
        boolean alike = places.isConstant() && unusual.isConstant();
        int each = listedFor(0);
        for (int event = 0; event < count; event++) {
            starts[event + 1] = starts[event] + (alike ? each : listedFor(event));
        }
        return starts;
    }

    private int listedFor(int event) {
        int all = places.getInt(event);
        return all - Integer.bitCount(usualBits(event) & ((1 << Math.min(all, USUAL_PLACES)) - 1));
    }

    private int usualBits(int event) {
        return usualPlaces & ~unusual.getIntUnlessConstant(event);
    }

    /**
     * Writes the numbers of an event's pieces.
     *
     * @param firstListed how many are listed for the events before it. The same is returned for the next.
     */
    int getPieces(int event, int firstListed, int[] into, int at, int end) {
        int next = firstListed;
        for (int place = 0, bits = usualBits(event); at + place < end; place++, bits >>>= 1) {
            into[at + place] = (bits & 1) != 0 ? usual[place] : listed.getInt(next++);
        }
        return next;
    }

    void getAllPieces(int[] starts, int[] into) {
        if (usualPlaces == 0) {
            listed.getAll(into, 0, starts[count]);
            return;
        }
        for (int event = 0, next = 0; event < count; event++) {
            next = getPieces(event, next, into, starts[event], starts[event + 1]);
        }
    }

    /** Keeps the arrays with which it writes. */
    static final class Writer {
        private final int[] usual = new int[USUAL_PLACES + 1];
        private int[] numbers = {};
        private int[] listed = {};

        /** @param toKeep whether a byte or two an event are worth looking for the usual pieces */
        void write(RestColumn rests, boolean toKeep, Encoder out) {
            int count = rests.count();
            numbers = numbers.length >= count ? numbers : new int[2 * count];
            boolean alike = writeDifferences(rests.starts, count, out);
            writeDifferences(rests.values.starts, count, out);
            int usualPlaces = toKeep && count >= SAMPLES ? findUsual(rests) : 0;
            out.putVarint(usualPlaces);
            if (usualPlaces == 0) {
                PackedNumbers.write(out, numbers, 0);
                PackedNumbers.write(out.putVarint(rests.pieceCount()), rests.pieces, rests.pieceCount());
            } else {
                Arrays.stream(usual).filter(piece -> piece >= 0).forEach(out::putVarint);
                listed = listed.length >= rests.pieceCount() ? listed : new int[rests.pieces.length];
                int listedCount =
                        alike && areAllUsual(rests) ? leaveOutPlaces(rests) : leaveOutUsual(rests, usualPlaces);
                PackedNumbers.write(out, numbers, count);
                PackedNumbers.write(out.putVarint(listedCount), listed, listedCount);
            }
            rests.values.write(out, count);
        }

        /** Returns whether all are the same. */
        private boolean writeDifferences(int[] starts, int count, Encoder out) {
            for (int event = 0; event < count; event++) {
                numbers[event] = starts[event + 1] - starts[event];
            }
            return PackedNumbers.write(out, numbers, count) == 0;
        }

        private int findUsual(RestColumn rests) {
            int found = 0;
            Arrays.fill(usual, -1);
            for (int place = 0; place < Math.min(USUAL_PLACES, rests.starts[1]); place++) {
                int agreeing = 0;
                for (int sample = 0; sample < SAMPLES; sample++) {
                    int event = sample * (rests.count() / SAMPLES);
                    int at = rests.starts[event] + place;
                    agreeing += at < rests.starts[event + 1] && rests.pieces[at] == rests.pieces[place] ? 1 : 0;
                }
                if (agreeing >= LEAST_AGREEING) {
                    usual[place] = rests.pieces[place];
                    found |= 1 << place;
                }
            }
            return found;
        }

        /** For events that all have as many places. A loop for each place is quicker than one for each event. */
        private boolean areAllUsual(RestColumn rests) {
            int places = rests.starts[1];
            int difference = 0;
            for (int place = 0; place < Math.min(places, USUAL_PLACES); place++) {
                for (int event = 0, piece = usual[place]; piece >= 0 && event < rests.count(); event++) {
                    difference |= rests.pieces[event * places + place] ^ piece;
                }
            }
            return difference == 0;
        }

        /** As {@link #leaveOutUsual}, where {@link #areAllUsual}. */
        private int leaveOutPlaces(RestColumn rests) {
            int places = rests.starts[1];
            int[] kept = IntStream.range(0, places)
                    .filter(place -> usual[Math.min(place, USUAL_PLACES)] < 0)
                    .toArray();
            for (int i = 0; i < kept.length; i++) {
                for (int event = 0, place = kept[i]; event < rests.count(); event++) {
                    listed[event * kept.length + i] = rests.pieces[event * places + place];
                }
            }
            Arrays.fill(numbers, 0, rests.count(), 0);
            return rests.count() * kept.length;
        }

        /** Returns how many pieces are left. */
        private int leaveOutUsual(RestColumn rests, int usualPlaces) {
            int[] pieces = rests.pieces;
            int left = 0;
            for (int event = 0, at = 0; event < rests.count(); event++) {
                int bits = 0;
                for (int place = 0, end = rests.starts[event + 1]; at != end; at++) {
                    int differs = -(pieces[at] ^ usual[place]) >>> 31 | usual[place] >>> 31;
                    listed[left] = pieces[at];
                    left += differs;
                    bits |= differs << place;
                    place = Math.min(place + 1, USUAL_PLACES);
                }
                numbers[event] = bits & usualPlaces;
            }
            return left;
        }
    }
}
