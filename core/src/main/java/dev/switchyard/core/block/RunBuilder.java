package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Gathers events of other blocks into one {@link PackedRun} after another. */
final class RunBuilder {
    private final EventColumns columns = new EventColumns();
    private final DistinctNames series = new DistinctNames();
    private final DistinctNames sources = new DistinctNames();
    private final DistinctNames pieces = new DistinctNames();

    /** By what the last block's columns have for a piece, its number here; 0 if it has none. */
    private int[] pieceNumbers = {};

    /** The places that are set in that array. */
    private int[] numbered = new int[16];

    private int numberedCount;
    private int weight;

    /** Call it before a block that numbers its pieces otherwise than the last. */
    void forgetPieceNumbers() {
        while (numberedCount > 0) {
            pieceNumbers[numbered[--numberedCount]] = 0;
        }
    }

    /**
     * @param chosen has so many events' places in the block, in rising order, from {@code from} on
     * @param rowBytes see {@link PackedRun#weight}
     */
    void add(OpenBlock block, int[] chosen, int from, int count, int rowBytes) {
        int first = columns.count;
        int firstPiece = columns.rests.pieceCount();
        columns.copy(block.columns, chosen, from, count);
        series.renumber(block.names.series(), columns.series, first, count);
        sources.renumber(block.names.sources(), columns.sources, first, count);
        int[] noted = columns.rests.pieces;
        for (int i = firstPiece, end = columns.rests.pieceCount(); i < end; i++) {
            int known = noted[i] < pieceNumbers.length ? pieceNumbers[noted[i]] : 0;
            noted[i] = known != 0 || noted[i] == RestColumn.WHOLE ? known : numberPiece(block, noted[i]);
        }
        weight += rowBytes;
    }

    private int numberPiece(OpenBlock block, int noted) {
        pieceNumbers = noted < pieceNumbers.length ? pieceNumbers : Arrays.copyOf(pieceNumbers, 2 * noted);
        numbered = numberedCount < numbered.length ? numbered : Arrays.copyOf(numbered, 2 * numberedCount);
        numbered[numberedCount++] = noted;
        int inBlock = block.pieceNumber(noted);
        pieceNumbers[noted] = 1 + pieces.number(block.names.pieces().definitions.get(inBlock - 1));
        return pieceNumbers[noted];
    }

    boolean isEmpty() {
        return columns.count == 0;
    }

    int weight() {
        return weight;
    }

    /** About how long the run is so far. */
    int bytes() {
        return columns.bytes() + series.bytes() + sources.bytes() + pieces.bytes();
    }

    /** Ends the run, in a new array. */
    Bytes take(Encoder scratch) {
        scratch.truncate(0);
        columns.write(scratch, false);
        Bytes run = PackedRun.encode(
                EventBlock.of(true, series.take(), sources.take(), pieces.take(), scratch.bytes()), weight);
        columns.clear();
        forgetPieceNumbers();
        weight = 0;
        return run;
    }
}
