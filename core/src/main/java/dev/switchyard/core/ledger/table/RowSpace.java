package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.RunWriter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** All of one ledger replica's {@link SpillTable}s. It keeps them within one limit of heap, however many rows they have. */
public final class RowSpace {
    /** No snapshot of a release before 0.3.0 begins with it. */
    private static final int FORMAT = 0x40;

    /** What the tables hold, and how often their rows had to be written out early. */
    public record Usage(long liveBytes, long shadowBytes, long spills) {}

    private static final class Frozen {
        volatile boolean released;
    }

    private final RowFiles files;
    private final Consumer<Runnable> background;
    private final Merges merges;
    /** The tables that have rows which another thread is grouping. */
    private final Set<SpillTable> grouping = new LinkedHashSet<>();

    private final Set<SpillTable> tables = new LinkedHashSet<>();
    private final Map<SpillTable, Frozen> frozen = new LinkedHashMap<>();
    /** While a snapshot is read: its tables that nobody has taken yet, by their numbers then. */
    private final Map<Long, SpillTable> stored = new HashMap<>();

    private boolean inlineRows;
    private long nextNumber;
    private long limitBytes = Long.MAX_VALUE;
    private long rowBytes;
    private long otherBytes;
    private long spills;

    /** @param background runs a task that may take seconds, on any thread */
    public RowSpace(RowFiles files, Consumer<Runnable> background) {
        this.files = files;
        this.background = background;
        merges = new Merges(files, background);
    }

    public static RowSpace onHeap() {
        return new RowSpace(new HeapFiles(), Runnable::run);
    }

    public SpillTable table() {
        return add(false);
    }

    /** Its memory is reported apart. */
    public SpillTable shadowTable() {
        return add(true);
    }

    /** It reads every row. */
    public SpillTable copyOf(Rows rows) {
        SpillTable copy = shadowTable();
        rows.pages(BucketSet.ALL).forEach(page -> copy.add(Share.all(page.rows())));
        return copy;
    }

    private SpillTable add(boolean shadow) {
        SpillTable table = new SpillTable(this, nextNumber++, shadow);
        tables.add(table);
        return table;
    }

    /** Puts any bytes in a file, as the one page of a run. */
    public Run stash(Bytes bytes) {
        return RunWriter.toFile(files).add(new Page(0, bytes, false)).finish(new long[0]);
    }

    public RowFiles files() {
        return files;
    }

    public void limit(long bytes) {
        limitBytes = bytes;
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** Over the limit only if what cannot be written out, the indexes of files, takes more than a quarter of it. */
    public long memoryBytes() {
        return rowBytes + otherBytes;
    }

    public Usage usage() {
        long shadowBytes = tables.stream()
                .filter(table -> table.shadow)
                .mapToLong(SpillTable::memoryBytes)
                .sum();
        return new Usage(memoryBytes() - shadowBytes, shadowBytes, spills);
    }

    void charge(long moreRowBytes, long moreOtherBytes) {
        rowBytes += moreRowBytes;
        otherBytes += moreOtherBytes;
    }

    /** Writes the largest tables out if the heap holds too many rows. That slows the log down to what the disk can take. */
    void relieve() {
        if (rowBytes <= limitBytes / 4 * 3) {
            return;
        }
        spills++;
        List<SpillTable> largestFirst = new ArrayList<>(tables);
        largestFirst.sort(Comparator.comparingLong(SpillTable::heapRowBytes).reversed());
        for (int i = 0; i < largestFirst.size() && rowBytes > limitBytes / 8 * 5; i++) {
            SpillTable table = largestFirst.get(i);
            if (!frozen.containsKey(table)) {
                table.spill(merges.inputsOf(table));
            }
        }
    }

    /** Call it after each entry. */
    public void maintain() {
        if (!frozen.isEmpty()) {
            List.copyOf(frozen.keySet()).stream()
                    .filter(table -> Objects.requireNonNull(frozen.get(table)).released)
                    .forEach(this::remove);
        }
        grouping.removeIf(SpillTable::adoptRuns);
        merges.poll();
    }

    void group(SpillTable table, Runnable task, boolean now) {
        awaitsRuns(table);
        if (now) {
            task.run();
        } else {
            background.accept(task);
        }
    }

    void awaitsRuns(SpillTable table) {
        grouping.add(table);
    }

    void runsChanged(SpillTable table) {
        merges.consider(table);
    }

    void abandonMerge(SpillTable table) {
        merges.abandon(table);
    }

    Runnable freeze(SpillTable table) {
        merges.abandon(table);
        grouping.remove(table);
        Frozen state = new Frozen();
        frozen.put(table, state);
        return () -> state.released = true;
    }

    /** Whether frozen tables, which cannot be written out, hold so much that the next should be before it freezes. */
    boolean holdsManyFrozen() {
        return frozen.keySet().stream().mapToLong(SpillTable::heapRowBytes).sum() > limitBytes / 8;
    }

    void remove(SpillTable table) {
        merges.abandon(table);
        grouping.remove(table);
        frozen.remove(table);
        if (tables.remove(table)) {
            charge(-table.heapRowBytes(), table.heapRowBytes() - table.memoryBytes());
            table.runs().forEach(Run::delete);
        }
    }

    public void write(Consumer<Bytes> frames) {
        List<SpillTable> live =
                tables.stream().filter(table -> !frozen.containsKey(table)).toList();
        frames.accept(new Encoder().putByte(FORMAT).putVarint(live.size()).bytes());
        live.forEach(table -> table.writeRows(frames));
    }

    /** Reads the start of a snapshot, and returns the first frame that is not its own. */
    public Bytes read(Supplier<Bytes> frames) {
        Bytes first = frames.get();
        Decoder in = new Decoder(first);
        inlineRows = in.getByte() != FORMAT;
        if (inlineRows) {
            return first;
        }
        for (int left = in.getInt(); left > 0; left--) {
            Decoder head = new Decoder(frames.get());
            SpillTable table = table();
            stored.put(head.getVarint(), table);
            for (int blocks = head.getInt(); blocks > 0; blocks--) {
                table.add(Share.all(frames.get()));
            }
            for (int runs = head.getInt(); runs > 0; runs--) {
                table.replace(List.of(), List.of(Run.read(new Decoder(frames.get()), frames.get(), files)));
                relieve();
            }
        }
        return frames.get();
    }

    /** Meanwhile, a table writes its rows in place of its number. */
    public void withRowsInline(Runnable writing) {
        inlineRows = true;
        writing.run();
        inlineRows = false;
    }

    public boolean hasRowsInline() {
        return inlineRows;
    }

    SpillTable stored(long number) {
        return Objects.requireNonNull(stored.remove(number));
    }

    /** After a snapshot is read. */
    public void discardUntaken() {
        stored.values().forEach(SpillTable::discard);
        stored.clear();
        inlineRows = false;
    }
}
