package dev.switchyard.core.worker;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.job.internal.LoggedEvent;
import dev.switchyard.protocol.ClusterVersion;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows a job the event at which a reader stands. */
final class EventView implements LoggedEvent {
    private final BlockReader reader;
    private final int clusterVersion;
    private boolean readsNames;
    private boolean readsMeters;

    /** @param clusterVersion whose rules hold for the reader's events */
    EventView(BlockReader reader, int clusterVersion) {
        this.reader = reader;
        this.clusterVersion = clusterVersion;
    }

    @Override
    public void beginRun() {
        reader.beginRun();
    }

    @Override
    public boolean takesEveryZeroAsMissing() {
        return clusterVersion < ClusterVersion.SECOND;
    }

    /** Whether the job has asked for any tenant's name. */
    boolean readsNames() {
        return readsNames;
    }

    boolean readsMeters() {
        return readsMeters;
    }

    @Override
    public String tenant() {
        readsNames = true;
        return reader.tenant();
    }

    @Override
    public String meter() {
        readsMeters = true;
        return reader.meter();
    }

    @Override
    public String source() {
        return reader.source();
    }

    @Override
    public String id() {
        return reader.id();
    }

    @Override
    public Instant time() {
        return reader.time();
    }

    @Override
    public BigDecimal value() {
        return reader.value().toBigDecimal();
    }

    @Override
    public boolean hasValue() {
        return !reader.value().isAbsent();
    }

    @Override
    public Map<String, @Nullable Object> data() {
        return reader.data();
    }

    @Override
    public @Nullable Object attribute(String name) {
        return reader.attribute(name);
    }
}
