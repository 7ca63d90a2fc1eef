package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.objects.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an archive keeps of a cluster's past, and what the clusters after it can still read there. */
@Tag("long")
class LostArchivesTest {
    private static final long LARGE_S = 4;
    private static final Settings SETTINGS = new Settings(List.of(2L, LARGE_S), 3, 1, 1, 2, 2, 1, 1);

    @TempDir
    private Path folder;

    @Test
    void eventsAuditsRestatingAndBackfillsReachBackPastTwoLosses() throws IOException {
        Window old;
        List<Object> events;
        try (TestCluster first =
                TestCluster.of(3, SETTINGS, archivedIn("first"), false).start()) {
            old = Window.containing(LARGE_S, nowS(first));
            events = IntStream.range(0, 20)
                    .<Object>mapToObj(each -> Biller.event("acme", Biller.start(old), 5))
                    .toList();
            new Biller(first).backfill(events);
            awaitTrimmed("first", old.endS() + 10);
        }
        try (TestCluster second = heirOf("first", "second")) {
            events = Stream.concat(events.stream(), Stream.of(Biller.event("acme", Biller.start(old), 1000)))
                    .toList();
            new Biller(second).backfill(events);
            awaitTrimmed("second", nowS(second) + 2);
        }
        try (TestCluster third = heirOf("second", "third")) {
            Object[] list = {"events", "--tenant", "acme", "--from", Biller.start(old), "--to", Biller.end(old)};
            assertThat(third.done(list)).hasSize(21);
            assertThat(new HttpUser(third.api()).send("/v1/events?backfill=true", events))
                    .containsOnly("duplicate");
            third.run("audit", "4s", Biller.start(old)).exits(0);
            third.done("deploy", "triple", "--set", "scale=3");
            third.done(
                    "restate",
                    "--from",
                    Biller.start(old),
                    "--to",
                    Biller.end(old),
                    "--with",
                    "triple",
                    "--tenant",
                    "acme");
            assertThat(third.api()
                            .usage("acme", LARGE_S, Biller.start(old), Biller.end(old))
                            .adjustedTotals())
                    .singleElement()
                    .satisfies(total -> assertThat(total.sum()).isEqualByComparingTo("3300"));

            Files.move(folder.resolve("first"), folder.resolve("elsewhere"));
            assertThat(third.run(list).exits(1).stderr()).contains("no longer in " + folder.resolve("first"));
        }
    }

    @Test
    void onceTheUpgradeIsFinalizedStateTakesThePlaceOfTheOldHistoryAndIsKeptWhole() throws IOException {
        Path archive = folder.resolve("own");
        try (TestCluster cluster = TestCluster.atVersion(ClusterVersion.SECOND, SETTINGS, archivedIn("own"))
                .withJavaOptions("-Dswitchyard.keptCuts=2")
                .start()) {
            new Biller(cluster)
                    .backfill(List.of(Biller.event("acme", cluster.status().logTime(), 5)));
            TestCluster.await(
                    "the history is archived",
                    () -> !filesIn(archive.resolve("frames")).isEmpty());
            assertThat(archive.resolve("state")).doesNotExist();

            cluster.upgrade();

            TestCluster.await(
                    "the old history and the first cut have expired",
                    () -> Stream.of("cuts", "history", "frames", "jars")
                                    .allMatch(
                                            old -> filesIn(archive.resolve(old)).isEmpty())
                            && Files.notExists(archive.resolve("state/cuts/000000000000")));
            for (Path entries : filesIn(archive.resolve("state/control/entries"))) {
                Files.delete(entries);
            }
            TestCluster.await(
                    "the entries are uploaded again",
                    () -> cluster.run("restore", archive, "--check").exitCode() == 0);
        }
    }

    private Retention archivedIn(String name) {
        return new Retention(1, Map.of(), 4).withArchive(folder.resolve(name).toString(), null);
    }

    private TestCluster heirOf(String lost, String own) throws IOException {
        TestCluster heir =
                TestCluster.awaitingRestore(3, SETTINGS, archivedIn(own)).start();
        heir.done("restore", folder.resolve(lost));
        return heir;
    }

    /** Until the newest cut's logs begin after that time. A snapshot says its time nowhere, so it goes by an earlier cut's indexes. */
    private void awaitTrimmed(String name, long timeS) {
        StateArchive state =
                new StateArchive(ObjectStores.open(folder.resolve(name).toString()));
        TestCluster.await(
                "a cut has that time",
                () -> state.newest()
                        .filter(cut -> cut.getArchivedThroughS() > timeS)
                        .isPresent());
        StateCut then = state.newest().orElseThrow();
        TestCluster.await("snapshots have passed it", () -> {
            StateCut now = state.newest().orElseThrow();
            return IntStream.range(0, now.getGroupsCount())
                    .allMatch(i -> now.getGroups(i).getGroup() < 0
                            || now.getGroups(i).getSnapshot().getIndex()
                                    > then.getGroups(i).getIndex());
        });
    }

    private static long nowS(TestCluster cluster) {
        return cluster.status().logTime().getEpochSecond();
    }

    private static List<Path> filesIn(Path tree) {
        try (Stream<Path> all = Files.exists(tree) ? Files.walk(tree) : Stream.empty()) {
            return all.filter(Files::isRegularFile).toList();
        } catch (IOException | UncheckedIOException deletedMeanwhile) {
            return filesIn(tree);
        }
    }
}
