package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.cloudevents.RestPacker;
import org.jspecify.annotations.Nullable;

/**
 * Turns a run of rows in {@link EventFormat} into an {@link OpenBlock}, in one pass. It checks all but the text of their names,
 * which a leader does once for each. It learns from what it reads, so each thread keeps one.
 */
public final class RowReader {
    private final IdPacker ids = new IdPacker();

    /** For the rests that come as text. */
    private @Nullable RestPacker packer;

    /**
     * Leaves names and ids where they are in the rows, so each event has names of its own. Throws {@link MalformedException} if the
     * run is cut short.
     *
     * @param pieces with which its rests are packed; null if the run ends with their definitions, or needs none
     */
    void read(Bytes rows, @Nullable PieceTable pieces, OpenBlock into) {
        into.clear();
        if (packer != null && packer.pieces.isCrowded()) {
            packer = null;
        }
        EventReader event = new EventReader(rows);
        EventColumns columns = into.columns;
        boolean anyPacked = false;
        boolean anyText = false;
        into.spelledIds.leanOn(rows.array());
        for (int row = 0; event.next(); row++) {
            noteNames(event, row, into);
            columns.add(row, row, event.timeNanos(), event.value());
            into.spelledIds.note(event.idOffset(), event.idLength(), event.storedIdLength());
            if (!addId(event, columns.ids) || !event.hasValidValueAndRest()) {
                into.invalid.set(row);
            }
            anyPacked |= event.hasPackedRest();
            if (event.hasPackedRest() || event.restLength() == 0) {
                columns.rests.addPacked(event.array(), event.restOffset(), event.restLength(), RowPieces.SENT);
            } else {
                addText(event.array(), event.restOffset(), event.restLength(), columns.rests);
                anyText = true;
            }
        }
        into.hasPieceKeys = true;
        into.rowPieces.use(
                pieces != null ? pieces : event.pieces(), anyPacked, anyText && packer != null ? packer.pieces : null);
        into.names.series().leanOn(rows.array(), columns.count);
        into.names.sources().leanOn(rows.array(), columns.count);
    }

    private static void noteNames(EventReader event, int row, OpenBlock into) {
        event.requireWholeNames();
        into.names.series().note(row, event.keyOffset(), event.seriesLength());
        into.names.sources().note(row, event.sourceKeyOffset(), event.sourceKeyLength());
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

    private void addText(byte[] json, int from, int length, RestColumn rests) {
        packer = packer == null ? new RestPacker(new PieceTable(0)) : packer;
        Bytes packed = length <= EventFormat.MAX_REST_BYTES ? packer.pack(json, from, length) : Bytes.EMPTY;
        if (packed.isEmpty()) {
            rests.addWhole(json, from, length);
        } else {
            rests.addPacked(packed.array(), 0, packed.length(), RowPieces.OWN);
        }
    }
}
