package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.rows.KeyWriter;
import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.Labels;
import dev.switchyard.job.internal.Rules;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a job's additions for the event at which a reader stands. */
final class MeterSink implements Meters {
    /** Reached only inside an event that makes thousands of additions. */
    private static final int MOST_WAITING_BYTES = 256 * 1024;

    private static final int NONE = -1;

    private final BlockReader event;
    private final RowAllowance allowance;
    private final Amount amount = new Amount();
    private final RowState state = new RowState();
    private final Encoder key = new Encoder();
    private final KeyWriter keys = new KeyWriter(key);
    private final BiConsumer<String, String> dimension = keys::dimension;
    private final Function<Object, SeriesCells.Key> spelling = this::spelling;
    private Tally tally;
    private boolean readsNames;

    // Of the present event, to other meters than its own.
    private long additions;
    private final Object[] numberedMeters = new Object[RowAllowance.ROWS_PER_EVENT];
    private int numbered;
    private int firstWaitingAt = NONE;
    private int newRows;

    MeterSink(BlockReader event, Tally tally, RowAllowance allowance) {
        this.event = event;
        this.tally = tally;
        this.allowance = allowance;
    }

    void addTo(Tally window) {
        tally = window;
    }

    /** Limits are checked once the job has returned, so that it cannot catch the exception and lose additions. */
    void endEvent() {
        if (additions > RowAllowance.ROWS_PER_EVENT) {
            Rules.rowsOfOneEvent(newRows + mergeWaiting());
            allowance.requireKept();
        }
        newRows = 0;
        additions = 0;
        numbered = 0;
        firstWaitingAt = NONE;
        tally.mergeIfMany();
    }

    /** Whether it has had to read any tenant's name. */
    boolean readsNames() {
        return readsNames;
    }

    @Override
    public void addAsSent() {
        addToOwn(event.value());
    }

    @Override
    public void add(@Nullable BigDecimal value) {
        addToOwn(checked(value));
    }

    @Override
    public void add(String meter, @Nullable BigDecimal value) {
        if (!addsByNumber(meter, checked(value))) {
            spell(meter);
            addByName(state.set(1, amount));
        }
    }

    @Override
    public void add(Meter meter, @Nullable BigDecimal value) {
        Rules.takes(meter, "add");
        checked(value);
        if (meter.aggregate() != Aggregate.SUM || !addsByNumber(meter, amount)) {
            state.set(1, amount).declared(spell(meter, null));
            addByName(meter.aggregate() == Aggregate.LATEST && value != null ? state.at(event.timeNanos()) : state);
        }
    }

    @Override
    public void addDistinct(Meter meter, @Nullable Object member) {
        Rules.takes(meter, "addDistinct");
        String text = Labels.value(member);
        spell(meter, text);
        addByName(state.set(1, text == null ? amount.setAbsent() : amount.set(0, 0)));
    }

    @Override
    public void setLevel(Meter meter, @Nullable Object key, @Nullable BigDecimal value, @Nullable Duration expires) {
        Rules.takes(meter, "setLevel");
        long expiresS = Rules.expirySeconds(expires);
        String text = value == null ? null : Labels.value(key);
        spell(meter, text == null ? null : LevelChange.member(event.timeNanos(), expiresS, text));
        addByName(state.set(1, checked(text == null ? null : value)));
    }

    private void spell(String meter) {
        key.truncate(0);
        key.putUtf8(Labels.name("a meter", meter));
    }

    /** Returns whether the key is the meter's name alone. */
    private boolean spell(Meter meter, @Nullable String member) {
        key.truncate(0);
        keys.begin(meter.name(), meter.aggregate());
        meter.forEachDimension(dimension);
        return keys.end(member);
    }

    private SeriesCells.Key spelling(Object meter) {
        boolean declared = false;
        if (meter instanceof Meter full) {
            declared = spell(full, null);
        } else {
            spell((String) meter);
        }
        return new SeriesCells.Key(new Encoder().putBytes(key.bytes()).bytes(), declared);
    }

    private void addToOwn(Amount value) {
        tally.add(event.seriesNames(), event.series(), value);
        limitWaiting();
    }

    private boolean addsByNumber(Object meter, Amount value) {
        int series = event.series();
        boolean fits = additions < RowAllowance.ROWS_PER_EVENT
                && !allowance.isNeeded()
                && tally.numbers(event.seriesNames(), series, value);
        SeriesCells cells = fits ? tally.cellsOf(meter, spelling) : null;
        if (cells != null) {
            cells.add(series, value);
            numberedMeters[numbered++] = meter;
            additions++;
        }
        return cells != null;
    }

    private void addByName(RowState added) {
        if (++additions == RowAllowance.ROWS_PER_EVENT + 1) {
            countRowsFromNow();
        }
        Encoder waiting = tally.waiting();
        if (firstWaitingAt == NONE) {
            readsNames = true;
            firstWaitingAt = waiting.size();
        }
        added.write(waiting.putBytes(event.tenantBytes()).putBytes(key.array(), 0, key.size()));
        limitWaiting();
    }

    /** A job that may pass its limits goes by name for good, where rows are counted as they are made. */
    private void countRowsFromNow() {
        if (!allowance.isNeeded()) {
            allowance.need();
            newRows += mergeWaiting()
                    + (int) Arrays.stream(numberedMeters, 0, numbered)
                            .distinct()
                            .count();
            tally.mergeKeys();
        }
    }

    private void limitWaiting() {
        if (tally.waiting().size() > MOST_WAITING_BYTES) {
            newRows += mergeWaiting();
        }
    }

    /** Returns how many new rows the present event made there. */
    private int mergeWaiting() {
        int made = tally.merge(firstWaitingAt == NONE ? tally.waiting().size() : firstWaitingAt);
        firstWaitingAt = NONE;
        return made;
    }

    private Amount checked(@Nullable BigDecimal value) {
        return value == null ? amount.setAbsent() : amount.set(Rules.amount(value));
    }
}
