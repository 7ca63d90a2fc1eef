package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which build has computed which events of the unsealed windows. After a patch, each log changes builds at a commit of its own,
 * and a restore from an archive must do the same. It is kept from the second cluster version on.
 */
final class Stints {
    /** An archive reads what has sealed a moment before it reads these. */
    private static final long MARGIN_S = 600;

    private record Key(Lane lane, int log, String build) {}

    private final Settings settings;
    private final Progress progress;
    private final Map<Key, Stint> all = new LinkedHashMap<>();

    Stints(Settings settings, Progress progress) {
        this.settings = settings;
        this.progress = progress;
    }

    /** Takes each chunk of a commit that counts. */
    void add(Commit chunk) {
        // Only an owner counts the events that make no row.
        boolean mayHaveEvents = chunk.lane().shadow()
                || !chunk.blocks().isEmpty()
                || !chunk.counts().isEmpty();
        if (mayHaveEvents && isKept()) {
            int known = all.size();
            add(new Stint(chunk.lane(), chunk.partition(), chunk.build(), chunk.toS(), chunk.toS()));
            if (all.size() > known) {
                all.values().retainAll(Set.copyOf(recent()));
            }
        }
    }

    private void add(Stint next) {
        all.merge(
                new Key(next.lane(), next.log(), next.build()),
                next,
                (old, same) -> new Stint(old.lane(), old.log(), old.build(), old.firstS(), next.lastS()));
    }

    List<Stint> recent() {
        long fromS = Sealing.firstUnsealedS(progress.sealedThroughS() - MARGIN_S, settings);
        return all.values().stream().filter(stint -> stint.lastS() >= fromS).toList();
    }

    private boolean isKept() {
        return progress.routing().clusterVersion() >= ClusterVersion.SECOND;
    }

    void write(Encoder out) {
        if (isKept()) {
            out.putJson(all.values());
        }
    }

    void read(Decoder in) {
        if (isKept()) {
            List.of(in.getJson(Stint[].class)).forEach(this::add);
        }
    }
}
