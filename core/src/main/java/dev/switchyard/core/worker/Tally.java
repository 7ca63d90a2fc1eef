package dev.switchyard.core.worker;

import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One smallest window's rows since they were last committed. The bulk of them are added by their series' number, with
 * no look-up. The rest, and whatever does not fit such a cell, are added by name, many at once, so that
 * their cache misses overlap. A series may so have several rows.
 */
final class Tally {
    private static final int MOST_WAITING_BYTES = 32 * 1024;

    private final RowAllowance allowance;
    private final List<SpilledRows> spilled = new ArrayList<>();
    private RowTable byName = new RowTable();
    /** Rows that have yet to be added to {@link #byName}. */
    private final Encoder waiting = new Encoder();

    private @Nullable SeriesCells cells;

    Tally(RowAllowance allowance) {
        this.allowance = allowance;
    }

    /** Where to write a row that is to be added by name. */
    Encoder waiting() {
        return waiting;
    }

    void mergeIfMany() {
        if (waiting.size() >= MOST_WAITING_BYTES) {
            merge(0);
        }
    }

    /** Adds all that waits. Returns how many new rows came of what lay from this offset on. */
    int merge(int offset) {
        int before = byName.size();
        byName.addAll(new Bytes(waiting.array(), 0, offset));
        int between = byName.size();
        byName.addAll(new Bytes(waiting.array(), offset, waiting.size() - offset));
        waiting.truncate(0);
        allowance.take(byName.size() - before);
        return byName.size() - between;
    }

    void prefetch(int[] series, int count) {
        if (cells != null) {
            cells.prefetch(series, count);
        }
    }

    /** Between events only. From now on, series are numbered as in these names. */
    void numberBy(Names names) {
        SeriesCells old = cells;
        if (old != null && !old.names.equals(names)) {
            old.writeTo(() -> {
                mergeIfMany();
                return waiting;
            });
        }
        cells = old != null && old.names.equals(names) ? old : new SeriesCells(names);
    }

    void add(Names names, int series, Amount amount) {
        if (cells != null && cells.names.equals(names) && series < SeriesCells.MAX_NAMES && amount.isNarrow()) {
            cells.add(series, amount, waiting);
        } else {
            RowReader.write(waiting, names.array(), names.offset(series), names.length(series), 1, amount);
        }
    }

    long memoryBytes() {
        return byName.size() == 0 ? 0 : byName.memoryBytes();
    }

    /** Between events only, since an event's rows are counted in the table. */
    void spill(RowFiles.Draft file) {
        spilled.add(SpilledRows.of(byName, file));
        byName = new RowTable();
    }

    void deleteFiles() {
        spilled.forEach(rows -> rows.file().delete());
        spilled.clear();
    }

    void writeTo(CommitWriter commit, long windowStartS) {
        spilled.forEach(rows -> rows.writeTo(commit, windowStartS));
        if (cells != null) {
            cells.writeTo(() -> commit.row(windowStartS));
        }
        merge(0);
        byName.forEach(row -> byName.write(row, commit.row(windowStartS)));
    }
}
