package dev.switchyard.core.block;

import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/**
 * Leaves out the numbers of pieces that stand at the same place in event after event. Beside a decimal or a few hex digits,
 * they would be a quarter of the bytes. A place's usual piece is the first such that it has in a block.
 */
final class UsualPieces {
    /** Later values of an event have none. */
    static final int PLACES = 8;

    private final int[] byPlace = new int[PLACES];
    private int place;

    /** A bit for each place of the present event that has its usual piece. */
    private int leftOut;

    void beginEvent() {
        place = 0;
        leftOut = 0;
    }

    void nextPlace() {
        place++;
    }

    /** Returns where the number ends. Call {@link #used} if the value then fits the piece. */
    int putNumber(int piece, byte[] out, int at) {
        return isLeftOut(piece) ? at : Encoder.putVarintAt(out, at, piece);
    }

    void used(int piece) {
        if (isLeftOut(piece)) {
            byPlace[place] = piece;
            leftOut |= 1 << place;
        }
    }

    private boolean isLeftOut(int piece) {
        return place < PLACES && (byPlace[place] == piece || byPlace[place] == NewPieces.NONE);
    }

    int leftOut() {
        return leftOut;
    }

    /** Ends the block. */
    void writeTo(Encoder out) {
        for (int piece : byPlace) {
            out.putVarint(piece);
        }
        Arrays.fill(byPlace, NewPieces.NONE);
    }
}
