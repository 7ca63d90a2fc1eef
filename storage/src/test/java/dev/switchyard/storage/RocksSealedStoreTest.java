package dev.switchyard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksSealedStoreTest {
    private static final Window MINUTE = new Window(60, 3600);
    private static final Window NEXT_MINUTE = new Window(60, 3660);
    private static final Window HOUR = new Window(3600, 0);

    @TempDir
    Path root;

    @Test
    void readsReturnOnlyTheirOwnWindowInBucketOrder() throws IOException {
        try (RocksSealedStore store = filled()) {
            put(store, MINUTE, 9, "again");
            assertThat(text(store.header(MINUTE))).isEqualTo("a");
            assertThat(store.header(new Window(60, 0))).isNull();
            assertThat(texts(blocks(store, MINUTE, BucketSet.ALL))).containsExactly("a0", "a256", "a4095");
            assertThat(texts(blocks(store, HOUR, BucketSet.of(IntStream.of(1, 256)))))
                    .containsExactly("b256");
            assertThat(blocks(store, HOUR, BucketSet.of(IntStream.of(1)))).isEmpty();
            assertThat(texts(store.headersAfter(-1, 10))).containsExactly("a", "b", "c");
            assertThat(texts(store.headersAfter(0, 1))).containsExactly("b");
        }
    }

    @Test
    void aBucketOfManyPagesGivesEachTenantItsOwnRowsAlsoIfStoredInParts() throws IOException {
        List<String> tenants = IntStream.range(0, 120_000)
                .mapToObj(i -> (i % 2 == 0 ? "a-name-that-is-longer-than-any-mark-" : "t") + i)
                .filter(tenant -> Partitioner.bucket(tenant) == 7)
                .toList();
        Encoder rows = new Encoder();
        for (int t = 0; t < tenants.size(); t++) {
            for (int meter = 0; meter < metersOf(t); meter++) {
                Encoder series = new Encoder().putString(tenants.get(t)).putString("meter-" + meter);
                RowReader.write(rows, series.array(), 0, series.size(), 1, new Amount().set(meter, 0));
            }
        }
        List<Page> pages = Page.of(7, rows.bytes());
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null)) {
            for (int i = 0; i < pages.size() - 1; i++) {
                store.putAhead(HOUR, Source.of(pages.subList(i, i + 1)));
            }
            assertThat(store.header(HOUR)).isNull();
            store.put(HOUR, 1, Bytes.utf8("h"), Source.of(pages.subList(pages.size() - 1, pages.size())));

            assertThat(texts(blocks(store, HOUR, BucketSet.ALL)))
                    .hasSizeGreaterThan(20)
                    .isEqualTo(texts(pages.stream().map(Page::rows).toList()));
            for (int t = 0; t < tenants.size(); t++) {
                assertThat(Row.merged(store.rows(HOUR).of(tenants.get(t)).toList()))
                        .hasSize(metersOf(t))
                        .allMatch(row -> row.count() == 1);
            }
        }
    }

    @Test
    void aLargeWindowOutlivesASnapshotAndItsDropFreesTheDiskAtOnce() throws IOException {
        Encoder rows = new Encoder();
        for (int meter = 0; rows.size() < LargeWindows.LEAST_BYTES + Page.BYTES; meter++) {
            Encoder series = new Encoder()
                    .putString(meter == 0 ? "small" : "large")
                    .putString("a-long-name-of-a-meter-" + meter);
            RowReader.write(rows, series.array(), 0, series.size(), 1, new Amount().set(meter, 0));
        }
        List<Page> pages = new RunSet(List.of(), List.of(rows.bytes()))
                .pages(BucketSet.ALL)
                .toList();
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null)) {
            store.put(MINUTE, 1, Bytes.utf8("a"), Source.of(pages));
            store.put(HOUR, 2, Bytes.utf8("b"), Source.of(pages));
            store.put(NEXT_MINUTE, 3, Bytes.utf8("c"), Source.of(pages));
            store.snapshotTo(snapshot);
        }
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), snapshot)) {
            long before = tableFiles();
            store.drop(new WindowRun(60, Long.MIN_VALUE, NEXT_MINUTE.startS()));
            assertThat(tableFiles()).isEqualTo(before - 1);
            assertThat(blocks(store, MINUTE, BucketSet.ALL)).isEmpty();
            for (Window window : List.of(HOUR, NEXT_MINUTE)) {
                assertThat(texts(blocks(store, window, BucketSet.ALL))
                                .equals(texts(pages.stream().map(Page::rows).toList())))
                        .isTrue();
                assertThat(Row.merged(store.rows(window).of("small").toList())).hasSize(1);
            }
        }
    }

    private long tableFiles() throws IOException {
        return Folders.list(root.resolve("live/db"), "").stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .count();
    }

    private static int metersOf(int tenant) {
        return tenant % 3 == 0 ? 20_000 : 3;
    }

    @Test
    void droppingMinutesKeepsLaterMinutesAndAllHours() throws IOException {
        try (RocksSealedStore store = filled()) {
            store.drop(new WindowRun(60, Long.MIN_VALUE, NEXT_MINUTE.startS()));
            assertThat(store.header(MINUTE)).isNull();
            assertThat(blocks(store, MINUTE, BucketSet.ALL)).isEmpty();
            assertThat(blocks(store, NEXT_MINUTE, BucketSet.ALL)).hasSize(3);
            assertThat(blocks(store, HOUR, BucketSet.ALL)).hasSize(3);
            assertThat(texts(store.headersAfter(-1, 10))).containsExactly("b", "c");
        }
    }

    @Test
    void everyOpenStartsFromExactlyTheSnapshot() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        Files.writeString(snapshot.resolve("state"), "the ledger's own");
        try (RocksSealedStore store = filled()) {
            store.snapshotTo(snapshot);
        }
        for (int run = 0; run < 2; run++) {
            try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), snapshot)) {
                assertThat(texts(store.headersAfter(-1, 10))).containsExactly("a", "b", "c");
                put(store, new Window(60, 7200), 3, "d");
                store.snapshotTo(Files.createDirectory(root.resolve("later" + run)));
            }
        }
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null)) {
            assertThat(store.headersAfter(-1, 10)).isEmpty();
        }
    }

    @Test
    void aSnapshotWithoutHistoryIsRefusedRatherThanReadAsEmpty() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        assertThatThrownBy(() -> RocksSealedStore.open(root.resolve("live"), snapshot))
                .hasMessageContaining("holds no sealed history");
    }

    @Test
    void aFolderWhoseSnapshotWasDamagedCanBeOpenedAgain() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (RocksSealedStore store = filled()) {
            store.snapshotTo(snapshot);
        }
        for (Path file : Folders.list(snapshot, "")) {
            if (RocksSealedStore.checksOnRead(file.getFileName().toString())) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[10] ^= 1;
                Files.write(file, bytes);
            }
        }
        assertThatThrownBy(() -> RocksSealedStore.open(root.resolve("live"), snapshot))
                .hasMessageContaining("checksum");
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null)) {
            assertThat(store.headersAfter(-1, 10)).isEmpty();
        }
    }

    @Test
    void aTableWithAFlippedBitFailsItsCheckAsDamage() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (RocksSealedStore store = filled()) {
            store.snapshotTo(snapshot);
        }
        for (Path file : Folders.list(snapshot, "")) {
            RocksSealedStore.check(file, root);
        }
        Path table = Folders.list(snapshot, "").stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[10] ^= 1;
        Files.write(table, bytes);

        assertThatThrownBy(() -> RocksSealedStore.check(table, root)).isInstanceOf(DamageException.class);
    }

    @Test
    void everyFlippedBitOfTheListOfTablesFailsItsCheck() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (RocksSealedStore store = filled()) {
            store.snapshotTo(snapshot);
        }
        Path manifest = manifestOf(snapshot);
        byte[] sound = Files.readAllBytes(manifest);
        for (int bit = 0; bit < sound.length * 8; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(manifest, damaged, StandardOpenOption.WRITE);
            assertThatThrownBy(() -> RocksSealedStore.check(manifest, root)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void aListOfTablesThatBreaksOffIsNotOpenedAsAShorterHistory() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (RocksSealedStore store = filled()) {
            store.snapshotTo(snapshot);
        }
        byte[] sound = Files.readAllBytes(manifestOf(snapshot));
        Files.write(manifestOf(snapshot), Arrays.copyOf(sound, sound.length - 1));

        assertThatThrownBy(() ->
                        RocksSealedStore.open(root.resolve("live"), snapshot).close())
                .isInstanceOf(DamageException.class);
    }

    @Test
    void aSoundListOfTablesPassesAsItGrowsOverSeveralBlocks() throws IOException {
        Random random = new Random(1);
        try (RocksSealedStore store = filled()) {
            Path manifest;
            do {
                byte[] key = new byte[random.nextInt(8_000)];
                random.nextBytes(key);
                store.adjustments().put(key, Bytes.utf8("a table's first key is in the list"));
                Path snapshot = Files.createTempDirectory(root, "snapshot");
                store.snapshotTo(snapshot);
                manifest = manifestOf(snapshot);
                Path checked = manifest;
                assertThatCode(() -> RocksSealedStore.check(checked, root)).doesNotThrowAnyException();
            } while (Files.size(manifest) < 100_000);
        }
    }

    private static Path manifestOf(Path snapshot) throws IOException {
        return Folders.list(snapshot, "sealed-MANIFEST-").get(0);
    }

    @Test
    void aReaderThatRacesWithCloseGetsAnException() throws IOException {
        RocksSealedStore store = filled();
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            while (blocks(store, MINUTE, BucketSet.ALL).size() == 3) {
                started.complete(null);
            }
        });
        started.join();
        store.close();
        assertThatThrownBy(reader::join).hasCauseInstanceOf(IllegalStateException.class);
    }

    private RocksSealedStore filled() throws IOException {
        RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null);
        put(store, MINUTE, 0, "a");
        put(store, HOUR, 1, "b");
        put(store, NEXT_MINUTE, 2, "c");
        return store;
    }

    private static void put(RocksSealedStore store, Window window, long position, String name) {
        List<Page> pages = new ArrayList<>();
        for (int bucket : new int[] {0, 256, 4095}) {
            pages.add(new Page(bucket, Bytes.utf8(name + bucket), false));
        }
        store.put(window, position, Bytes.of(name.getBytes(UTF_8)), Source.of(pages));
    }

    private static List<Bytes> blocks(RocksSealedStore store, Window window, BucketSet buckets) {
        return store.rows(window).pages(buckets).map(Page::rows).toList();
    }

    private static List<String> texts(List<Bytes> values) {
        return values.stream().map(RocksSealedStoreTest::text).toList();
    }

    private static String text(@Nullable Bytes value) {
        return new String(Objects.requireNonNull(value).copy(), UTF_8);
    }
}
