package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.Grouping;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Any number of rows. New ones are only appended. They become runs on the heap, which its {@link RowSpace} adds up into
 * files on other threads. How they lie differs between replicas, and no answer depends on it.
 */
public final class SpillTable {
    private static final int OWN_BYTES = 300;

    /** With more, reads would search too much, so the ledger's thread groups the next itself. */
    private static final int MOST_BATCHES = 24;

    /** Rows that another thread turns into a run. */
    private static final class Batch {
        final Bytes rows;
        volatile @Nullable Run run;

        Batch(Bytes rows) {
            this.rows = rows;
        }

        void group() {
            run = Grouping.byBucket(rows);
        }
    }

    final boolean shadow;

    /** Whether adding up its newest rows has been worth it. With many series, few of them repeat so soon. */
    boolean shrinks = true;

    private final RowSpace space;
    private final long number;
    /** Only ever appended to, so what {@link #rows} gave out stays as it was. */
    private Encoder loose = new Encoder(0);

    private final List<Batch> batches = new ArrayList<>();
    private List<Run> runs = List.of();
    private long runRowBytes;
    private long runIndexBytes;
    private long chargedRowBytes;
    private long chargedOtherBytes;

    public SpillTable(RowSpace space, long number, boolean shadow) {
        this.space = space;
        this.number = number;
        this.shadow = shadow;
        charge();
    }

    public void add(Share share) {
        if (share.rows().length() <= RunSet.LOOSE_BYTES / 8) {
            append(share.own());
        } else {
            Page.cut(share.rows(), RunSet.LOOSE_BYTES / 8)
                    .forEach(piece -> append(new Share(piece, share.buckets()).own()));
        }
    }

    private void append(Bytes rows) {
        if (loose.size() > 0 && loose.size() + rows.length() > RunSet.LOOSE_BYTES) {
            Batch full = new Batch(loose.bytes());
            loose = new Encoder(RunSet.LOOSE_BYTES);
            batches.add(full);
            space.group(this, full::group, batches.size() > MOST_BATCHES);
        }
        loose.putRaw(rows);
        charge();
        space.relieve();
    }

    /** Takes the runs that its batches have become. Returns whether that was all of them. */
    boolean adoptRuns() {
        List<Batch> done = batches.stream().filter(batch -> batch.run != null).toList();
        if (!done.isEmpty()) {
            batches.removeAll(done);
            replace(
                    List.of(),
                    done.stream()
                            .map(batch -> Objects.requireNonNull(batch.run))
                            .toList());
        }
        return batches.isEmpty();
    }

    private List<Bytes> ungrouped() {
        return Stream.concat(batches.stream().map(batch -> batch.rows), Stream.of(loose.bytes()))
                .toList();
    }

    private void clearUngrouped() {
        batches.clear();
        loose = new Encoder(0);
    }

    /** Moves another table's rows here, and discards it. */
    public void takeAll(SpillTable other) {
        List<Run> moved = other.runs;
        space.abandonMerge(other);
        other.replace(moved, List.of());
        Bytes rest = other.loose.bytes();
        other.discard();
        if (!other.batches.isEmpty()) {
            batches.addAll(other.batches);
            space.awaitsRuns(this);
        }
        if (!moved.isEmpty()) {
            replace(List.of(), moved);
        }
        add(Share.all(rest));
    }

    /** Removes the rows of some buckets. */
    public void drop(BucketSet buckets) {
        BucketSet kept = buckets.complement();
        space.abandonMerge(this);
        List<Bytes> blocks = ungrouped();
        clearUngrouped();
        replace(runs, runs.stream().map(run -> run.only(kept)).toList());
        blocks.forEach(block -> add(new Share(block, kept)));
    }

    /** The rows as they are now, for any thread. It is quick. Read them soon, or {@link #freeze} the table first. */
    public RunSet rows() {
        List<Run> grouped = new ArrayList<>(runs);
        List<Bytes> rest = new ArrayList<>(List.of(loose.bytes()));
        for (Batch batch : batches) {
            Run run = batch.run;
            if (run == null) {
                rest.add(batch.rows);
            } else {
                grouped.add(run);
            }
        }
        return new RunSet(grouped, rest);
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
        space.remove(this);
    }

    List<Run> runs() {
        return runs;
    }

    long heapRowBytes() {
        return chargedRowBytes;
    }

    long memoryBytes() {
        return chargedRowBytes + chargedOtherBytes;
    }

    /** Writes the rows on the heap to a file, but for those of some runs. */
    void spill(List<Run> except) {
        List<Run> onHeap = runs.stream()
                .filter(run -> run.heapRowBytes() > 0 && !except.contains(run))
                .toList();
        if (loose.size() > 0 || !batches.isEmpty() || !onHeap.isEmpty()) {
            Run spilled = new RunSet(onHeap, ungrouped()).writeTo(space.files(), shrinks);
            clearUngrouped();
            replace(onHeap, List.of(spilled));
        }
    }

    /** It deletes no file. */
    void replace(List<Run> old, List<Run> others) {
        List<Run> now = new ArrayList<>(runs);
        now.removeAll(old);
        now.addAll(others);
        runs = List.copyOf(now);
        runRowBytes = runs.stream().mapToLong(Run::heapRowBytes).sum();
        runIndexBytes = runs.stream().mapToLong(Run::indexBytes).sum();
        charge();
        space.runsChanged(this);
    }

    private void charge() {
        long rowBytes = runRowBytes + loose.array().length + (long) batches.size() * RunSet.LOOSE_BYTES;
        long otherBytes = OWN_BYTES + runIndexBytes;
        space.charge(rowBytes - chargedRowBytes, otherBytes - chargedOtherBytes);
        chargedRowBytes = rowBytes;
        chargedOtherBytes = otherBytes;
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
            add(Share.all(in.getBytes()));
        } else {
            takeAll(space.stored(in.getVarint()));
        }
        return this;
    }

    /** It copies no row: the frames share the table's bytes, which never change. */
    void writeRows(Consumer<Bytes> frames) {
        frames.accept(new Encoder()
                .putVarint(number)
                .putVarint(batches.size() + 1L)
                .putVarint(runs.size())
                .bytes());
        ungrouped().forEach(frames);
        for (Run run : runs) {
            frames.accept(run.write(new Encoder()).bytes());
            frames.accept(run.heapBytes());
        }
    }
}
