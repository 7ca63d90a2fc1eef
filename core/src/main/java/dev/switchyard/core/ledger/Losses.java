package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.Loss;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clusters from whose archived state this ledger has gone on. Each may have shown readers more than it had archived, so versions and
 * positions go on from above anything that it can have given out.
 */
final class Losses {
    /** More versions than a window can get in one cluster. */
    static final long VERSIONS_A_CLUSTER = 1_000_000;

    private final Settings settings;

    /** Those of this era, oldest first. */
    private List<Loss> own = List.of();

    Losses(Settings settings) {
        this.settings = settings;
    }

    List<Loss> own() {
        return own;
    }

    void add(Loss loss) {
        own = Stream.concat(own.stream(), Stream.of(loss)).toList();
    }

    /** When the newest restore was; 0 if there has been none. */
    long restoredAtS() {
        return own.isEmpty() ? 0 : own.get(own.size() - 1).restoredAtS();
    }

    /**
     * What to add to the versions of a window that a lost cluster may have shown unsealed. It grows with the time of the restore, and
     * not with a count of restores, since one archive can be restored twice, and the second heir knows nothing of the first.
     *
     * @param earlier the history that this era began with; null if there is none
     */
    long earlierVersionsOf(Window window, @Nullable History earlier, Routing routing) {
        List<Era> eras = earlier == null ? List.of() : earlier.eras();
        long versions = 0;
        for (Loss loss : withThoseOf(earlier)) {
            long shownForS = loss.restoredAtS() - settings.closesAtS(window) + 1;
            Routing then = loss.era() < eras.size() ? eras.get(loss.era()).routing() : routing;
            if (shownForS > 0
                    && !loss.hadSealed(window, then, settings)
                    && Era.thatSealed(window, eras.subList(0, loss.era()), settings) == null) {
                versions = Math.max(versions, shownForS * VERSIONS_A_CLUSTER);
            }
        }
        return versions;
    }

    /** Oldest first. */
    List<Loss> withThoseOf(@Nullable History earlier) {
        return earlier == null || earlier.losses().isEmpty()
                ? own
                : Stream.concat(earlier.losses().stream(), own.stream()).toList();
    }

    void write(Encoder out) {
        out.putList(own, out::putJson);
    }

    void read(Decoder in) {
        own = in.getList(each -> each.getJson(Loss.class));
    }
}
