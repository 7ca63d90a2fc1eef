package dev.switchyard.core.adjustment;

import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sum of consecutive backfills of each window and bucket, so that a reader of totals takes one block for any number
 * of them. A fold is stored as a block that spans their positions. It holds nothing that they do not, so a reader can always pass
 * it over and take them. A restated block ends a fold, since its place in the order matters.
 */
record Folds(SortedStore store) {
    /** Adding to a fold rewrites it. So that a trickle of backfills costs little, a larger one takes only blocks of its own order. */
    private static final int SMALL_BYTES = 2048;

    private static final int MOST_RATIO = 8;
    private static final int MOST_BYTES = 1 << 20;

    /** In a key, it puts the fold that may still grow after those that have ended. */
    private static final long OPEN = Long.MAX_VALUE;

    /** Call it for every block, once that is stored. */
    void add(AdjustmentBlock block) {
        byte[] key = AdjustmentKeys.fold(block.window(), block.bucket(), OPEN);
        Bytes stored = store.get(key);
        if (stored.isEmpty() && block.restated()) {
            return;
        }
        AdjustmentBlock open = stored.isEmpty() ? null : AdjustmentBlock.read(new Decoder(stored));
        AdjustmentBlock grown = open == null || open.restated() || block.restated() ? null : grown(open, block);
        // A single block is only noted, since most never get a second.
        put(key, grown != null ? grown : block.narrowedTo(Bytes.EMPTY));
        // After that, or a reader could find one fold under both keys.
        if (grown == null && open != null && !open.rows().isEmpty()) {
            put(AdjustmentKeys.fold(open.window(), open.bucket(), open.position()), open);
        }
    }

    /** Null if the block must begin another fold. */
    private @Nullable AdjustmentBlock grown(AdjustmentBlock open, AdjustmentBlock next) {
        Bytes rows = !open.rows().isEmpty()
                ? open.rows()
                : AdjustmentBlock.read(new Decoder(store.get(AdjustmentKeys.block(open.lastPosition()))))
                        .rows();
        long span = next.lastPosition() - open.position() + 1;
        if (rows.length()
                        > Math.max(SMALL_BYTES, (long) MOST_RATIO * next.rows().length())
                || rows.length() + next.rows().length() > MOST_BYTES
                || span > Integer.MAX_VALUE) {
            return null;
        }
        RowTable sum = new RowTable();
        sum.addAll(rows);
        sum.addAll(next.rows());
        return new AdjustmentBlock(
                open.position(),
                (int) span,
                next.atS(),
                next.window(),
                next.bucket(),
                false,
                next.version(),
                sum.encode(),
                Bytes.EMPTY,
                null);
    }

    private void put(byte[] key, AdjustmentBlock fold) {
        store.put(key, fold.write(new Encoder(fold.bytes() + 64)).bytes());
    }

    /** Shows the visitor one bucket's in the windows from the first until a time, that lie wholly between two positions. */
    void visit(
            Window first,
            long afterPosition,
            long untilS,
            int bucket,
            long throughPosition,
            Predicate<AdjustmentBlock> visitor) {
        store.scan(
                AdjustmentKeys.fold(first, bucket, afterPosition + 1),
                AdjustmentKeys.fold(new Window(first.sizeS(), untilS), bucket, 0),
                stored -> {
                    AdjustmentBlock fold = AdjustmentBlock.read(new Decoder(stored));
                    boolean usable = !fold.rows().isEmpty()
                            && fold.lastPosition() <= throughPosition
                            && (fold.position() > afterPosition
                                    || !fold.window().equals(first));
                    return !usable || visitor.test(fold);
                });
    }
}
