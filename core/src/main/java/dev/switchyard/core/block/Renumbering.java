package dev.switchyard.core.block;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** From the numbers that one kind of name has in a block to those of a writer, which defines a name when it is first used. */
final class Renumbering {
    static final int[] NONE = {};

    record OfBlock(Renumbering series, Renumbering sources, Renumbering pieces) {}

    private final IntUnaryOperator lookUp;

    /** What has been looked up, by number; otherwise {@link Numbering#ABSENT}. */
    private int[] known = NONE;

    private boolean remembers;

    Renumbering(IntUnaryOperator lookUp) {
        this.lookUp = lookUp;
    }

    /** For a block whose few names will mostly be used. Without it, each use is a look-up by hash. */
    void remember(int[] knownAlready) {
        known = knownAlready;
        remembers = true;
    }

    int[] known() {
        return known;
    }

    /** Replaces so many numbers, from this place on. */
    void translate(int[] numbers, int from, int count) {
        for (int i = from; i < from + count; i++) {
            int number = numbers[i];
            int found = number < known.length ? known[number] : Numbering.ABSENT;
            numbers[i] = found != Numbering.ABSENT ? found : find(number);
        }
    }

    private int find(int number) {
        int found = lookUp.applyAsInt(number);
        if (remembers) {
            int length = known.length;
            if (number >= length) {
                known = Arrays.copyOf(known, 2 * number + 32);
                Arrays.fill(known, length, known.length, Numbering.ABSENT);
            }
            known[number] = found;
        }
        return found;
    }
}
