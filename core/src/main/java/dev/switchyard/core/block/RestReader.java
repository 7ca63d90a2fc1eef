package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads any event's {@code rest} from what a {@link RestWriter} wrote. */
final class RestReader {

    final NestedValues nested = new NestedValues();

    private final Pieces pieces;
    private final byte[] array;

    /** Where each event's pieces start, and then where the last end. */
    private final int[] starts;

    private final int[] usual = new int[RestWriter.USUAL_PLACES];
    private final PackedNumbers leftOut;

    // The values of one event, by their places: each one's piece, and where what follows its number starts.
    private int openEvent = -1;
    private int places;
    private ParsedPiece[] placePieces = new ParsedPiece[RestWriter.USUAL_PLACES];
    private int[] placeStarts = new int[RestWriter.USUAL_PLACES];

    /** The last event that was kept whole, since a job may ask for its data many times. */
    private int parsedEvent = -1;

    private Map<?, ?> parsed = Map.of();

    RestReader(Decoder in, int count, Pieces pieces) {
        this.pieces = pieces;
        PackedNumbers lengths = new PackedNumbers(in, count);
        Arrays.setAll(usual, place -> in.getInt());
        leftOut = new PackedNumbers(in, count);
        array = in.array();
        starts = new int[count + 1];
        starts[0] = in.getBytes().offset();
        for (int event = 0; event < count; event++) {
            starts[event + 1] = starts[event] + lengths.getInt(event);
        }
    }

    /** Returns how many values the event has. The next two methods then read those. */
    int open(int event) {
        if (event != openEvent) {
            findPlaces(event);
        }
        return places;
    }

    ParsedPiece pieceAt(int place) {
        return placePieces[place];
    }

    @Nullable
    Object valueAt(int place) {
        return placePieces[place].value(array, placeStarts[place]);
    }

    /** What follows the piece's number. */
    Bytes storedAt(int place) {
        int start = placeStarts[place];
        return new Bytes(array, start, placePieces[place].end(array, start) - start);
    }

    private void findPlaces(int event) {
        int place = 0;
        int at = starts[event];
        for (int usualBits = leftOut.getInt(event); at < starts[event + 1]; usualBits >>>= 1) {
            int number = (usualBits & 1) != 0 ? usual[place] : array[at++];
            ParsedPiece piece = pieces.get(number >= 0 ? number : (number & 0x7F) | array[at++] << 7);
            if (place == placeStarts.length) {
                placePieces = Arrays.copyOf(placePieces, 2 * place);
                placeStarts = Arrays.copyOf(placeStarts, 2 * place);
            }
            placePieces[place] = piece;
            placeStarts[place++] = at;
            at = piece.end(array, at);
        }
        places = place;
        openEvent = event;
    }

    Bytes text(int event) {
        Encoder out = new Encoder();
        int unclosed = 0;
        for (int place = 0; place < open(event); place++) {
            unclosed += placePieces[place].appendText(array, placeStarts[place], out);
        }
        return out.putUtf8("}".repeat(unclosed)).bytes();
    }

    void forgetGiven() {
        nested.forget();
        parsedEvent = -1;
    }

    /** Every attribute beside the required ones. */
    Map<?, ?> attributes(int event) {
        if (isInPieces(event)) {
            return new FieldMap(this, event, 0, 0, null);
        }
        if (starts[event] == starts[event + 1]) {
            return Map.of();
        }
        if (event != parsedEvent) {
            if (!(JsonValues.parse(text(event)) instanceof Map<?, ?> members)) {
                throw new IllegalStateException("the event's data is not a JSON object");
            }
            parsed = members;
            parsedEvent = event;
        }
        return parsed;
    }

    /** The members of {@code data}, with the block's amount as {@code value}. */
    Map<String, @Nullable Object> data(int event, BlockReader amounts) {
        FieldMap fields = isInPieces(event) ? new FieldMap(this, event, 0, 0, amounts) : null;
        return fields != null && fields.narrowTo("data") ? fields : copyOfData(event, amounts);
    }

    private Map<String, @Nullable Object> copyOfData(int event, BlockReader amounts) {
        Map<String, @Nullable Object> data = new LinkedHashMap<>();
        if (attributes(event).get("data") instanceof Map<?, ?> members) {
            members.forEach((name, value) -> data.put((String) name, value));
        }
        BigDecimal amount = amounts.amountOf(event);
        if (amount != null) {
            data.put(FieldMap.VALUE, amount);
        }
        return data;
    }

    private boolean isInPieces(int event) {
        return open(event) > 0 && placePieces[0].keys.length > 0;
    }
}
