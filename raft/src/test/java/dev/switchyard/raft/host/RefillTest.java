package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.raft.store.SegmentReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group goes on if each of its entries has a sound copy on some disk. */
class RefillTest {
    private Hosts hosts;

    @BeforeEach
    void found(@TempDir Path root) throws IOException {
        hosts = new Hosts(root).found();
        hosts.append(3, 100);
        hosts.assertAllHeldBy(ABC);
    }

    @AfterEach
    void close() {
        hosts.close();
    }

    /** The small entries all lie in the file's last block, where damage looks like a torn write. */
    @ParameterizedTest
    @ValueSource(ints = {10, 200_000})
    void theOnlyTwoCopiesAreDamagedInDifferentEntries(int bytes) throws IOException {
        hosts.stop("c");
        hosts.append(12, bytes);
        long last = markAndStop(List.of("a", "b"));
        damage("a", last - 8);
        damage("b", last - 4);

        assertAllGoOn();
    }

    /** Commit marks are not synced, so nothing then shows that the cut logs lack anything. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyTwoCopiesAreDamagedAndAPowerCutTakesTheirMarks(boolean repliesAreLost) throws IOException {
        hosts.losingRemains.addAll(repliesAreLost ? ABC : List.of());
        damageTheOnlyTwoCopiesAndLoseTheirMarks();

        assertAllGoOn();
    }

    @Test
    void cutLogsWaitForTheRoomToBePiecedTogether() throws IOException {
        damageTheOnlyTwoCopiesAndLoseTheirMarks();
        for (String name : ABC) {
            hosts.freeBytes.put(name, 0L);
            hosts.start(name);
        }
        for (String name : List.of("a", "b")) {
            await(
                    name + " has tried",
                    () -> hosts.status(name).troubles().toString().contains("cannot piece its log together"));
        }
        hosts.assertNoLeaderIsElected();

        hosts.freeBytes.clear();

        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
    }

    private void damageTheOnlyTwoCopiesAndLoseTheirMarks() throws IOException {
        hosts.stop("c");
        hosts.append(12, 100);
        long last = markAndStop(List.of("a", "b"));
        damage("a", last - 8);
        damage("b", last - 4);
        Files.delete(hosts.replicaFolder("a").commitMark());
        Files.delete(hosts.replicaFolder("b").commitMark());
    }

    @Test
    void theOnlyTwoCopiesLieBesideDamagedIdentities() throws IOException {
        hosts.stop("c");
        hosts.append(3, 100);
        markAndStop(List.of("a", "b"));
        DamageTest.flip(hosts.replicaFolder("a").path().resolve("identity"));
        Files.delete(hosts.replicaFolder("b").path().resolve("identity"));

        for (String name : ABC) {
            hosts.start(name).rejoin(hosts.group, ABC);
        }
        hosts.assertAllHeldBy(ABC);
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void upToTwoCopiesOfEveryEntryAreDamagedOverSeveralTerms(long seed) throws IOException {
        for (int term = 0; term < 3; term++) {
            hosts.stopAll();
            assertAllGoOn();
            hosts.append(7, 200_000);
        }
        Random random = new Random(seed);
        for (long index = markAndStop(ABC) - 1; index >= 0; index--) {
            List<String> names = new ArrayList<>(ABC);
            Collections.shuffle(names, random);
            for (String name : names.subList(0, random.nextInt(3))) {
                damage(name, index);
            }
        }

        assertAllGoOn();
    }

    @Test
    void damageInAFileThatNobodyReadsIsMetWithinADay() throws IOException {
        String follower = hosts.followers().get(0);
        Engine engine = hosts.host(follower).replica(hosts.group).running();
        damage(follower, 1);
        AtomicLong nowNs = new AtomicLong();
        LogScrub scrub = new LogScrub(nowNs::get);

        await("it is met", () -> {
            nowNs.addAndGet(TimeUnit.DAYS.toNanos(1));
            scrub.check(engine, 1 << 20);
            return !engine.replica().runs(engine);
        });
        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
        assertThat(fileOf(follower, 1).check().next()).isGreaterThan(1);
    }

    /** Returns the last index that the first of them has marked as committed. */
    private long markAndStop(List<String> names) {
        hosts.assertAllHeldBy(names);
        names.forEach(name -> hosts.host(name).replica(hosts.group).lookAfterFiles());
        long last = hosts.host(names.get(0))
                .replica(hosts.group)
                .commitMark()
                .committed()
                .index();
        hosts.stopAll();
        return last;
    }

    private void assertAllGoOn() throws IOException {
        for (String name : ABC) {
            hosts.start(name);
        }
        hosts.append(1, 100);
        hosts.assertAllHeldBy(ABC);
    }

    /** Within a file, later entries must come first. */
    private void damage(String name, long index) throws IOException {
        LogFile file = fileOf(name, index);
        zeroStartOfEntry(file.path(), index - file.first());
    }

    private LogFile fileOf(String name, long index) throws IOException {
        return new LogFolder(hosts.replicaFolder(name).segments()).find(index);
    }

    /** That takes its length too, so that no reader can step over it. */
    static void zeroStartOfEntry(Path file, long entriesBefore) throws IOException {
        int offset = SegmentReader.header().length;
        try (SegmentReader reader = new SegmentReader(file)) {
            for (long i = 0; i < entriesBefore; i++) {
                offset += SegmentReader.framed(reader.next()).length;
            }
        }
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, offset, offset + 8, (byte) 0);
        Files.write(file, bytes);
    }
}
