package dev.switchyard.server.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.restore.Cutter;
import dev.switchyard.core.restore.DownloadProgress;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.storage.objects.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadTest {
    private static final GroupId LOG = GroupId.partition(0);
    private static final List<Member> MEMBERS = IntStream.rangeClosed(1, 3)
            .mapToObj(number -> new Member("node-" + number, "host-" + number, 7400, null))
            .toList();
    private static final Charter CHARTER = new Charter(
            Charter.FORMAT,
            "id",
            "secret",
            1,
            2,
            "token",
            Settings.of(List.of(60L), 900, 300, 2, 1),
            new Retention(600, Map.of()),
            false,
            MEMBERS);

    @TempDir
    private Path store;

    @TempDir
    private Path data;

    private Heir heir;
    private RestoreFolder folder;
    private List<GroupArchive.Run> runs;

    /** Only the log has anything: three entries, each in an object of its own. */
    @BeforeEach
    void archive() {
        StateArchive archive = new StateArchive(ObjectStores.open(store.toString()));
        Cutter.Groups groups = new Cutter.Groups() {
            @Override
            public Supplier<Reading> read(GroupId group) {
                return () -> new Reading(
                        group.equals(LOG) ? 2 : -1, 100, 1, null, new Reading.OfControl(0, 1, 50, 0), null, 500);
            }

            @Override
            public Supplier<StoredSnapshot> snapshot(GroupId group, long line, StoredSnapshot base) {
                return () -> base;
            }

            @Override
            public Supplier<?> putEntries(GroupId group, long line, long afterIndex, long throughIndex) {
                archive.of(group, line)
                        .putEntries(
                                afterIndex,
                                throughIndex,
                                (from, through, maxBytes) -> List.of(new PartitionEntry.Barrier(from).encode()));
                return () -> true;
            }
        };
        StateCut cut = ((Cutter.Made) new Cutter(CHARTER, archive, groups, List.of()).cut()).cut();
        runs = archive.of(LOG, 0).runsOf(cut.getGroups(cut.getGroupsCount() - 1));
        heir = Heir.of(
                Heir.planFor(MEMBERS, Map.of())
                        .setUrl(store.toString())
                        .setCut(cut)
                        .build(),
                CHARTER);
        folder = new RestoreFolder(
                new NodeConfig(CHARTER, MEMBERS.get(0), "", List.of(), data, false, null, Duration.ZERO));
    }

    @Test
    void withoutRoomItIsRefusedAndWritesNothing() {
        assertThat(ended(trial -> trial.check(new Download.Room(1, 10_000))).getProblem())
                .contains("MB of disk");
        assertThat(ended(trial -> trial.check(new Download.Room(1000, 499))).getProblem())
                .contains("has memory for 499");
        assertThat(ended(trial -> trial.check(new Download.Room(1000, 10_000))).getDone())
                .isTrue();
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void aSecondRunFetchesOnlyWhatTheFirstLacked() throws IOException {
        Path last = store.resolve(runs.get(2).key());
        byte[] sound = Files.readAllBytes(last);
        Files.write(last, new byte[sound.length]);
        assertThat(download().getChangedKey()).isEqualTo(runs.get(2).key());

        Files.write(last, sound);
        Files.write(store.resolve(runs.get(0).key()), new byte[1]);
        assertThat(download().getDone()).isTrue();
        ReplicaFolder log = new ReplicaFolder(folder.replicas().resolve(LOG.toString()), LOG);
        assertThat(log.identity()).isNotNull();
        assertThat(new LogFolder(log.segments()).segments())
                .extracting(LogFile::last)
                .containsExactly(0L, 1L, 2L);
    }

    private DownloadProgress download() {
        return ended(Download::progress);
    }

    private DownloadProgress ended(Function<Download, DownloadProgress> work) {
        try (Download download = new Download(heir, folder)) {
            DownloadProgress progress = work.apply(download);
            for (; !progress.getDone() && !progress.getStopped(); progress = work.apply(download)) {
                LockSupport.parkNanos(1_000_000);
            }
            return progress;
        }
    }
}
