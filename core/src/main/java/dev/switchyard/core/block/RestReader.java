package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads any event's {@code rest} from a block, and only those that it is asked for. */
final class RestReader {

    private static final int FIRST_PLACES = 8;

    final NestedValues nested = new NestedValues();

    private final Pieces pieces;
    private final byte[] array;

    private final StoredRests stored;

    /** Where each event's values start, and how many pieces are listed before its own. */
    private final int[] valueStarts;

    private final int[] listedStarts;

    // The values of one event, by their places: each one's piece, and where what follows its number starts.
    private int openEvent = -1;
    private int places;
    private ParsedPiece[] placePieces = new ParsedPiece[FIRST_PLACES];
    private int[] placeStarts = new int[FIRST_PLACES];

    /** The last event that was kept whole, since a job may ask for its data many times. */
    private int parsedEvent = -1;

    private Map<?, ?> parsed = Map.of();

    RestReader(Decoder in, int count, Pieces pieces) {
        this.pieces = pieces;
        stored = new StoredRests(in, count);
        array = in.array();
        valueStarts = new int[count + 1];
        listedStarts = stored.listedStarts();
        stored.lengths.getAll(valueStarts, 1, count);
        for (int event = 0, at = stored.values.offset(); event <= count; event++) {
            at += valueStarts[event];
            valueStarts[event] = at;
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

    private void findPlaces(int event) {
        places = stored.places.getIntUnlessConstant(event);
        if (places > placeStarts.length) {
            placePieces = Arrays.copyOf(placePieces, 2 * places);
            placeStarts = new int[2 * places];
        }
        stored.getPieces(event, listedStarts[event], placeStarts, 0, places);
        for (int place = 0, at = valueStarts[event]; place < places; place++) {
            ParsedPiece piece = pieces.get(placeStarts[place]);
            placePieces[place] = piece;
            placeStarts[place] = at;
            at = piece.end(array, at);
        }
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
        if (open(event) == 0) {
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
