package dev.switchyard.core.timeline;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What control tells the ledger to do with one version's unsealed windows. It travels in an epoch, so every group of the
 * ledger has it before any tick after {@code atS}, and all of them act at the same place in the partitions' logs.
 *
 * @param atS the last tick before the order
 * @param build the version's new build. Rows of earlier builds do not count as recomputed.
 * @param like the version whose code that build has. Windows that it guards take its rows, with no replay.
 * @param replayAfterS the tick after which the log is read again; null if it is not
 * @param sealedS for a replacement: which windows the ledger's root had sealed when it began to hold the rest
 */
public record LedgerOrder(
        Kind kind,
        String version,
        long atS,
        String build,
        @Nullable String like,
        @Nullable Long replayAfterS,
        Map<String, Long> sealedS) {

    public enum Kind {
        /** Seal none of its windows, and compute them again on the side. */
        HOLD,
        /** Put those rows in the place of all that it has committed through {@code atS}, and then seal as usual. */
        REPLACE,
        /** Give up a hold. */
        RELEASE,
        /** Stop guarding its windows. */
        WAIVE
    }

    public static LedgerOrder of(Kind kind, String version, long atS) {
        return new LedgerOrder(kind, version, atS, "", null, null, Map.of());
    }

    /** What follows this hold. */
    public LedgerOrder replacement(long timeS, Map<String, Long> sealedAtHoldS) {
        return new LedgerOrder(Kind.REPLACE, version, timeS, build, like, replayAfterS, sealedAtHoldS);
    }
}
