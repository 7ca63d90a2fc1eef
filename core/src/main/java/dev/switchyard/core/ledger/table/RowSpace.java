package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.FileRun;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.HeapRun;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.RunPart;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.spill.RunWriter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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

    /** Past these, rows are merged into files. They also bound what a restart loads. */
    private static final long MOST_TABLE_BYTES = 64L << 20;

    private static final long MOST_HEAP_BYTES = 160L << 20;

    /** What the tables hold, and how often their rows had to be written out early. */
    public record Usage(long liveBytes, long shadowBytes, long spills) {}

    private static final class Frozen {
        volatile boolean released;
    }

    private final RowFiles files;
    private final Consumer<Runnable> background;
    private final Merges merges;
    /** How many times tables hold each. */
    private final Map<Run, Integer> holders = new HashMap<>();

    private final Set<SpillTable> tables = new LinkedHashSet<>();
    private final Map<SpillTable, Frozen> frozen = new LinkedHashMap<>();
    /** While a snapshot is read: its tables that nobody has taken yet, by their numbers then. */
    private final Map<Long, SpillTable> stored = new HashMap<>();

    private boolean inlineRows;
    private long nextNumber;
    private long limitBytes = Long.MAX_VALUE;
    private long rowBytes;
    private long otherBytes;
    private long stagedBytes;
    private long spills;
    private final List<Later<?>> computing = new ArrayList<>();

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

    public SpillTable copyOf(RunSet rows) {
        SpillTable copy = shadowTable();
        copy.addAll(rows);
        return copy;
    }

    private SpillTable add(boolean shadow) {
        SpillTable table = new SpillTable(this, nextNumber++, shadow);
        tables.add(table);
        return table;
    }

    /** Puts any bytes in a file, as the one page of a run. */
    public FileRun stash(Bytes bytes) {
        return RunWriter.toFile(files).add(new Page(0, bytes, false)).finish(new long[0]);
    }

    /** Counts bytes that wait on the heap, if there is room for them. Give them back as a negative number. */
    public boolean tryStage(long bytes) {
        boolean fits = bytes <= 0 || stagedBytes + bytes <= limitBytes / 4;
        stagedBytes += fits ? bytes : 0;
        return fits;
    }

    /** Starts on another thread. The rows that tables have now stay readable until it ends. */
    public <T> Later<T> later(Supplier<T> work) {
        Runnable unpin = files.pin();
        Later<T> later = new Later<>(work);
        computing.add(later);
        background.accept(() -> {
            later.attempt();
            unpin.run();
        });
        return later;
    }

    /** Whether a snapshot might have to wait for such a thread. */
    public boolean isComputing() {
        return !computing.isEmpty();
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
        return rowBytes + otherBytes + stagedBytes;
    }

    public Usage usage() {
        List<SpillTable> shadows = tables.stream().filter(table -> table.shadow).toList();
        Set<Run> shadowsAlone = new HashSet<>(holders.keySet());
        tables.stream()
                .filter(table -> !table.shadow)
                .forEach(table -> table.runs().forEach(part -> shadowsAlone.remove(part.run)));
        long shadowBytes = shadows.stream().mapToLong(SpillTable::unsharedBytes).sum()
                + shadowsAlone.stream().mapToLong(Run::memoryBytes).sum();
        return new Usage(memoryBytes() - shadowBytes, shadowBytes, spills);
    }

    void retain(Run run) {
        if (holders.merge(run, 1, Integer::sum) == 1) {
            charge(run, run.memoryBytes());
        }
    }

    void release(Run run) {
        if (holders.computeIfPresent(run, (same, count) -> count == 1 ? null : count - 1) == null) {
            charge(run, -run.memoryBytes());
            run.delete();
        }
    }

    private void charge(Run run, long bytes) {
        charge(run instanceof HeapRun ? bytes : 0, run instanceof HeapRun ? 0 : bytes);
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
                    .forEach(SpillTable::discard);
        }
        computing.removeIf(Later::isDone);
        merges.poll(Math.min(MOST_TABLE_BYTES, limitBytes / 6));
        if (rowBytes > Math.min(MOST_HEAP_BYTES, limitBytes / 2)) {
            merges.mergeLargest(unfrozen());
        }
    }

    private List<SpillTable> unfrozen() {
        return tables.stream().filter(table -> !frozen.containsKey(table)).toList();
    }

    void runsChanged(SpillTable table) {
        merges.consider(table);
    }

    void abandonMerge(SpillTable table) {
        merges.abandon(table);
    }

    Runnable freeze(SpillTable table) {
        merges.abandon(table);
        Frozen state = new Frozen();
        frozen.put(table, state);
        return () -> state.released = true;
    }

    /** Whether frozen tables, which cannot be written out, hold so much that the next should be before it freezes. */
    boolean holdsManyFrozen() {
        return frozen.keySet().stream().mapToLong(SpillTable::heapRowBytes).sum() > limitBytes / 4;
    }

    /** Returns whether it was still here. */
    boolean remove(SpillTable table) {
        merges.abandon(table);
        frozen.remove(table);
        return tables.remove(table);
    }

    /** Each run once, and then the tables. */
    public void write(Consumer<Bytes> frames) {
        List<SpillTable> live = unfrozen();
        Map<Run, Integer> numbers = new LinkedHashMap<>();
        live.forEach(table -> table.runs().forEach(part -> numbers.putIfAbsent(part.run, numbers.size())));
        frames.accept(new Encoder().putByte(FORMAT).putVarint(live.size()).bytes());
        Encoder places = new Encoder();
        places.putList(numbers.keySet(), run -> places.putBoolean(run instanceof HeapRun));
        frames.accept(places.bytes());
        for (Run run : numbers.keySet()) {
            frames.accept(
                    run instanceof HeapRun onHeap
                            ? onHeap.rows()
                            : ((FileRun) run).write(new Encoder()).bytes());
        }
        live.forEach(table -> table.writeRows(frames, run -> Objects.requireNonNull(numbers.get(run))));
    }

    /** Reads the start of a snapshot, and returns the first frame that is not its own. */
    public Bytes read(Supplier<Bytes> frames) {
        Bytes first = frames.get();
        Decoder in = new Decoder(first);
        inlineRows = in.getByte() != FORMAT;
        if (inlineRows) {
            return first;
        }
        List<Run> runs = new ArrayList<>();
        for (boolean onHeap : new Decoder(frames.get()).getList(Decoder::getBoolean)) {
            runs.add(onHeap ? new HeapRun(frames.get()) : FileRun.read(new Decoder(frames.get()), files));
        }
        for (int left = in.getInt(); left > 0; left--) {
            Decoder head = new Decoder(frames.get());
            SpillTable table = table();
            stored.put(head.getVarint(), table);
            List<RunPart> parts = head.getList(part -> new RunPart(
                    runs.get(part.getInt()),
                    BucketSet.fromBytes(part.getBytes().copy()).complement()));
            table.addAll(new RunSet(parts, List.of(frames.get())));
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
