package dev.switchyard.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedSalvageTest {
    private static final int WINDOWS = 20;
    private static final byte[] KEY = {7};

    @TempDir
    Path root;

    @Test
    void twoSnapshotsThatAreDamagedInDifferentWindowsMakeOneThatHoldsJustWhatTheFirstDid() throws IOException {
        Path salvaged = Files.createDirectory(root.resolve("salvaged"));
        SealedSalvage.run(damaged("own", WINDOWS, 0.2), damaged("newer", WINDOWS + 5, 0.7), salvaged);

        for (Path file : Folders.list(salvaged, "")) {
            RocksSealedStore.check(file, root);
        }
        assertThat(salvaged.resolve("state")).hasContent("own");
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), salvaged)) {
            assertThat(store.headersAfter(-1, 100))
                    .usingRecursiveComparison()
                    .withEqualsForType(SealedSalvageTest::same, Bytes.class)
                    .isEqualTo(IntStream.range(0, WINDOWS)
                            .mapToObj(SealedSalvageTest::header)
                            .toList());
            for (int i = 0; i < WINDOWS; i++) {
                assertThat(store.rows(window(i)).pages(BucketSet.ALL).toList())
                        .usingRecursiveComparison()
                        .withEqualsForType(SealedSalvageTest::same, Bytes.class)
                        .isEqualTo(pages(i));
            }
            assertThat(store.adjustments().get(KEY).copy()).asString().isEqualTo("own");
        }
    }

    @Test
    void aWindowThatIsDamagedInBothIsNotLeftOut() throws IOException {
        Path salvaged = Files.createDirectory(root.resolve("salvaged"));
        assertThatThrownBy(
                        () -> SealedSalvage.run(damaged("own", WINDOWS, 0.2), damaged("its", WINDOWS, 0.2), salvaged))
                .isInstanceOf(DamageException.class);
    }

    @Test
    void aWindowThatThePeerHasYetToSealIsNotTakenForEmpty() throws IOException {
        Path salvaged = Files.createDirectory(root.resolve("salvaged"));
        assertThatThrownBy(() -> SealedSalvage.run(damaged("own", WINDOWS, 0.8), damaged("older", 5, 0.2), salvaged))
                .hasMessageContaining("the peer lacks");
    }

    /** A snapshot with a flipped bit that far into its largest table. */
    private Path damaged(String name, int windows, double share) throws IOException {
        Path snapshot = Files.createDirectory(root.resolve(name));
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve(name + "-live"), null)) {
            for (int i = 0; i < windows; i++) {
                store.put(window(i), i, header(i), Source.of(pages(i)));
            }
            store.adjustments().put(KEY, Bytes.utf8(name));
            store.snapshotTo(snapshot);
        }
        Files.writeString(snapshot.resolve("state"), name);
        Path table = Folders.list(snapshot, "").stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[(int) (share * bytes.length)] ^= 1;
        Files.write(table, bytes);
        return snapshot;
    }

    private static boolean same(Bytes one, Bytes other) {
        return Arrays.equals(one.copy(), other.copy());
    }

    private static Window window(int number) {
        return new Window(60, 60L * (number - 3));
    }

    private static Bytes header(int number) {
        return Bytes.utf8("header-" + number);
    }

    private static List<Page> pages(int number) {
        Random random = new Random(number);
        return IntStream.range(0, 8)
                .mapToObj(bucket -> {
                    byte[] rows = new byte[5_000];
                    random.nextBytes(rows);
                    return new Page(bucket, Bytes.of(rows), false);
                })
                .toList();
    }
}
