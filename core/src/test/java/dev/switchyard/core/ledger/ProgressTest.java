package dev.switchyard.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 1);
    private static final long START_S = 1_800_000_000L;

    @Test
    void aBackupAndRetentionTakeNoWindowForSealedThatARecomputeHolds() {
        Progress progress = new Progress(SETTINGS, GroupId.LEDGER);
        BucketSet half = BucketSet.of(IntStream.range(0, 2048));
        Timeline.EMPTY
                .withEpoch(Map.of("v1", half, "v2", half.complement()), Map.of(), SETTINGS)
                .routing()
                .epochs()
                .forEach(progress::addEpoch);
        progress.tick(START_S + 2000, new Shadows(SETTINGS, false, RowSpace.onHeap()), window -> false);
        progress.cursors(Lane.owner("v1")).move(0, START_S + 1000);
        progress.cursors(Lane.owner("v2")).move(0, START_S + 2000);
        progress.hold("v2");
        progress.cursors(Lane.owner("v1")).move(0, START_S + 2000);

        Era saved = Json.decode(Json.encode(progress.era(Long.MIN_VALUE)), Era.class);

        Window held = new Window(60, START_S + 60);
        assertThat(progress.isSealed(held)).isFalse();
        assertThat(saved.hadSealed(held, SETTINGS)).isFalse();
        assertThat(saved.hadSealed(new Window(60, START_S), SETTINGS)).isTrue();
        assertThat(progress.sealedThroughS()).isEqualTo(START_S + 1000);
    }
}
