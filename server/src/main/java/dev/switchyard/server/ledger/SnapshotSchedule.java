package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Settings;
import java.util.function.DoubleSupplier;

/**
 * When a ledger's replica replaces its log with a snapshot. A start replays that log, so it should be short. But writing
 * costs time, and a follower that misses a trimmed entry has to copy all of history.
 */
final class SnapshotSchedule {
    private static final long LEAST_BYTES = 32L << 20;
    private static final long MOST_REPLAYED_BYTES = 128L << 20;
    private static final long MOST_BYTES = 512L << 20;
    /** Even the smallest entry takes as long to replay as this many bytes of rows. A sharded ledger's root has only those. */
    private static final int LEAST_ENTRY_BYTES = 32 << 10;

    private static final long MOST_S = 600;

    private final Settings settings;
    private final DoubleSupplier lots;
    private long logBytes;
    private long replayBytes;
    private long lastAtS;
    private long wantedBytes;

    /** @param lots from 0 to 1. They keep a group's replicas from all writing at once, so that one is ready to take over. */
    SnapshotSchedule(Settings settings, DoubleSupplier lots) {
        this.settings = settings;
        this.lots = lots;
    }

    /** After a snapshot is written or loaded. Its size leaves out what is only linked. */
    void restart(long timeS, long stateBytes) {
        logBytes = 0;
        replayBytes = 0;
        lastAtS = timeS;
        wantedBytes = (long)
                (Math.min(MOST_REPLAYED_BYTES, Math.max(LEAST_BYTES, 2 * stateBytes)) * (1 + lots.getAsDouble()) / 2);
    }

    boolean isDueAfter(int entryBytes, long timeS, boolean memberBehind) {
        logBytes += entryBytes;
        replayBytes += Math.max(entryBytes, LEAST_ENTRY_BYTES);
        boolean wanted = replayBytes > wantedBytes || timeS - lastAtS > MOST_S;
        boolean due = logBytes > MOST_BYTES || (wanted && !memberBehind);
        // It waits for the second after windows close, when nobody waits for the disk.
        boolean justAfterClose =
                Math.floorMod(timeS - settings.graceS() - 1, Math.min(settings.smallestS(), settings.flushS())) == 0;
        return (due && justAfterClose) || logBytes > 2 * MOST_BYTES;
    }
}
