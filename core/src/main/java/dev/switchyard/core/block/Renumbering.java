package dev.switchyard.core.block;

import java.util.Arrays;

/** From the numbers that one kind of name has in a block to those of a writer, which defines a name when it is first used. */
final class Renumbering {
    private static final int[] NONE = {};

    record OfBlock(Renumbering series, Renumbering sources, Renumbering pieces) {}

    private final Names names;
    private final long[] hashes;
    private final Numbering writer;

    /** The number of the first name. Those before it stand for themselves. */
    private final int first;

    /** What has been looked up, by number. Without it, each use is a look-up by hash. */
    private int[] known = NONE;

    Renumbering(Names names, IdentityKey.Pair key, Numbering writer, int first) {
        this.names = names;
        this.writer = writer;
        this.first = first;
        hashes = names.hashes(key);
    }

    static OfBlock of(Dictionary block, IdentityKey key, Numbering series, Numbering sources, Numbering pieces) {
        return new OfBlock(
                new Renumbering(block.series(), key.series, series, 0),
                new Renumbering(block.sources(), key.source, sources, 0),
                new Renumbering(block.pieces().definitions, key.source, pieces, 1));
    }

    /** For a block with few names, most of which will be used. The array is by number, and may have {@link Numbering#ABSENT}. */
    void remember(int[] numbers) {
        known = numbers;
    }

    /** As {@link #remember}, with none looked up yet. */
    void rememberAll() {
        known = new int[first + names.size()];
        Arrays.fill(known, Numbering.ABSENT);
    }

    void translate(int[] numbers, int from, int[] into, int at, int count) {
        int[] table = known;
        for (int i = 0; i < count; i++) {
            int number = numbers[from + i];
            int found = number < table.length ? table[number] : Numbering.ABSENT;
            into[at + i] = found != Numbering.ABSENT ? found : lookUp(number);
        }
    }

    private int lookUp(int number) {
        int found = number < first ? number : first + writer.findOrDefine(names, hashes, number - first);
        if (number < known.length) {
            known[number] = found;
        }
        return found;
    }
}
