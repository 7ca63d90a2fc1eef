package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.rows.KeyWriter;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.Labels;
import dev.switchyard.job.internal.Rules;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes a job's additions for the event at which a reader stands. */
final class MeterSink implements Meters {
    /** Reached only inside an event that makes thousands of additions. */
    private static final int MOST_WAITING_BYTES = 256 * 1024;

    private final BlockReader event;
    private final RowAllowance allowance;
    private final Amount amount = new Amount();
    private final RowState state = new RowState();
    private final Encoder key = new Encoder();
    private final KeyWriter keys = new KeyWriter(key);
    private final BiConsumer<String, String> dimension = keys::dimension;
    private Tally tally;
    private boolean readsNames;

    // Of the present event, by name.
    private long additions;
    private int firstWaitingAt;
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
            Rules.rowsOfOneEvent(newRows + tally.merge(firstWaitingAt));
            allowance.requireKept();
        }
        newRows = 0;
        additions = 0;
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
        key.truncate(0);
        key.putUtf8(Labels.name("a meter", meter));
        addToKey(state.set(1, checked(value)));
    }

    @Override
    public void add(Meter meter, @Nullable BigDecimal value) {
        Rules.takesMembers(meter, false);
        state.set(1, checked(value));
        add(meter, null, meter.aggregate() == Aggregate.LATEST && value != null ? state.at(event.timeNanos()) : state);
    }

    @Override
    public void addDistinct(Meter meter, @Nullable Object member) {
        Rules.takesMembers(meter, true);
        String text = Labels.value(member);
        add(meter, text, state.set(1, text == null ? amount.setAbsent() : amount.set(0, 0)));
    }

    private void add(Meter meter, @Nullable String member, RowState added) {
        key.truncate(0);
        keys.begin(meter.name(), meter.aggregate());
        meter.forEachDimension(dimension);
        addToKey(added.declared(keys.end(member)));
    }

    private void addToOwn(Amount value) {
        tally.add(event.seriesNames(), event.series(), value);
        limitWaiting();
    }

    private void addToKey(RowState added) {
        Encoder waiting = tally.waiting();
        if (additions == 0) {
            readsNames = true;
            firstWaitingAt = waiting.size();
        }
        additions++;
        added.write(waiting.putBytes(event.tenantBytes()).putBytes(key.array(), 0, key.size()));
        limitWaiting();
    }

    private void limitWaiting() {
        if (tally.waiting().size() > MOST_WAITING_BYTES) {
            newRows += tally.merge(additions == 0 ? tally.waiting().size() : firstWaitingAt);
            firstWaitingAt = 0;
        }
    }

    private Amount checked(@Nullable BigDecimal value) {
        return value == null ? amount.setAbsent() : amount.set(Rules.amount(value));
    }
}
