package dev.switchyard.core.restore;

import static dev.switchyard.core.restore.ModelGroups.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.archive.ArchiveException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateArchiveTest {
    private final ModelGroups cluster = new ModelGroups();
    private final ModelGroups.Group log = cluster.group(LOG);
    private final Random random = new Random(1);

    @Test
    void throughFailuresEachKeptCutStaysWholeAndNothingElseStays() {
        Map<Long, List<String>> held = new HashMap<>();
        cluster.store.fails = () -> random.nextInt(25) == 0;
        for (int round = 0; round < 400; round++) {
            change();
            held.put(cluster.archive.newest().map(cut -> cut.getNumber() + 1).orElse(0L), cluster.held());
            try {
                cluster.tryCut();
                cluster.archive.expire(3);
            } catch (ArchiveException e) {
                assertThat(e).hasMessage("down");
            }
            cluster.archive
                    .numbers()
                    .forEach(number -> assertThat(cluster.download(cluster.archive.cut(number)))
                            .isEqualTo(held.get(number)));
        }

        cluster.store.fails = () -> false;
        snapshot();
        IntStream.range(0, 3).forEach(each -> cluster.cut());
        cluster.archive.expire(3);
        StateCut last = cluster.archive.newest().orElseThrow();
        assertThat(last.getNumber()).isGreaterThan(150);
        assertThat(keys("state/partition-0/"))
                .containsExactlyElementsOf(
                        cluster.archive.of(LOG, 0).keysOf(last.getGroups(last.getGroupsCount() - 2)));
    }

    /** A file may come back after some snapshots without it, as when another replica leads. */
    private void change() {
        cluster.append(LOG, random.nextInt(8));
        if (random.nextInt(3) == 0) {
            snapshot();
        }
    }

    private void snapshot() {
        cluster.append(LOG, 1);
        log.snapshotIndex = log.entries.size() - 1L;
        log.files.keySet().removeIf(name -> random.nextInt(3) == 0);
        String fixed = "fixed-" + random.nextInt(4);
        log.files.put(fixed, fixed.repeat(12));
        log.files.put("state", "the same beginning ".repeat(3) + log.snapshotIndex);
    }

    @Test
    void aSnapshotNeitherReadsNorUploadsWhatTheLastOneHad() {
        snapshot();
        cluster.cut();
        int pieces = keys("state/partition-0/pieces/").size();
        cluster.fileReads = 0;
        cluster.append(LOG, 1);
        log.snapshotIndex++;
        log.files.put("state", "the same beginning ".repeat(3) + "and another end");

        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
        assertThat(cluster.fileReads).isEqualTo(2);
        assertThat(keys("state/partition-0/pieces/")).hasSize(pieces + 1);
    }

    @Test
    void aSnapshotThatNoCutTookSparesTheNextItsFilesButNotThoseThatMayExpire() {
        log.files.put("fixed-old", "old");
        log.snapshotIndex = 0;
        cluster.append(LOG, 9);
        StoredSnapshot first =
                cluster.snapshot(LOG, 0, GroupArchive.NO_SNAPSHOT).get();
        log.snapshotIndex = 5;
        log.files.put("fixed-new", "new");
        var unused = cluster.snapshot(LOG, 0, first).get();
        StoredSnapshot base = cluster.archive.of(LOG, 0).putSnapshot(first, new LocalSnapshot(3, List.of()));
        cluster.fileReads = 0;
        log.snapshotIndex = 8;

        StoredSnapshot next = cluster.snapshot(LOG, 0, base).get();
        assertThat(cluster.fileReads).isOne();
        assertThat(cluster.archive.of(LOG, 0).files(next))
                .extracting(file -> file.getPieces(0).getFirstIndex())
                .containsExactly(5L, 8L);
    }

    @Test
    void aStoreThatFailsInEveryTryStillGetsABacklog() {
        log.files.put("state", IntStream.range(0, 200).mapToObj(String::valueOf).collect(Collectors.joining()));
        log.snapshotIndex = 0;
        cluster.append(LOG, 60);
        int[] writes = {0};
        cluster.store.fails = () -> ++writes[0] % 9 == 0;

        for (int tries = 0; tries < 20 && cluster.archive.numbers().isEmpty(); tries++) {
            try {
                cluster.tryCut();
            } catch (ArchiveException e) {
                assertThat(e).hasMessage("down");
            }
        }
        assertThat(cluster.download(cluster.archive.cut(0))).isEqualTo(cluster.held());
    }

    @Test
    void aCutThatComesBackAfterItHasExpiredMakesNothingElseExpire() {
        snapshot();
        StateCut first = cluster.cut();
        StateCut second = cluster.cut();
        cluster.cut();
        // A stale writer's, with a snapshot that no later cut builds on.
        StoredSnapshot fork =
                cluster.archive.of(LOG, 0).putSnapshot(GroupArchive.NO_SNAPSHOT, new LocalSnapshot(9, List.of()));
        cluster.store.delete("state/cuts/000000000001");
        int place = first.getGroupsCount() - 2;
        cluster.archive.publish(second.toBuilder()
                .setGroups(place, second.getGroups(place).toBuilder().setSnapshot(fork))
                .build());

        cluster.archive.expire(2);
        assertThat(cluster.download(cluster.archive.cut(2))).isEqualTo(cluster.held());
    }

    @Test
    void anyMissingOrChangedObjectFailsByNameAndTheCutBeforeIsOffered() {
        snapshot();
        StateCut older = cluster.cut();
        Set<String> shared = Set.copyOf(cluster.store.objects.keySet());
        snapshot();
        cluster.append(LOG, 7);
        long newest = cluster.cut().getNumber();
        List<String> own =
                keys("state/").stream().filter(key -> !shared.contains(key)).toList();
        assertThat(own).hasSizeGreaterThan(5);

        for (String key : own) {
            byte[] sound = cluster.store.objects.remove(key);
            assertThatThrownBy(() -> cluster.download(cluster.archive.cut(newest)))
                    .hasMessageStartingWith("the archive lacks memory/" + key.replaceFirst("(entries/\\d+-).*", "$1"));
            assertThat(cluster.archive.newestWhole(Set.of())).contains(older);

            byte[] changed = sound.clone();
            changed[changed.length / 2] ^= 1;
            cluster.store.objects.put(key, changed);
            assertThatThrownBy(() -> cluster.download(cluster.archive.cut(newest)))
                    .hasMessage("memory/" + key + " is not what was archived")
                    .isInstanceOfSatisfying(
                            ArchiveException.class,
                            found -> assertThat(found.changedKey()).contains(key));
            assertThat(cluster.archive.newestWhole(Set.of(key))).contains(older);
            cluster.store.objects.put(key, sound);
        }
    }

    @Test
    void entriesThatTheStoreHasLostComeAgainAndALostPieceWithTheNextSnapshot() {
        log.files.put("fixed", "the same in each snapshot");
        log.snapshotIndex = 0;
        cluster.append(LOG, 20);
        StateCut cut = cluster.cut();
        Upkeep upkeep = new Upkeep(cluster.archive, cluster);

        cluster.store.delete(keys("state/partition-0/entries/").get(2));
        assertThat(upkeep.check(cut)).isEmpty();
        assertThat(cluster.download(cut)).isEqualTo(cluster.held());

        String piece = keys("state/partition-0/pieces/").get(0);
        cluster.store.delete(piece);
        assertThat(upkeep.check(cluster.cut())).contains("the archive lacks memory/" + piece);
        log.snapshotIndex = 5;
        StateCut mended = cluster.cut();
        assertThat(upkeep.check(mended)).isEmpty();
        assertThat(cluster.download(mended)).isEqualTo(cluster.held());
    }

    private List<String> keys(String prefix) {
        return cluster.store.objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }
}
