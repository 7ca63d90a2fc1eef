package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Numbers and stores adjustments, and keeps each log's {@link BackfillCursor}. All that it knows is in the store, so it takes
 * no memory, and a snapshot of the store holds it. Only the ledger's thread uses it.
 */
public final class AdjustmentBook {
    private final SortedStore store;
    private final BooleanSupplier keepsFolds;
    private long newest;

    /** It keeps no {@link Folds}. */
    public AdjustmentBook(SortedStore store) {
        this(store, () -> false);
    }

    /** @param keepsFolds once true it must stay so, since a fold has to hold every block between its ends */
    public AdjustmentBook(SortedStore store, BooleanSupplier keepsFolds) {
        this.keepsFolds = keepsFolds;
        this.store = store;
        newest = AdjustmentKeys.number(store.get(AdjustmentKeys.NEWEST));
    }

    /**
     * Gives a block the next positions. An empty one is only noted, since another build may make rows of its events.
     *
     * @param leastPosition new positions lie above it
     */
    public void add(AdjustmentBlock block, long timeS, long leastPosition) {
        if (block.size() == 0) {
            store.put(
                    AdjustmentKeys.dropped(block.window(), block.bucket()),
                    block.write(new Encoder()).bytes());
        } else {
            put(block.numbered(Math.max(newest, leastPosition) + 1, timeS));
        }
    }

    /** Adds a step's leeway to the account, and says so, unless another step has used some since this one was judged. */
    public boolean use(List<Leeway> used) {
        if (!used.stream().allMatch(each -> each.steps() == before(each).steps() + 1)) {
            return false;
        }
        used.forEach(each -> store.put(
                AdjustmentKeys.leeway(each.window(), each.bucket()),
                before(each).plus(each).write(new Encoder()).bytes()));
        return true;
    }

    private Leeway before(Leeway next) {
        Bytes stored = store.get(AdjustmentKeys.leeway(next.window(), next.bucket()));
        return stored.isEmpty()
                ? new Leeway(next.window(), next.bucket(), 0, Bytes.EMPTY)
                : Leeway.read(new Decoder(stored));
    }

    /** Moves a log's cursor past the step that this slice has completed. */
    public void pass(AdjustmentSlice last) {
        int partition = last.basis().partition();
        store.put(
                AdjustmentKeys.cursor(partition),
                view().cursor(partition)
                        .after(last.basis())
                        .write(new Encoder())
                        .bytes());
        if (!last.finding().isEmpty()) {
            store.put(AdjustmentKeys.FINDING, last.finding());
        }
    }

    /** Sets the cursor of a log that has no backfill yet. */
    public void beginAfter(int partition, long serial) {
        store.put(
                AdjustmentKeys.cursor(partition),
                new BackfillCursor(serial, 0, 0).write(new Encoder()).bytes());
    }

    /** The last that came with a list; empty if none has. */
    public Bytes finding() {
        return store.get(AdjustmentKeys.FINDING);
    }

    /** The slice's whole list; empty until all of it is here. It also drops what abandoned attempts have left. */
    public Optional<AdjustmentList> assemble(AdjustmentSlice slice) {
        return Optional.of(join(slice)).filter(list -> !list.isEmpty()).map(AdjustmentList::decode);
    }

    private Bytes join(AdjustmentSlice slice) {
        int partition = slice.basis().partition();
        byte[] key = AdjustmentKeys.staged(partition, slice.attempt(), slice.number());
        if (!slice.last()) {
            store.put(key, slice.bytes());
            return Bytes.EMPTY;
        }
        if (slice.number() == 0) {
            return slice.bytes();
        }
        // They are read twice, so that the list is in memory once. Release 0.3 logged some of 16 MiB for each window
        // size.
        byte[] first = AdjustmentKeys.staged(partition, slice.attempt(), 0);
        List<Integer> lengths = new ArrayList<>();
        store.scan(first, key, earlier -> lengths.add(earlier.length()));
        if (lengths.size() != slice.number()) {
            return Bytes.EMPTY;
        }
        Encoder list = new Encoder(lengths.stream().reduce(slice.bytes().length(), Integer::sum));
        store.scan(first, key, earlier -> {
            list.putRaw(earlier);
            return true;
        });
        store.delete(
                AdjustmentKeys.staged(partition, Long.MIN_VALUE, 0),
                AdjustmentKeys.staged(partition + 1, Long.MIN_VALUE, 0));
        return list.putRaw(slice.bytes()).bytes();
    }

    /** Stores a block that has its positions, which must lie above all others. */
    public void put(AdjustmentBlock block) {
        newest = block.lastPosition();
        Bytes position = AdjustmentKeys.value(newest);
        store.put(
                AdjustmentKeys.block(newest),
                block.write(new Encoder(block.bytes() + 256)).bytes());
        store.put(AdjustmentKeys.inBucket(block.bucket(), newest), position);
        store.put(AdjustmentKeys.inWindow(block.window(), block.bucket(), newest), position);
        store.put(AdjustmentKeys.NEWEST, position);
        if (keepsFolds.getAsBoolean()) {
            new Folds(store).add(block);
        }
    }

    public AdjustmentView view() {
        return new AdjustmentView(store, newest);
    }
}
