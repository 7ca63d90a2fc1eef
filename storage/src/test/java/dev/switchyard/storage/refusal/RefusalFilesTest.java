package dev.switchyard.storage.refusal;

import static dev.switchyard.core.refusal.RefusalList.LATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.SnapshotDamageException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** It plays a replica: a log of runs, a snapshot at some earlier place, and starts that replay from what the files cover. */
class RefusalFilesTest {
    @TempDir
    Path root;

    private final List<RefusalRun> log = new ArrayList<>();
    private final List<ListEnd> ends = new ArrayList<>(List.of(ListEnd.START));
    private RefusalFiles files;
    private @Nullable Path snapshot;
    private int snapshotAt;

    @BeforeEach
    void open() throws IOException {
        files = RefusalFiles.open(own(), LATE, null, ListEnd.START);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyRefusalIsHeldOrCountedAsDroppedThroughSnapshotsCrashesAndNewDisks(int seed) throws IOException {
        Random random = new Random(seed);
        boolean drops = seed % 2 == 0;
        for (int step = 0; step < 80; step++) {
            switch (random.nextInt(10)) {
                case 0, 1 -> takeSnapshot(snapshotAt + random.nextInt(log.size() - snapshotAt + 1));
                case 2 -> restart(random);
                case 3 -> {
                    spoilOneFile(random);
                    restart(random);
                }
                case 4 -> {
                    if (drops) {
                        files.dropOldest(Long.MAX_VALUE);
                    }
                    if (random.nextInt(3) == 0) {
                        Folders.delete(own());
                        restart(random);
                    }
                }
                default -> append(1 + random.nextInt(15));
            }
            assertThat(checkedDrops()).isLessThanOrEqualTo(drops ? Long.MAX_VALUE : 0);
        }
    }

    @Test
    void aRestartAfterDropsNeedsNoReplay() throws IOException {
        append(5);
        takeSnapshot(1);
        for (int run = 0; run < 3; run++) {
            append(45);
        }
        files.dropOldest(Long.MAX_VALUE);
        files.dropOldest(Long.MAX_VALUE);

        files = RefusalFiles.open(own(), LATE, snapshot, ends.get(snapshotAt));

        assertThat(files.end()).isEqualTo(ends.get(log.size()).bytes());
        assertThat(checkedDrops()).isEqualTo(95);
    }

    @Test
    void whatWasBilledStaysOutOfTheCountAfterARestartAndOnANewDisk() throws IOException {
        append(45);
        append(45);
        takeSnapshot(2);
        files.dropOldest(7);

        files = RefusalFiles.open(own(), LATE, snapshot, ends.get(2));
        append(1);
        takeSnapshot(3);
        Folders.delete(own());
        files = RefusalFiles.open(own(), LATE, snapshot, ends.get(3));

        try (RefusalReader reader = files.read(ends.get(3))) {
            assertThat(reader.dropped()).isEqualTo(7);
        }
    }

    @Test
    void aFlippedBitIsNeitherReadNorPutInASnapshot() throws IOException {
        append(1);
        Path file = ListFile.at(LATE, ListEnd.START).in(own());
        byte[] bytes = Files.readAllBytes(file);
        bytes[50_000] ^= 1;
        Files.write(file, bytes);

        try (RefusalReader reader = files.read(ends.get(1))) {
            assertThatThrownBy(() -> reader.at(0)).isInstanceOf(MalformedException.class);
        }
        assertThatThrownBy(() -> takeSnapshot(1)).isInstanceOf(DamageException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 3", "1, 2", "1, 3", "2, 3"})
    void anEmptiedFileEntersNoSnapshotAndComesBackFromTheLog(int file, int runs) throws IOException {
        appendThreeFiles();
        Files.write(ListFile.at(LATE, ends.get(file)).in(own()), new byte[0]);

        assertThatThrownBy(() -> takeSnapshot(runs)).isInstanceOf(DamageException.class);

        restart(new Random(1));
        takeSnapshot(runs);
        assertThat(checkedDrops()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aStartNamesTheFileThatItsSnapshotHoldsOnlyInPart(int file) throws IOException {
        appendThreeFiles();
        takeSnapshot(3);
        Path emptied = Files.write(ListFile.at(LATE, ends.get(file)).in(snapshot), new byte[0]);

        assertThatThrownBy(() -> restart(new Random(1)))
                .isInstanceOfSatisfying(
                        SnapshotDamageException.class,
                        damage -> assertThat(emptied).hasFileName(damage.fileName()));
    }

    /** Two are full. */
    private void appendThreeFiles() throws IOException {
        append(45);
        append(45);
        append(1);
    }

    /** A refusal's time is its number. */
    private void append(int count) throws IOException {
        ListEnd at = ends.get(log.size());
        List<Refusal> refusals = LongStream.range(at.count(), at.count() + count)
                .mapToObj(
                        number -> new Refusal(number, Verdict.TOO_LATE.code(), "", false, Bytes.of(new byte[100_000])))
                .toList();
        RefusalRun run = RefusalRun.of(LATE, refusals, 0, false);
        files.append(at, run.records());
        log.add(run);
        ends.add(at.after(run));
    }

    private void takeSnapshot(int at) throws IOException {
        Path next = Files.createTempDirectory(root, "snapshot");
        files.writeTo(next, ends.get(at));
        if (snapshot != null) {
            Folders.delete(snapshot);
        }
        snapshot = next;
        snapshotAt = at;
    }

    /** It is lost, cut short or ends in zeros. A snapshot that links to it keeps its own. */
    private void spoilOneFile(Random random) throws IOException {
        List<Path> all = Folders.list(own(), "");
        if (!all.isEmpty()) {
            Path file = all.get(random.nextInt(all.size()));
            byte[] bytes = Files.readAllBytes(file);
            Files.delete(file);
            if (random.nextInt(3) > 0) {
                byte[] left = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
                Files.write(file, random.nextBoolean() ? left : Arrays.copyOf(left, bytes.length));
            }
        }
    }

    private void restart(Random random) throws IOException {
        files.close();
        files = RefusalFiles.open(own(), LATE, snapshot, ends.get(snapshotAt));
        int from = Math.max(snapshotAt, log.size() - random.nextInt(8));
        while (from > snapshotAt && ends.get(from).bytes() > files.end()) {
            from--;
        }
        for (int at = from; at < log.size(); at++) {
            files.append(ends.get(at), log.get(at).records());
        }
    }

    private long checkedDrops() throws IOException {
        try (RefusalReader reader = files.read(ends.get(log.size()))) {
            long expected = reader.dropped();
            for (long position = reader.start(); position < reader.end(); ) {
                Bytes records = reader.recordsFrom(position);
                for (Refusal refusal : new RefusalRun(LATE, 0, 0, false, records).refusals()) {
                    assertThat(refusal.atS()).isEqualTo(expected++);
                }
                position += records.length();
            }
            assertThat(expected).isEqualTo(ends.get(log.size()).count());
            return reader.dropped();
        }
    }

    private Path own() {
        return root.resolve("own");
    }
}
