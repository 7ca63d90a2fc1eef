package dev.switchyard.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of the {@link Piece}s that a run's packed rests use. Each run carries its own, so it means the same to any
 * leader, however it is resent, divided or relayed. They are read only if a leader does not know them yet. For one thread.
 *
 * <pre>
 * head            as long as an event's: the {@link PieceTable}'s id, a zero, and {@link EventFormat#PIECES_FOLLOW}
 * for each piece  its varint number, in rising order, and its definition as bytes
 * </pre>
 */
public final class RunPieces implements PieceDefinitions {
    private final long tableId;
    private final Bytes listed;
    private int[] numbers = {};
    private int[] offsets = {};
    private int count;
    private @Nullable Piece[] parsed = {};

    RunPieces(long tableId, Bytes listed) {
        this.tableId = tableId;
        this.listed = listed;
    }

    @Override
    public long tableId() {
        return tableId;
    }

    @Override
    public Bytes definition(int number) {
        Decoder in = new Decoder(listed);
        int place = placeOf(number);
        in.moveTo(offsets[place]);
        return in.getBytes();
    }

    /** The JSON that a {@link PackedRest} stands for. */
    public Bytes unpack(byte[] events, int from, int length) {
        Encoder out = new Encoder(2 * length + 128);
        int unclosed = 0;
        for (int at = from; PackedRest.hasValueAt(events, at, from + length); at = PackedRest.next(events, at)) {
            Piece piece = piece(PackedRest.piece(PackedRest.headAt(events, at)));
            unclosed += piece.appendText(events, at + PackedRest.HEAD_BYTES, out);
        }
        return out.putUtf8("}".repeat(unclosed)).bytes();
    }

    private Piece piece(int number) {
        int place = placeOf(number);
        Piece piece = parsed[place];
        if (piece == null) {
            piece = new Piece(definition(number));
            parsed[place] = piece;
        }
        return piece;
    }

    private int placeOf(int number) {
        try {
            if (count == 0) {
                index();
            }
        } catch (MalformedException e) {
            // A leader takes that to mean that nothing of the run was added.
            throw new IllegalStateException("a run's pieces are damaged", e);
        }
        int place = Arrays.binarySearch(numbers, 0, count, number);
        if (place < 0) {
            throw new IllegalStateException("a run lacks the definition of its piece " + number);
        }
        return place;
    }

    private void index() {
        for (Decoder in = new Decoder(listed); in.hasMore(); in.skip(in.getInt())) {
            if (count == numbers.length) {
                numbers = Arrays.copyOf(numbers, 2 * count + 64);
                offsets = Arrays.copyOf(offsets, numbers.length);
            }
            numbers[count] = in.getInt();
            offsets[count++] = in.position();
        }
        parsed = new Piece[count];
    }
}
