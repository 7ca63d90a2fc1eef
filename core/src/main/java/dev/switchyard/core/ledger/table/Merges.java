package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RunPart;
import dev.switchyard.core.spill.RunSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up a table's runs into one file, on other threads. It waits as long as memory and reads allow, since a later merge
 * finds more repeats, and a short window may seal without any.
 */
final class Merges {
    /** So that one long merge does not hold up all the short ones. */
    private static final int AT_ONCE = 2;

    private static final int MOST_HEAP_RUNS = 192;
    private static final int LEAST_FILES = 8;
    private static final int MOST_FILES = 32;

    private static final class Merge {
        final SpillTable table;
        final List<RunPart> inputs;
        boolean abandoned;
        volatile @Nullable RunPart output;
        volatile @Nullable RuntimeException failure;

        Merge(SpillTable table, List<RunPart> inputs) {
            this.table = table;
            this.inputs = inputs;
        }
    }

    private final RowFiles files;
    private final Consumer<Runnable> background;
    private final Set<SpillTable> changed = new LinkedHashSet<>();
    private final List<Merge> running = new ArrayList<>();

    Merges(RowFiles files, Consumer<Runnable> background) {
        this.files = files;
        this.background = background;
    }

    void consider(SpillTable table) {
        if (table.runs().size() >= LEAST_FILES) {
            changed.add(table);
        }
    }

    /** None of the table's runs will be replaced, until it is considered again. */
    void abandon(SpillTable table) {
        changed.remove(table);
        for (Merge merge : running) {
            merge.abandoned |= merge.table.equals(table);
        }
    }

    List<RunPart> inputsOf(SpillTable table) {
        return running.stream()
                .filter(merge -> merge.table.equals(table) && !merge.abandoned)
                .flatMap(merge -> merge.inputs.stream())
                .toList();
    }

    /** @param tableBytes how much of the heap one table's runs may take */
    void poll(long tableBytes) {
        running.removeIf(this::finish);
        while (running.size() < AT_ONCE && !changed.isEmpty()) {
            SpillTable table = changed.iterator().next();
            changed.remove(table);
            start(table, choose(table, tableBytes));
        }
    }

    /** For a heap that is filling: begins on the table that holds most of it, unless others are under way. */
    void mergeLargest(Collection<SpillTable> tables) {
        if (running.isEmpty()) {
            tables.stream()
                    .max(Comparator.comparingLong(SpillTable::heapRowBytes))
                    .ifPresent(table -> start(table, choose(table, 0)));
        }
    }

    private List<RunPart> choose(SpillTable table, long tableBytes) {
        List<RunPart> busy = inputsOf(table);
        List<RunPart> onHeap = new ArrayList<>();
        List<RunPart> inFiles = new ArrayList<>();
        long heapBytes = 0;
        for (RunPart part : table.runs()) {
            if (!busy.contains(part)) {
                (part.isOnHeap() ? onHeap : inFiles).add(part);
                heapBytes += part.isOnHeap() ? part.run.bytes() : 0;
            }
        }
        inFiles.sort(Comparator.comparingLong(part -> part.run.bytes()));
        if (heapBytes <= tableBytes && onHeap.size() < MOST_HEAP_RUNS) {
            return ofLikeSize(inFiles);
        }
        // Where series repeat a lot, all that went before is small, and the table stays one file.
        if (!inFiles.isEmpty() && inFiles.get(0).run.bytes() < heapBytes / 4) {
            onHeap.add(inFiles.get(0));
        }
        return onHeap;
    }

    /** The smallest, as far as none is over a third of them all. So a row is written about once for each eightfold growth. */
    private static List<RunPart> ofLikeSize(List<RunPart> smallestFirst) {
        int count = 0;
        long bytes = 0;
        for (int i = 0; i < Math.min(MOST_FILES, smallestFirst.size()); i++) {
            long own = smallestFirst.get(i).run.bytes();
            bytes += own;
            count = own <= bytes / 3 ? i + 1 : count;
        }
        return count < LEAST_FILES ? List.of() : smallestFirst.subList(0, count);
    }

    private void start(SpillTable table, List<RunPart> inputs) {
        if (inputs.isEmpty()) {
            return;
        }
        Merge merge = new Merge(table, List.copyOf(inputs));
        running.add(merge);
        background.accept(() -> {
            try {
                merge.output = new RunSet(merge.inputs, List.of()).writeTo(files);
            } catch (RuntimeException e) {
                merge.failure = e;
            }
        });
    }

    private boolean finish(Merge merge) {
        RunPart output = merge.output;
        RuntimeException failure = merge.failure;
        if (failure != null && !merge.abandoned) {
            throw failure;
        }
        if (output != null && merge.abandoned) {
            output.run.delete();
        } else if (output != null) {
            merge.table.replace(merge.inputs, List.of(output));
        }
        return output != null || failure != null;
    }
}
