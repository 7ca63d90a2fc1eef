package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowSums;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds up and sorts any number of rows in a few megabytes. Each row is in a numbered group, which stands for its bucket. */
public final class RowSorter implements AutoCloseable {
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int GROUP_BYTES = 128;
    private static final int FAN_IN = 48;

    private final RowFiles files;
    private final boolean spills;
    private final Map<Integer, Encoder> buffered = new TreeMap<>();
    private final Set<Integer> summed = new HashSet<>();
    private final List<FileRun> runs = new ArrayList<>();

    /** A buffer that has been written out. It is still in the processor's cache, as a new one would not be. */
    private @Nullable Encoder spare;

    private long bufferedBytes;
    private int mergedRuns;

    public RowSorter(RowFiles files) {
        this(files, true);
    }

    /** @param spills false if the caller bounds the rows itself, and must not wait for the disk */
    public RowSorter(RowFiles files, boolean spills) {
        this.spills = spills;
        this.files = files;
    }

    public void add(int group, Bytes block) {
        summed.add(group);
        addUnique(group, block);
    }

    /** Quicker, for a group that gets each series only once. */
    public void addUnique(int group, Bytes block) {
        Page.pieces(block, BUFFER_BYTES / 2).forEach(piece -> {
            buffered.computeIfAbsent(group, first -> takeSpare()).putRaw(piece);
            bufferedBytes += GROUP_BYTES + piece.length();
            if (spills && bufferedBytes >= BUFFER_BYTES) {
                spill();
            }
        });
    }

    private Encoder takeSpare() {
        Encoder taken = spare == null ? new Encoder(0) : spare;
        spare = null;
        taken.truncate(0);
        return taken;
    }

    private void spill() {
        runs.add(write(sortBuffer()));
        spare = buffered.values().iterator().next();
        buffered.clear();
        bufferedBytes = 0;
        List<FileRun> small = runs.subList(mergedRuns, runs.size());
        if (small.size() == FAN_IN) {
            FileRun merged =
                    write(PageMerge.of(small.stream().map(FileRun::everyPage).toList()));
            small.forEach(FileRun::delete);
            small.clear();
            runs.add(merged);
            mergedRuns++;
        }
    }

    private FileRun write(Source<Page> pages) {
        return RunWriter.unmarked(files).addAll(pages).finish(new long[0]);
    }

    private Source<Page> sortBuffer() {
        return Source.<Integer>of(List.copyOf(buffered.keySet())).flatMap(group -> {
            Bytes rows = Objects.requireNonNull(buffered.get(group)).bytes();
            if (Page.isSorted(rows)) { // As a large bucket's come.
                return Page.cut(rows, Page.BYTES).map(piece -> new Page(group, piece, true));
            }
            if (!summed.contains(group)) {
                return Source.of(Page.sorted(group, rows));
            }
            return Source.of(Page.sorted(group, new RowSums().of(rows)));
        });
    }

    /** After the last row: sorted pages, in order of group. It may be called again. */
    public Source<Page> pages() {
        if (runs.isEmpty()) {
            return sortBuffer();
        }
        if (!buffered.isEmpty()) {
            spill();
        }
        spare = null;
        return PageMerge.of(runs.stream().map(FileRun::everyPage).toList());
    }

    /** About what it holds while its pages are read. */
    public long memoryBytes() {
        return 3 * bufferedBytes
                + runs.stream()
                        .mapToLong(run -> 3L * Page.BYTES + run.memoryBytes())
                        .sum();
    }

    public long fileBytes() {
        return runs.stream().mapToLong(FileRun::bytes).sum();
    }

    /** Leaves it empty. */
    @Override
    public void close() {
        runs.forEach(FileRun::delete);
        runs.clear();
        mergedRuns = 0;
        spare = null;
        buffered.clear();
        bufferedBytes = 0;
    }
}
