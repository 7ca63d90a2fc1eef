package dev.switchyard.core.block;

import java.util.Arrays;

/** Events that are gathered from several blocks, under one numbering of their names, until {@link PackedRun}s are made of them. */
final class EventPool {
    final EventColumns columns = new EventColumns();
    final DistinctNames series = new DistinctNames();
    final DistinctNames sources = new DistinctNames();

    /** The columns have one more than a piece's number here. */
    final DistinctNames pieces = new DistinctNames();

    /** By what the last block's columns have for a piece, what these have; 0 if they have none. */
    private int[] pieceNumbers = {};

    /** The places that are set in that array. */
    private int[] numbered = new int[16];

    private int numberedCount;
    private int[] nameNumbers = {};

    /** Call it before rows that number their pieces otherwise than the last. */
    void forgetPieceNumbers() {
        while (numberedCount > 0) {
            pieceNumbers[numbered[--numberedCount]] = 0;
        }
    }

    /** Adds so many events that came as rows, whose places are in rising order. */
    void addRows(OpenBlock block, int[] chosen, int count) {
        int first = columns.count;
        int firstPiece = columns.rests.pieceCount();
        columns.copy(block.columns, chosen, 0, count);
        series.renumber(block.names.series(), columns.series, first, count);
        sources.renumber(block.names.sources(), columns.sources, first, count);
        renumberPieces(block, firstPiece);
    }

    /** Adds all of a packed run. It looks each name up once. */
    void addPacked(OpenBlock block) {
        int first = columns.count;
        int firstPiece = columns.rests.pieceCount();
        columns.copy(block.columns, 0, block.columns.count);
        renumber(block.names.series(), series, columns.series, first);
        renumber(block.names.sources(), sources, columns.sources, first);
        forgetPieceNumbers();
        renumberPieces(block, firstPiece);
    }

    private void renumber(Names theirs, DistinctNames own, int[] numbers, int first) {
        nameNumbers = nameNumbers.length >= theirs.size() ? nameNumbers : new int[2 * theirs.size()];
        for (int name = 0; name < theirs.size(); name++) {
            nameNumbers[name] = name;
        }
        own.renumber(theirs, nameNumbers, 0, theirs.size());
        for (int event = first; event < columns.count; event++) {
            numbers[event] = nameNumbers[numbers[event]];
        }
    }

    private void renumberPieces(OpenBlock block, int first) {
        int[] noted = columns.rests.pieces;
        for (int i = first, end = columns.rests.pieceCount(); i < end; i++) {
            int known = noted[i] < pieceNumbers.length ? pieceNumbers[noted[i]] : 0;
            noted[i] = known != 0 || noted[i] == RestColumn.WHOLE ? known : numberPiece(block, noted[i]);
        }
    }

    private int numberPiece(OpenBlock block, int noted) {
        pieceNumbers = noted < pieceNumbers.length ? pieceNumbers : Arrays.copyOf(pieceNumbers, 2 * noted);
        numbered = numberedCount < numbered.length ? numbered : Arrays.copyOf(numbered, 2 * numberedCount);
        numbered[numberedCount++] = noted;
        int inBlock = block.pieceNumber(noted);
        Names definitions = block.names.pieces().definitions;
        pieceNumbers[noted] = 1
                + pieces.number(definitions.array(), definitions.offset(inBlock - 1), definitions.length(inBlock - 1));
        return pieceNumbers[noted];
    }

    /** About how long a run of them all would be, or more. */
    int bytes() {
        return columns.bytes() + series.bytes() + sources.bytes() + pieces.bytes();
    }

    void clear() {
        columns.clear();
        series.clear();
        sources.clear();
        pieces.clear();
        forgetPieceNumbers();
    }
}
