package dev.switchyard.core.ledger.table;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.RunSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up a table's runs of like size into one file, on other threads, so that a read has only a few to look in. */
final class Merges {
    /** So that one long merge does not hold up all the short ones. */
    private static final int AT_ONCE = 2;

    private static final int LEAST_RUNS = 8;
    private static final int MOST_RUNS = 32;

    private static final class Merge {
        final SpillTable table;
        final List<Run> inputs;
        boolean abandoned;
        volatile @Nullable Run output;
        volatile @Nullable RuntimeException failure;

        Merge(SpillTable table, List<Run> inputs) {
            this.table = table;
            this.inputs = inputs;
        }

        boolean isOfNewest() {
            return inputs.stream().allMatch(run -> run.heapRowBytes() > 0);
        }
    }

    private final RowFiles files;
    private final Consumer<Runnable> background;
    private final Set<SpillTable> crowded = new LinkedHashSet<>();
    private final List<Merge> running = new ArrayList<>();

    Merges(RowFiles files, Consumer<Runnable> background) {
        this.files = files;
        this.background = background;
    }

    void consider(SpillTable table) {
        if (table.runs().size() >= LEAST_RUNS) {
            crowded.add(table);
        }
    }

    /** None of the table's runs will be replaced, until it is considered again. */
    void abandon(SpillTable table) {
        crowded.remove(table);
        for (Merge merge : running) {
            merge.abandoned |= merge.table.equals(table);
        }
    }

    List<Run> inputsOf(SpillTable table) {
        return running.stream()
                .filter(merge -> merge.table.equals(table) && !merge.abandoned)
                .flatMap(merge -> merge.inputs.stream())
                .toList();
    }

    void poll() {
        running.removeIf(this::finish);
        while (running.size() < AT_ONCE && !crowded.isEmpty()) {
            SpillTable table = crowded.iterator().next();
            crowded.remove(table);
            List<Run> inputs = choose(table);
            if (!inputs.isEmpty()) {
                start(new Merge(table, inputs));
            }
        }
    }

    /** The smallest runs, as far as none is over a third of them all. So a row is written about once for each eightfold growth. */
    private List<Run> choose(SpillTable table) {
        List<Run> free = new ArrayList<>(table.runs());
        free.removeAll(inputsOf(table));
        free.sort(Comparator.comparingLong(Run::bytes));
        int count = 0;
        long bytes = 0;
        for (int i = 0; i < Math.min(MOST_RUNS, free.size()); i++) {
            bytes += free.get(i).bytes();
            count = free.get(i).bytes() <= bytes / 3 ? i + 1 : count;
        }
        return count < LEAST_RUNS ? List.of() : List.copyOf(free.subList(0, count));
    }

    private void start(Merge merge) {
        running.add(merge);
        boolean addsUp = merge.table.shrinks || !merge.isOfNewest();
        background.accept(() -> {
            try {
                merge.output = new RunSet(merge.inputs, List.of()).writeTo(files, addsUp);
            } catch (RuntimeException e) {
                merge.failure = e;
            }
        });
    }

    private boolean finish(Merge merge) {
        Run output = merge.output;
        RuntimeException failure = merge.failure;
        if (failure != null && !merge.abandoned) {
            throw failure;
        }
        if (output != null && merge.abandoned) {
            output.delete();
        } else if (output != null) {
            long inputBytes = merge.inputs.stream().mapToLong(Run::bytes).sum();
            // Where older rows shrink a lot, the newest get another try.
            merge.table.shrinks = merge.isOfNewest()
                    ? output.bytes() < inputBytes / 3 * 2
                    : merge.table.shrinks || output.bytes() < inputBytes / 8;
            merge.table.replace(merge.inputs, List.of(output));
            merge.inputs.forEach(Run::delete);
        }
        return output != null || failure != null;
    }
}
