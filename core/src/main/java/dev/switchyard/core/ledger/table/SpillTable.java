package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.HeapRun;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.RunPart;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Any number of rows, as runs that it shares with other tables. Nothing is added up until the table is read or has grown
 * large, when its {@link RowSpace} merges runs into a file on another thread. How rows lie differs between replicas, and no
 * answer depends on it.
 */
public final class SpillTable {
    private static final int OWN_BYTES = 300;
    private static final int LEAST_INDEXED_BYTES = 8 * 1024;

    final boolean shadow;
    private final RowSpace space;
    private final long number;

    /** Small blocks. It is only ever appended to, so what {@link #rows} gave out stays as it was. */
    private Encoder loose = new Encoder(0);

    private @Nullable LooseIndex looseIndex;
    private List<RunPart> runs = List.of();
    private long heapRunBytes;
    private long chargedLooseBytes;

    SpillTable(RowSpace space, long number, boolean shadow) {
        this.space = space;
        this.number = number;
        this.shadow = shadow;
        space.charge(0, OWN_BYTES);
    }

    public void add(Share share) {
        if (share.isRun()) {
            replace(List.of(), List.of(share.run()));
        } else if (loose.putRaw(share.own()).size() >= RunSet.LOOSE_BYTES - RunSet.LOOSE_BYTES / 4) {
            replace(List.of(), List.of(new RunPart(new HeapRun(takeLoose()), BucketSet.ALL)));
        }
        chargeLoose();
        space.relieve();
    }

    /** Adds another table's rows, with no copy of its runs. */
    void addAll(RunSet rows) {
        if (!rows.runs().isEmpty()) {
            replace(
                    List.of(),
                    rows.runs().stream()
                            .map(part -> new RunPart(part.run, part.buckets))
                            .toList());
        }
        rows.loose().forEach(block -> add(Share.all(block)));
    }

    /** Moves another table's rows here, and discards it. */
    public void takeAll(SpillTable other) {
        RunSet moved = other.rows();
        addAll(new RunSet(moved.runs(), List.of()));
        other.discard();
        addAll(new RunSet(List.of(), moved.loose()));
    }

    /** Removes the rows of some buckets. */
    public void drop(BucketSet buckets) {
        BucketSet kept = buckets.complement();
        space.abandonMerge(this);
        replace(
                runs,
                runs.stream()
                        .map(run -> run.only(kept))
                        .filter(run -> !run.buckets.isEmpty())
                        .toList());
        add(Share.all(takeLoose()).only(kept));
    }

    /** The rows as they are now, for any thread. It is quick. Read them soon, or {@link #freeze} the table first. */
    public RunSet rows() {
        return new RunSet(runs, List.of(loose.bytes()));
    }

    /** As {@link #rows}, but whole only in one bucket, and quicker to search. */
    public RunSet rowsFor(int bucket) {
        if (loose.size() < LEAST_INDEXED_BYTES) {
            return rows();
        }
        looseIndex = looseIndex != null ? looseIndex : new LooseIndex();
        Bytes near = looseIndex.rowsNear(bucket, loose.bytes());
        chargeLoose();
        return new RunSet(runs, List.of(near));
    }

    /** For after the last row. Its files stay until some thread runs the result, which discards it. */
    public Runnable freeze() {
        space.abandonMerge(this);
        if (space.holdsManyFrozen()) {
            spill(List.of());
        }
        return space.freeze(this);
    }

    /** The last call. */
    public void discard() {
        if (space.remove(this)) {
            runs.forEach(part -> space.release(part.run));
            space.charge(-chargedLooseBytes, -OWN_BYTES);
        }
    }

    List<RunPart> runs() {
        return runs;
    }

    /** Other tables may hold some of the same. */
    long heapRowBytes() {
        return heapRunBytes + chargedLooseBytes;
    }

    long unsharedBytes() {
        return OWN_BYTES + chargedLooseBytes;
    }

    /** Writes the rows on the heap to a file, but for those of some runs. */
    void spill(List<RunPart> except) {
        List<RunPart> onHeap = runs.stream()
                .filter(run -> run.isOnHeap() && !except.contains(run))
                .toList();
        if (loose.size() > 0 || !onHeap.isEmpty()) {
            replace(onHeap, List.of(new RunSet(onHeap, List.of(takeLoose())).writeTo(space.files())));
        }
    }

    void replace(List<RunPart> old, List<RunPart> others) {
        List<RunPart> now = new ArrayList<>(runs);
        now.removeAll(old);
        now.addAll(others);
        for (RunPart part : others) {
            space.retain(part.run);
            heapRunBytes += part.isOnHeap() ? part.run.memoryBytes() : 0;
        }
        for (RunPart part : old) {
            space.release(part.run);
            heapRunBytes -= part.isOnHeap() ? part.run.memoryBytes() : 0;
        }
        runs = List.copyOf(now);
        space.runsChanged(this);
    }

    private Bytes takeLoose() {
        Bytes rows = loose.bytes();
        loose = new Encoder(0);
        looseIndex = null;
        chargeLoose();
        return rows;
    }

    private void chargeLoose() {
        long bytes = loose.array().length + (looseIndex == null ? 0 : looseIndex.memoryBytes());
        space.charge(bytes - chargedLooseBytes, 0);
        chargedLooseBytes = bytes;
    }

    /** Only names it: its space writes the rows. */
    public void write(Encoder out) {
        if (!space.hasRowsInline()) {
            out.putVarint(number);
            return;
        }
        Encoder all = new Encoder();
        rows().pages(BucketSet.ALL)
                .forEach(page -> Page.sorted(page.bucket(), page.rows()).forEach(sorted -> all.putRaw(sorted.rows())));
        out.putBytes(all.bytes());
    }

    /** Takes the rows that {@link #write} named, or those that a release before 0.3.0 wrote in their place. */
    public SpillTable read(Decoder in) {
        if (space.hasRowsInline()) {
            Page.cut(in.getBytes(), RunSet.LOOSE_BYTES).forEach(block -> add(Share.all(block)));
        } else {
            takeAll(space.stored(in.getVarint()));
        }
        return this;
    }

    /** It copies no row: the frames share the table's bytes, which never change. */
    void writeRows(Consumer<Bytes> frames, ToIntFunction<Run> numberOfRun) {
        Encoder head = new Encoder().putVarint(number);
        head.putList(
                runs,
                part -> head.putVarint(numberOfRun.applyAsInt(part.run))
                        .putBytes(Bytes.of(part.buckets.complement().toBytes())));
        frames.accept(head.bytes());
        frames.accept(loose.bytes());
    }
}
