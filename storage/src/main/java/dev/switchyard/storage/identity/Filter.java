package dev.switchyard.storage.identity;

/**
 * The shape of a volume's filter, a homogeneous ribbon (Dillinger and Walzer, 2021). A fingerprint names a place in a
 * row of bits, and a pattern of the 64 bits from there on. The row is solved so that the pattern of every identity in
 * the volume covers an even number of ones, which holds for half of all others.
 *
 * <p>So each row halves the false matches, whichever other rows there are, and a replica holds as many as it has memory
 * for. Two rows make a layer, in which their words alternate.
 *
 * @param slices equal ranges of fingerprints, which are solved apart
 * @param wordsEach of one row in one slice
 */
record Filter(int slices, int wordsEach) {
    static final int LAYERS = 8;
    /** A word of each of a layer's rows. */
    static final int PAIR_BYTES = 2 * Long.BYTES;

    /** With fewer, crowded places would match everything. See {@code journal/identities-for-a-day.md}. */
    private static final double PLACES_EACH = 1.11;

    static Filter of(long entries, int slices) {
        return new Filter(slices, 2 + (int) (entries * PLACES_EACH / slices / Long.SIZE));
    }

    static long pattern(long high, int low) {
        return high << Integer.SIZE | Integer.toUnsignedLong(low) | 1;
    }

    int slice(long high) {
        return SegmentFormat.block(high, slices);
    }

    /** Within its slice, and never in the last word. */
    int place(long high) {
        long within = ((high >>> Integer.SIZE) * slices) & 0xffff_ffffL;
        return (int) ((within * (wordsEach - 1) * Long.SIZE) >>> Integer.SIZE);
    }

    int sliceBytes() {
        return wordsEach * PAIR_BYTES;
    }

    long layerBytes() {
        return (long) slices * sliceBytes();
    }
}
