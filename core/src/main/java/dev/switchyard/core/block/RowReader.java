package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.RunPieces;
import dev.switchyard.protocol.cloudevents.RestPacker;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a run of rows in {@link EventFormat} into an {@link OpenBlock}, in one pass. It checks all but the text of their names,
 * which a leader does once for each. It learns from what it reads, so each thread keeps one.
 */
public final class RowReader {
    // Whose table a piece's number is from, as the lowest bit of its key.
    private static final int SENT = 0;
    private static final int OWN = 1;

    private final RecentNames recentSeries = new RecentNames();
    private final RecentNames recentSources = new RecentNames();
    private final IdPacker ids = new IdPacker();

    /** For the rests that come as text. */
    private @Nullable RestPacker packer;

    /** By its key, each piece's number in the block; 0 if it has none. */
    private int[] pieceNumbers = {};

    /** The reverse, from number 1 on. */
    private int[] pieceKeys = new int[8];

    private int pieceCount;

    /** Throws {@link MalformedException} if the run is cut short. */
    void read(Bytes rows, OpenBlock into) {
        into.clear();
        for (; pieceCount > 0; pieceCount--) {
            pieceNumbers[pieceKeys[pieceCount - 1]] = 0;
        }
        if (packer != null && packer.pieces.isCrowded()) {
            packer = null;
        }
        EventReader event = new EventReader(rows);
        EventColumns columns = into.columns;
        while (event.next()) {
            noteNames(event, columns.count);
            columns.add(0, 0, event.timeNanos(), event.value());
            if (!addId(event, columns.ids) || !event.hasValidValueAndRest()) {
                into.invalid.set(columns.count - 1);
            }
            addRest(event, columns.rests);
        }
        recentSeries.number(rows.array(), columns.count, into.names.series(), columns.series);
        recentSources.number(rows.array(), columns.count, into.names.sources(), columns.sources);
        numberPieces(columns.rests.pieces, columns.rests.pieceCount());
        definePieces(event.pieces(), into.names.pieces());
    }

    private void noteNames(EventReader event, int row) {
        event.requireWholeNames();
        recentSeries.note(row, event.keyOffset(), event.seriesLength());
        recentSources.note(row, event.sourceKeyOffset(), event.sourceKeyLength());
    }

    /** Returns whether it is valid. */
    private boolean addId(EventReader event, IdColumn column) {
        if (event.hasPackedId()) {
            column.addUuid(event.array(), event.idOffset());
            return true;
        }
        return ids.add(event.array(), event.idOffset(), event.idLength(), column).hasOnlyValidIds
                || EventReader.isTextId(event.array(), event.idOffset(), event.idLength());
    }

    /** Its pieces get their keys, in the place of their numbers. */
    private void addRest(EventReader event, RestColumn rests) {
        if (event.hasPackedRest() || event.restLength() == 0) {
            rests.addPacked(event.array(), event.restOffset(), event.restLength(), SENT);
        } else {
            addText(event.array(), event.restOffset(), event.restLength(), rests);
        }
    }

    private void addText(byte[] json, int from, int length, RestColumn rests) {
        packer = packer == null ? new RestPacker(new PieceTable(0)) : packer;
        Bytes packed = length <= EventFormat.MAX_REST_BYTES ? packer.pack(json, from, length) : Bytes.EMPTY;
        if (packed.isEmpty()) {
            rests.addWhole(json, from, length);
        } else {
            rests.addPacked(packed.array(), 0, packed.length(), OWN);
        }
    }

    private void numberPieces(int[] keys, int count) {
        for (int i = 0; i < count; i++) {
            int key = keys[i];
            int number = key < pieceNumbers.length ? pieceNumbers[key] : 0;
            keys[i] = number != 0 || key == RestColumn.WHOLE ? number : numberPiece(key);
        }
    }

    private int numberPiece(int key) {
        pieceNumbers = key < pieceNumbers.length ? pieceNumbers : Arrays.copyOf(pieceNumbers, 2 * key + 2);
        pieceKeys = pieceCount < pieceKeys.length ? pieceKeys : Arrays.copyOf(pieceKeys, 2 * pieceCount);
        pieceKeys[pieceCount] = key;
        pieceNumbers[key] = ++pieceCount;
        return pieceCount;
    }

    /** Only now, since a run's own definitions follow its last event. */
    private void definePieces(@Nullable RunPieces sent, Pieces into) {
        for (int i = 0; i < pieceCount; i++) {
            int number = pieceKeys[i] / 2;
            if (pieceKeys[i] % 2 == OWN) {
                into.add(Objects.requireNonNull(packer).pieces.definition(number));
            } else if (sent != null) {
                into.add(sent.definition(number));
            } else {
                throw new MalformedException("a run lacks the pieces of its events");
            }
        }
    }
}
