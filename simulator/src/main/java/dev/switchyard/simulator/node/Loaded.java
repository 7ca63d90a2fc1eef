package dev.switchyard.simulator.node;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.simulator.world.ModelLog;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore gives each replica of a group.
 *
 * @param snapshot of the kind that the group's replicas make; null if it has none
 */
public record Loaded(long snapshotIndex, @Nullable Object snapshot, List<Bytes> entries) {
    @SuppressWarnings("unchecked")
    <S> void begin(ModelLog<S> log) {
        log.beginWith((S) snapshot, entries);
    }

    /** With its entries applied. */
    public ControlState asControl(Charter charter) {
        ControlState state = snapshot == null
                ? ControlState.founding(charter)
                : ControlState.restore(charter.settings(), (Bytes) snapshot);
        entries.forEach(entry -> state.replay(ControlEntry.read(new Decoder(entry))));
        return state;
    }

    public long lastIndex() {
        return snapshotIndex + entries.size();
    }

    public Loaded followedBy(Bytes entry) {
        return new Loaded(
                snapshotIndex,
                snapshot,
                Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }
}
