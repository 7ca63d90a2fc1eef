package dev.switchyard.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.store.SetAside;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotScrubTest {
    @Test
    void damageInAFileThatNobodyReadsIsMetWithinADayAtTheGivenPace(@TempDir Path root) throws IOException {
        Snapshots snapshots = new Snapshots(root, new SetAside(root.resolve("aside")), file -> {});
        Path draft = snapshots.newDraft();
        for (String name : List.of("a", "b")) {
            Files.write(Snapshots.filesIn(draft).resolve(name), new byte[100]);
        }
        snapshots.publish(
                draft, snapshots.describe(draft, new Position(1, 10), LogEntryProto.getDefaultInstance()), false);
        AtomicLong nowNs = new AtomicLong();
        SnapshotScrub scrub = new SnapshotScrub(snapshots, nowNs::get);
        nowNs.addAndGet(TimeUnit.HOURS.toNanos(1));
        assertThat(scrub.check(1_000)).isEqualTo(200);
        DamageTest.flip(snapshots.filesOf(10).resolve("b"));
        assertThat(scrub.check(1_000)).isZero();

        nowNs.addAndGet(TimeUnit.DAYS.toNanos(1));
        assertThat(scrub.check(1)).isEqualTo(100);
        assertThat(snapshots.damagedFile()).isNull();
        assertThat(scrub.check(1)).isEqualTo(100);
        assertThat(snapshots.damagedFile()).isEqualTo("b");
    }
}
