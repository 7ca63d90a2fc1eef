package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers adjustments and records each once, however often it is offered. All that it knows is in the store, so it takes
 * no memory, and a snapshot of the store holds it. Only the ledger's thread uses it.
 */
public final class AdjustmentBook {
    private final SortedStore store;
    private long newest;

    public AdjustmentBook(SortedStore store) {
        this.store = store;
        newest = AdjustmentKeys.number(store.get(AdjustmentKeys.NEWEST));
    }

    /** @param leastPosition new positions lie above it */
    public void take(AdjustmentSlice slice, long timeS, long leastPosition) {
        AdjustmentSlice.Basis basis = slice.basis();
        if (!new RestateOrder(store).admits(slice, timeS)
                || new RestateRuns(store).take(slice)
                || new RestatedSpans(store).take(slice, newest)
                || new LostCorrections(store).take(basis)
                || new Restaters(store).take(slice)
                || new StaleBackfills(store).take(basis)) {
            return;
        }
        boolean restating = basis.partition() == AdjustmentSlice.Basis.RESTATING;
        if (!restating && !basis.follows(view().standing(basis.partition()))) {
            return;
        }
        Bytes list = assemble(slice);
        if (list.isEmpty()) {
            return;
        }
        for (AdjustmentBlock block : new Decoder(list).getList(AdjustmentBlock::read)) {
            if (block.size() == 0) {
                new StaleBackfills(store).noteDropped(block);
            } else if (!restating || !isOvertaken(block, basis.from())) {
                put(block.numbered(Math.max(newest, leastPosition) + 1, timeS));
            }
        }
        if (!restating) {
            BackfillCursor moved = view().cursor(basis.partition()).after(basis);
            store.put(
                    AdjustmentKeys.cursor(basis.partition()),
                    moved.write(new Encoder()).bytes());
        }
        if (!slice.finding().isEmpty()) {
            store.put(AdjustmentKeys.FINDING, slice.finding());
        }
    }

    /** The last that came with a list; empty if none has. */
    public Bytes finding() {
        return store.get(AdjustmentKeys.FINDING);
    }

    /** The slice's whole list; empty until all of it is here. It also drops what abandoned attempts have left. */
    private Bytes assemble(AdjustmentSlice slice) {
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

    /** Whether the rows from which this difference was taken have changed since, in a way that makes it wrong. */
    private boolean isOvertaken(AdjustmentBlock restated, long seenPosition) {
        List<AdjustmentBlock> later = view().of(restated.window(), restated.bucket(), seenPosition);
        return !later.isEmpty() && (!restated.onlyAdds() || later.stream().anyMatch(AdjustmentBlock::restated));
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
    }

    /** The serial of the partition's last entry whose backfills are recorded; 0 if none is. */
    public long cursor(int partition) {
        return view().cursor(partition).serial();
    }

    public AdjustmentView view() {
        return new AdjustmentView(store, newest);
    }
}
