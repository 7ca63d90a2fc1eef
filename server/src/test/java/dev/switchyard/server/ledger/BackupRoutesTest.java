package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupRoutesTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 1, 1, 1, 1);
    private static final Timeline STANDBY = Timeline.founding("v1", true).withTick(1_800_000_000);

    @Test
    void aRestoreThatLeavesDoubtsBeginsOnlyOnceTheLedgerCanKeepThem() {
        Timeline finalized = STANDBY.withClusterVersion(ClusterVersion.SECOND, SETTINGS);

        assertThatThrownBy(() -> offer(0, false, STANDBY, 0))
                .hasMessageContaining("first run `switchyard upgrade finalize`");
        assertThatThrownBy(() -> offer(0, false, finalized, 1).join()).hasMessageContaining("yet to hear");
        assertThat(offer(0, false, finalized, 2)).isCompleted();
    }

    @Test
    void aPlannedMoveAndARestoreThatHasBegunGoOnAtTheFirstVersion() {
        assertThat(offer(0, true, STANDBY, 1)).isCompleted();
        assertThat(offer(100, false, STANDBY, 1)).isCompleted();
    }

    private static CompletableFuture<?> offer(long offset, boolean nothingLost, Timeline known, long ledgersEpoch) {
        return BackupRoutes.requireDoubtsCanBeKept(
                new RestoreSlice("a", offset, nothingLost, false, false, 1, Bytes.utf8("slice")),
                known.routing(),
                () -> CompletableFuture.completedFuture(ledgersEpoch));
    }
}
