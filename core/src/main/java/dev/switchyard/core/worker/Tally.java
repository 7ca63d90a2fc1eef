package dev.switchyard.core.worker;

import dev.switchyard.core.block.Names;
import dev.switchyard.core.rows.EventCounts;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One smallest window's rows since they were last committed. Most sums are added by their series' number, with no look-up.
 * The rest are added by name, many at once, so that their cache misses overlap. A series may so have several rows.
 */
final class Tally {
    private static final int MOST_KEYS = 256;
    private static final int MOST_WAITING_BYTES = 32 * 1024;

    final EventCounts events = new EventCounts();

    private final RowAllowance allowance;
    private final List<SpilledRows> spilled = new ArrayList<>();
    private RowTable byName = new RowTable();
    /** Rows that have yet to be added to {@link #byName}. */
    private final Encoder waiting = new Encoder();

    private Names names;
    private SeriesCells own;

    /** By the name or the {@code Meter} that a job gave. Several series may add to one of their rows. */
    private final Map<Object, SeriesCells> byKey = new LinkedHashMap<>();

    Tally(RowAllowance allowance, Names names) {
        this.allowance = allowance;
        this.names = names;
        own = new SeriesCells(names, null, waiting);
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
        int mark = byName.mark();
        byName.addAll(new Bytes(waiting.array(), 0, offset));
        int between = byName.size();
        byName.addAll(new Bytes(waiting.array(), offset, waiting.size() - offset));
        waiting.truncate(0);
        allowance.take(byName.size() - before);
        allowance.floods.count(byName, mark);
        return byName.size() - between;
    }

    /** Between events only. From now on, series are numbered as in these names. */
    void numberBy(Names current) {
        own.writeTo(this::nextByName);
        mergeKeys();
        names = current;
        own = new SeriesCells(current, null, waiting);
    }

    private Encoder nextByName() {
        mergeIfMany();
        return waiting;
    }

    /** Whether an addition fits a cell. Parked events have names of their own. */
    boolean numbers(Names from, int series, Amount amount) {
        return from.equals(names) && series < SeriesCells.MAX_NAMES && amount.isNarrow();
    }

    /** To the series' own meter. */
    void add(Names from, int series, Amount amount) {
        if (numbers(from, series, amount)) {
            own.add(series, amount);
        } else {
            RowReader.write(waiting, from.array(), from.offset(series), from.length(series), 1, amount);
        }
    }

    /** Null if it has too many keys to take another. */
    @Nullable
    SeriesCells cellsOf(Object meter, Function<Object, SeriesCells.Key> spelling) {
        SeriesCells cells = byKey.get(meter);
        if (cells == null && byKey.size() < MOST_KEYS) {
            cells = new SeriesCells(names, spelling.apply(meter), waiting);
            byKey.put(meter, cells);
        }
        return cells;
    }

    /** Moves the sums of other meters than a series' own to the rows by name, and adds all that waits. */
    void mergeKeys() {
        byKey.values().forEach(cells -> cells.writeTo(this::nextByName));
        byKey.clear();
        merge(0);
    }

    long memoryBytes() {
        long bytes = byName.size() == 0 ? 0 : byName.memoryBytes();
        for (SeriesCells cells : byKey.values()) {
            bytes += cells.memoryBytes();
        }
        return bytes;
    }

    /** Between events only, since an event's rows are counted in the table. */
    void spill(RowFiles.Draft file) {
        mergeKeys();
        spilled.add(SpilledRows.of(byName, file));
        byName = new RowTable();
    }

    void deleteFiles() {
        spilled.forEach(rows -> rows.file().delete());
        spilled.clear();
    }

    void writeTo(CommitWriter commit, long windowStartS) {
        commit.count(windowStartS, events);
        spilled.forEach(rows -> rows.writeTo(commit, windowStartS));
        own.writeTo(() -> commit.row(windowStartS));
        mergeKeys();
        byName.forEach(row -> byName.write(row, commit.row(windowStartS)));
    }
}
