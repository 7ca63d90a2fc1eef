package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gathers events of other blocks into a run of {@link EventBlock}s that share their numbering. */
final class BlockBuilder {
    /** Each piece is an object to the jobs that read it. */
    private static final int MOST_PIECES = 1 << 15;

    private static final int MOST_PIECE_BYTES = 2 << 20;

    /** Past this, what is known of gateways' numbers is forgotten, and learnt again from their runs. */
    private static final int MOST_KEPT_NUMBERS = 1 << 18;

    final Numbering series = new Numbering();
    final Numbering sources = new Numbering();
    EventColumns columns = new EventColumns();

    private final Numbering pieces = new Numbering();
    private final Map<Long, int[]> piecesByTable = new HashMap<>();
    private int keptNumbers;
    private Encoder out = new Encoder();
    private boolean fresh = true;

    /** Those defined so far, while it writes the {@link PieceFormat}. */
    private @Nullable Pieces olderPieces;

    /** @param pieceNumbers from what the block's columns have for a piece to its number in that dictionary */
    Renumbering.OfBlock renumbering(Dictionary names, IntUnaryOperator pieceNumbers, IdentityKey key) {
        Names definitions = names.pieces().definitions;
        return new Renumbering.OfBlock(
                new Renumbering(name -> series.findOrDefine(names.series(), key.series, name)),
                new Renumbering(name -> sources.findOrDefine(names.sources(), key.source, name)),
                new Renumbering(piece -> piece == RestColumn.WHOLE
                        ? piece
                        : 1 + pieces.findOrDefine(definitions, key.source, pieceNumbers.applyAsInt(piece) - 1)));
    }

    /** What it has {@linkplain #keepPiecesOf kept} of the numbers of a gateway's pieces. */
    int[] piecesOf(long tableId) {
        return piecesByTable.getOrDefault(tableId, Renumbering.NONE);
    }

    void keepPiecesOf(long tableId, int[] numbers) {
        keptNumbers += numbers.length - piecesOf(tableId).length;
        if (keptNumbers > MOST_KEPT_NUMBERS) {
            forgetTables();
        } else if (numbers.length > 0) {
            piecesByTable.put(tableId, numbers);
        }
    }

    private void forgetTables() {
        piecesByTable.clear();
        keptNumbers = 0;
    }

    /** About how large the block is so far. */
    int bytes() {
        return columns.bytes() + series.definedBytes() + sources.definedBytes() + pieces.definedBytes();
    }

    /** Lets go of the buffers, just after {@link #take}. The numbering goes on. */
    void shrink() {
        columns = new EventColumns();
        out = new Encoder();
        series.shrink();
        sources.shrink();
        pieces.shrink();
    }

    /**
     * Ends the block. Its bytes are valid until the next event is added.
     *
     * @param renumber whether the next block must be readable without this one
     * @param older whether release 0.6 must be able to read it. Once that is false, it stays so.
     */
    EventBlock take(boolean renumber, boolean older) {
        Bytes defined = pieces.takeDefined();
        out.truncate(0);
        if (older) {
            olderPieces = olderPieces == null || fresh ? new Pieces() : olderPieces;
            olderPieces.define(defined);
            PieceFormat.write(columns, olderPieces, out);
        } else if (columns.count > 0) {
            olderPieces = null;
            columns.write(out, true);
        }
        // One without events is alike in both formats, and a leader may write one before it knows the cluster's
        // version.
        boolean asOlder = older || columns.count == 0;
        columns.clear();
        EventBlock block =
                new EventBlock(fresh, series.takeDefined(), sources.takeDefined(), defined, out.bytes(), asOlder, null);
        fresh = renumber || isNearlyFull(older);
        if (fresh) {
            series.clear();
            sources.clear();
            pieces.clear();
            forgetTables();
        }
        return block;
    }

    private boolean isNearlyFull(boolean older) {
        return series.isNearlyFull()
                || sources.isNearlyFull()
                || pieces.size() > (older ? PieceFormat.MAX_PIECES : MOST_PIECES)
                || pieces.textBytes() > MOST_PIECE_BYTES;
    }
}
