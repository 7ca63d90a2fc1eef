package dev.switchyard.core.adjustment;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The adjustments up to one position. It never changes, and any thread may read it. */
public record AdjustmentView(SortedStore store, long newest) {
    public static final int PAGE_BYTES = 2 << 20;

    /** @param next the position to ask after for the next page */
    public record Page(List<Adjustment> adjustments, long next) {}

    public AdjustmentView through(long position) {
        return new AdjustmentView(store, Math.min(newest, position));
    }

    /** As the store has it now, so only for the ledger's thread. */
    public BackfillCursor cursor(int partition) {
        return BackfillCursor.decode(store.get(AdjustmentKeys.cursor(partition)));
    }

    /** By log, of at least that many. Likewise only for the ledger's thread. */
    public List<BackfillCursor> cursors(int knownLogs) {
        // A new log's backfills can be here before its split is. A recount that passed over that log would take them
        // back.
        int logs = knownLogs;
        while (hasCursorFrom(logs)) {
            logs *= 2;
        }
        return IntStream.range(0, logs).mapToObj(this::cursor).toList();
    }

    /** Whether this log or a later one has a cursor. Likewise only for the ledger's thread. */
    public boolean hasCursorFrom(int partition) {
        boolean[] found = {false};
        store.scan(AdjustmentKeys.cursor(partition), AdjustmentKeys.cursor(Integer.MAX_VALUE), cursor -> {
            found[0] = true;
            return false;
        });
        return found[0];
    }

    /** Whether some log's backfills have left the bucket behind. Likewise only for the ledger's thread. */
    public boolean isHeld(int bucket) {
        boolean[] found = {false};
        store.scan(AdjustmentKeys.cursor(0), AdjustmentKeys.cursor(Integer.MAX_VALUE), cursor -> {
            found[0] = BackfillCursor.decode(cursor).held().containsKey(bucket);
            return !found[0];
        });
        return found[0];
    }

    /** A null tenant means all. The page may hold fewer than the limit, and is empty only if there are no more. */
    public Page page(long afterPosition, @Nullable String tenant, int limit) {
        List<Adjustment> found = new ArrayList<>();
        long[] bytes = {0};
        BooleanSupplier hasRoom = () -> found.size() < limit && bytes[0] < PAGE_BYTES;
        visit(afterPosition, tenant, block -> {
            int before = found.size();
            found.addAll(block.adjustments(afterPosition, tenant, limit - before, PAGE_BYTES));
            bytes[0] += found.size() > before ? block.bytes() : 0;
            return hasRoom.getAsBoolean();
        });
        return new Page(
                found,
                hasRoom.getAsBoolean()
                        ? Math.max(afterPosition, newest)
                        : found.get(found.size() - 1).position());
    }

    /** The next blocks of a backup. None means that there are no more. */
    public List<AdjustmentBlock> blocksAfter(long position) {
        List<AdjustmentBlock> found = new ArrayList<>();
        long[] bytes = {0};
        visit(position, null, block -> {
            found.add(block);
            bytes[0] += block.bytes();
            return bytes[0] < PAGE_BYTES;
        });
        return found;
    }

    /** By position. With a tenant, only the blocks of its bucket. */
    public void visit(long afterPosition, @Nullable String tenant, Predicate<AdjustmentBlock> visitor) {
        if (afterPosition >= newest) {
            return;
        }
        if (tenant == null) {
            store.scan(
                    AdjustmentKeys.block(afterPosition + 1),
                    AdjustmentKeys.block(newest + 1),
                    stored -> visitor.test(AdjustmentBlock.read(new Decoder(stored))));
        } else {
            visitBucket(afterPosition, Partitioner.bucket(tenant), visitor);
        }
    }

    /** By position. */
    public void visitBucket(long afterPosition, int bucket, Predicate<AdjustmentBlock> visitor) {
        if (afterPosition < newest) {
            visitListed(
                    AdjustmentKeys.inBucket(bucket, afterPosition + 1),
                    AdjustmentKeys.inBucket(bucket, newest + 1),
                    visitor);
        }
    }

    /** One window's blocks in one bucket, after a position and in order. */
    public List<AdjustmentBlock> of(Window window, int bucket, long afterPosition) {
        List<AdjustmentBlock> found = new ArrayList<>();
        visitListed(
                AdjustmentKeys.inWindow(window, bucket, afterPosition + 1),
                AdjustmentKeys.inWindow(window, bucket, Long.MAX_VALUE),
                found::add);
        return found;
    }

    /**
     * Shows the visitor one bucket's blocks in the windows from the first until a time, by window and then by position.
     *
     * @param afterPosition for the first window
     */
    public void visit(Window first, long afterPosition, long untilS, int bucket, Predicate<AdjustmentBlock> visitor) {
        if (newest > 0 && first.startS() < untilS) {
            visitListed(
                    AdjustmentKeys.inWindow(first, bucket, afterPosition + 1),
                    AdjustmentKeys.inWindow(new Window(first.sizeS(), untilS), bucket, 0),
                    visitor);
        }
    }

    /** Likewise, with {@link Folds} in the place of their blocks. Those are good for nothing but adding their rows. */
    public void visitFolded(
            Window first, long afterPosition, long untilS, int bucket, Predicate<AdjustmentBlock> visitor) {
        if (newest == 0 || first.startS() >= untilS) {
            return;
        }
        byte[][] from = {AdjustmentKeys.inWindow(first, bucket, afterPosition + 1)};
        boolean[] wanted = {true};
        Predicate<AdjustmentBlock> each = block -> wanted[0] = visitor.test(block);
        new Folds(store).visit(first, afterPosition, untilS, bucket, newest, fold -> {
            visitListed(from[0], AdjustmentKeys.inWindow(fold.window(), bucket, fold.position()), each);
            from[0] = AdjustmentKeys.inWindow(fold.window(), bucket, fold.lastPosition() + 1);
            return wanted[0] && each.test(fold);
        });
        if (wanted[0]) {
            visitListed(from[0], AdjustmentKeys.inWindow(new Window(first.sizeS(), untilS), bucket, 0), each);
        }
    }

    /** Shows the visitor all blocks of the windows from the first until a time, with the {@linkplain AdjustmentBlock#empty empty} ones. */
    public void visitWithEmpty(Window first, long untilS, Consumer<AdjustmentBlock> visitor) {
        Predicate<AdjustmentBlock> each = block -> {
            visitor.accept(block);
            return true;
        };
        BucketSet.ALL.stream().forEach(bucket -> visit(first, 0, untilS, bucket, each));
        if (first.startS() < untilS) {
            store.scan(
                    AdjustmentKeys.dropped(first, 0),
                    AdjustmentKeys.dropped(new Window(first.sizeS(), untilS), 0),
                    stored -> each.test(AdjustmentBlock.read(new Decoder(stored))));
        }
    }

    /** Of the buckets that have used any, as the store has it now. */
    public List<Leeway> leeway(Window window, BucketSet buckets) {
        return buckets.stream()
                .mapToObj(bucket -> store.get(AdjustmentKeys.leeway(window, bucket)))
                .filter(stored -> !stored.isEmpty())
                .map(stored -> Leeway.read(new Decoder(stored)))
                .toList();
    }

    private void visitListed(byte[] from, byte[] until, Predicate<AdjustmentBlock> visitor) {
        store.scan(from, until, listed -> {
            long position = AdjustmentKeys.number(listed);
            return position > newest
                    || visitor.test(AdjustmentBlock.read(new Decoder(store.get(AdjustmentKeys.block(position)))));
        });
    }
}
