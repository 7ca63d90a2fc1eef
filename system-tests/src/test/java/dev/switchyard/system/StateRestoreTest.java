package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.GroupCut;
import dev.switchyard.core.restore.LoadProgress;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.objects.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the nodes do to load an archive's state. {@link ArchiveRestoreTest} and the twins check the answers that follow. */
@Tag("long")
class StateRestoreTest {
    private static final Settings SHARDED = new Settings(List.of(2L, 6L), 3, 1, 1, 4, 2, 1, 2);
    private static final Settings OTHER = Settings.of(List.of(60L), 900, 300, 2, 1);

    @TempDir
    private Path archive;

    private Window window;
    private List<Object> events;
    private String cursor;

    @Test
    void moreNodesTakeOverAndOneThatLosesItsDiskRejoinsWithTheCharterOfTheFounding() throws IOException {
        loseACluster();
        try (TestCluster heir = awaiting(4)) {
            heir.done("token", "create", "kept", "--role", "read");
            JsonNode result = heir.done("restore", archive);

            assertExact(heir);
            assertThat(heir.done("restore", archive)).as("run again").isEqualTo(result);
            assertThat(heir.run("token", "list").stdout()).contains("kept");
            assertThat(new HttpUser(heir.api()).statusOf("/v1/changes?after=" + ClusterApi.escape(cursor)))
                    .as("a reader of the lost cluster goes on")
                    .isEqualTo(200);

            heir.local().kill("node-2");
            Folders.delete(heir.local().data("node-2"));
            heir.local().up();
            heir.local().kill("node-1");
            assertExact(heir);
        }
    }

    @Test
    void damageFailsByNameAndTheCutThatIsOfferedIsRestoredThoughANodeIsKilled() throws IOException {
        loseACluster();
        StateArchive state = new StateArchive(ObjectStores.open(archive.toString()));
        StateCut newest = state.newest().orElseThrow();
        GroupCut log = newest.getGroups(newest.getGroupsCount() - 1);
        List<GroupArchive.Run> runs = state.of(log).runsOf(log);
        String key = runs.get(runs.size() - 1).key();
        byte[] bytes = Files.readAllBytes(archive.resolve(key));
        Files.delete(archive.resolve(key));
        String offer = "--cut " + (newest.getNumber() - 1);

        try (TestCluster heir = awaiting(3)) {
            assertThat(heir.run("restore", archive).exits(1).stderr()).contains("the archive lacks", log(log), offer);
            bytes[bytes.length - 1] ^= 1;
            Files.write(archive.resolve(key), bytes);
            assertThat(heir.run("restore", archive).exits(3).stderr())
                    .contains(key + " is not what was archived", offer);

            heir.api()
                    .postRepeatable(
                            "/v1/restore/state?cut=" + (newest.getNumber() - 1) + "&url="
                                    + ClusterApi.escape(archive.toString()),
                            new byte[0],
                            JsonNode.class);
            TestCluster.await(
                    "a node has the plan",
                    () -> heir.api()
                                    .get("/v1/restore/state", LoadProgress.class)
                                    .stage()
                            != LoadProgress.Stage.CHECKING);
            heir.local().killAll();
            heir.local().startAll(0, Map.of());
            TestCluster.await(
                    "the restore ends",
                    () -> heir.run("restore", archive, "--cut", newest.getNumber() - 1)
                                    .exitCode()
                            == 0);
            assertExact(heir);
        }
    }

    @Test
    void nodesThatLackTheMemoryRefuseAndADeadOneIsNamed() throws IOException {
        loseACluster();
        try (TestCluster small = TestCluster.awaitingRestore(OTHER)
                .withJavaOptions("-Dswitchyard.mostIdentities=3")
                .start()) {
            assertThat(small.run("restore", archive).exits(1).stderr()).contains("has memory for 3");
        }
        try (TestCluster heir = TestCluster.awaitingRestore(OTHER)
                .withJavaOptions("-Dswitchyard.restoreSilenceS=5")
                .start()) {
            heir.local().kill("node-3");
            TestCluster.await(
                    "the restore gives up on the node",
                    () -> heir.run("restore", archive).exits(1).stderr().contains("node-3 does not answer, and"));

            heir.local().up();
            heir.done("restore", archive);

            assertExact(heir);
        }
    }

    private static String log(GroupCut cut) {
        return new GroupId(cut.getGroup()).toString();
    }

    /** Its logs have been trimmed, so the cut has snapshots. */
    private void loseACluster() throws IOException {
        Retention retention = new Retention(1, Map.of()).withArchive(archive.toString(), null);
        try (TestCluster lost = TestCluster.of(3, SHARDED, retention, false).start()) {
            window = Window.containing(6, lost.status().logTime().getEpochSecond());
            events = IntStream.range(0, 20)
                    .<Object>mapToObj(each -> Biller.event("acme", Biller.start(window), 7))
                    .toList();
            new Biller(lost).backfill(events);
            StateArchive state = new StateArchive(ObjectStores.open(archive.toString()));
            long sentS = lost.status().logTime().getEpochSecond();
            TestCluster.await(
                    "two cuts have the events in snapshots",
                    () -> state.numbers().stream()
                                    .map(state::cut)
                                    .filter(cut -> cut.getArchivedThroughS() > sentS + 12)
                                    .filter(cut -> cut.getGroupsList().stream()
                                            .allMatch(group -> group.getGroup() < 0
                                                    || group.getSnapshot().getIndex() > 0))
                                    .count()
                            >= 2);
            cursor = lost.api()
                    .get("/v1/changes", JsonNode.class)
                    .required("cursor")
                    .asText();
            lost.local().killAll();
        }
    }

    private static TestCluster awaiting(int nodes) throws IOException {
        return TestCluster.awaitingRestore(nodes, OTHER).start();
    }

    private void assertExact(TestCluster heir) {
        new Biller(heir).backfill(events);
        assertThat(heir.api()
                        .usage("acme", 6, Biller.start(window), Biller.end(window))
                        .adjustedTotals())
                .singleElement()
                .satisfies(total -> assertThat(total.sum()).isEqualByComparingTo("140"));
    }
}
