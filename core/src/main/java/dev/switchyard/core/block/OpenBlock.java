package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventWriter;
import java.util.BitSet;

/** One run's events in arrays, with the names that they use. It may lean on the run's own array. It is used again for one run after another. */
final class OpenBlock {
    final Dictionary names = Dictionary.empty();
    final EventColumns columns = new EventColumns();

    /** For a packed run that was joined of several. */
    final EventColumns part = new EventColumns();

    /** Its ids as they were sent, once it has been read for judging. */
    final IdentityParts spelledIds = new IdentityParts();

    final RowPieces rowPieces = new RowPieces(names.pieces());

    /** Whether the columns have the keys of {@link RowPieces}, in the place of numbers. */
    boolean hasPieceKeys;

    /** The rows that break a limit. */
    final BitSet invalid = new BitSet();

    void clear() {
        names.clear();
        columns.clear();
        invalid.clear();
        spelledIds.clear();
        rowPieces.clear();
        hasPieceKeys = false;
    }

    /** From what the columns have for a piece to its number among the names. */
    int pieceNumber(int noted) {
        return hasPieceKeys ? rowPieces.number(noted) : noted;
    }

    /** Appends an event as a row that needs nothing else. */
    void writeRow(int event, Encoder out) {
        EventWriter row = new EventWriter().begin(out, columns.timesNanos[event]);
        row.endSeries(out.putRaw(names.series().get(columns.series[event])).size());
        row.endSource(out.putRaw(names.sources().get(columns.sources[event])).size());
        out.putVarint(columns.ids.storedLength(event)).putRaw(columns.ids.spelled(event));
        row.putValue(out, columns.amount(event));
        columns.rests.appendText(event, noted -> names.pieces().plain(pieceNumber(noted)), out);
        row.end(out);
    }

    /** About the length of that row. No block takes much more for the event, though it be alone there. */
    int rowBytes(int event) {
        int bytes = EventFormat.HEAD_BYTES
                + names.series().length(columns.series[event])
                + names.sources().length(columns.sources[event])
                + 1
                + columns.ids.form(event).spelledBytes
                + columns.rests.values.length(event);
        for (int place = columns.rests.starts[event]; place < columns.rests.starts[event + 1]; place++) {
            int piece = pieceNumber(columns.rests.pieces[place]);
            bytes += piece == RestColumn.WHOLE ? 0 : names.pieces().definitions.length(piece - 1);
        }
        return bytes;
    }
}
