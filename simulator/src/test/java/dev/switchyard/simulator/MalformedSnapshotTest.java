package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.2 applied {@link #oldLog} and wrote the snapshot, which is stored as one frame a line. */
class MalformedSnapshotTest {
    private static final Path SNAPSHOT = Path.of("src/test/resources/snapshot-0.2-malformed.txt");
    /** The last of its hour: rows for a window that is open were read at once, and stopped the node. */
    private static final Window MINUTE = new Window(60, 1_799_999_940);

    private static final long START_S = MINUTE.startS();
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 3);

    @Test
    void aReplicaThatLoadsItAndOneThatReplaysItsLogAskForTheSameCommitsAndEndExact() throws IOException {
        LedgerState loaded = empty();
        loaded.read(Files.readAllLines(SNAPSHOT).stream()
                .map(line -> Bytes.of(Base64.getDecoder().decode(line)))
                .iterator()::next);
        LedgerState replayed = empty();
        oldLog().forEach(replayed::apply);

        for (LedgerState replica : List.of(loaded, replayed, restarted(loaded))) {
            assertThat(total(replica, MINUTE)).isEqualTo("version 1: 3");
            for (int partition = 0; partition < 3; partition++) {
                assertThat(replica.reads().cursors(partition).settledS()).isEqualTo(START_S + 62);
                List<Commit> again = List.of(
                        commit(partition, START_S + 62, START_S + 63, rows(START_S, 10, 0)),
                        commit(
                                partition,
                                START_S + 63,
                                START_S + 64,
                                rows(START_S, 100, 0),
                                rows(START_S + 60, 1000, 0)));
                replica.apply(entry(null, again.stream().map(Commit::asChecked).toList()));
            }
            assertThat(total(replica, MINUTE)).isEqualTo("version 3: 333");

            replica.apply(entry(new Advance(START_S + 65, 1, List.of(), new long[] {START_S + 3662}), List.of()));
            for (int partition = 0; partition < 3; partition++) {
                replica.apply(entry(
                        null,
                        List.of(commit(partition, START_S + 64, START_S + 3662).asChecked())));
            }
            assertThat(total(replica, new Window(60, START_S + 60))).isEqualTo("version 1: 3000");
            assertThat(total(replica, Window.containing(3600, START_S))).isEqualTo("version 3: 333");
        }
    }

    private static LedgerState empty() {
        return new LedgerState(SETTINGS, GroupId.LEDGER, false, new MemorySealedStore(), alarm -> {});
    }

    private static LedgerState restarted(LedgerState state) {
        List<Bytes> frames = new ArrayList<>();
        state.write(frames::add);
        LedgerState again = empty();
        again.read(frames.iterator()::next);
        return again;
    }

    private static String total(LedgerState replica, Window window) {
        var read = replica.reads().window(window, null);
        return "version " + read.header().version() + ": "
                + Row.merged(read.blocks()).get(0).sum();
    }

    /** Partition 0's amendment at second 63 is cut short, and waits because partition 2 is behind. */
    private static List<Bytes> oldLog() {
        Timeline timeline = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);
        for (int second = 0; second <= 65; second++) {
            timeline = timeline.withTick(START_S + second);
        }
        List<Commit> commits = new ArrayList<>();
        for (int partition = 0; partition < 3; partition++) {
            commits.add(commit(partition, 0, START_S + 62, rows(START_S, 1, 0)));
        }
        for (int partition = 0; partition < 2; partition++) {
            commits.add(commit(partition, START_S + 62, START_S + 63, rows(START_S, 10, 1 - partition)));
            commits.add(
                    commit(partition, START_S + 63, START_S + 64, rows(START_S, 100, 0), rows(START_S + 60, 1000, 0)));
        }
        return List.of(entry(timeline.after(0, 0), commits));
    }

    private static Commit.Block rows(long windowStartS, long sum, int missingBytes) {
        Encoder out = new Encoder().putString("acme").putString("calls").putVarint(1);
        new Amount().set(sum, 0).write(out);
        return new Commit.Block(windowStartS, new Bytes(out.array(), 0, out.size() - missingBytes));
    }

    private static Commit commit(int partition, long fromS, long toS, Commit.Block... blocks) {
        return new Commit(Lane.owner("v1"), partition, fromS, toS, "b", 1, 0, true, List.of(blocks));
    }

    private static Bytes entry(Advance advance, List<Commit> commits) {
        return new LedgerEntry(0, advance, commits, List.of(), List.of(), List.of(), null).encode();
    }
}
