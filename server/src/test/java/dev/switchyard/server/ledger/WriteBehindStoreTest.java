package dev.switchyard.server.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Window;
import dev.switchyard.raft.DiskRoom;
import dev.switchyard.storage.RocksSealedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindStoreTest {
    private static final Window BEFORE = new Window(60, 0);
    private static final Window AFTER = new Window(60, 60);
    private static final byte[] KEY = {1};

    @TempDir
    Path root;

    @Test
    void aSnapshotThatIsWrittenLaterHoldsJustTheWritesBeforeIt() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        try (WriteBehindStore store = new WriteBehindStore(RocksSealedStore.open(root.resolve("live"), null))) {
            store.seal(BEFORE, 1, Bytes.utf8("before"), RunSet.NONE, () -> {});
            store.adjustments().put(KEY, Bytes.utf8("before"));
            CompletableFuture<Void> begin = new CompletableFuture<>();
            store.snapshotLater(history -> {
                begin.join();
                history.accept(snapshot);
            });
            store.seal(AFTER, 2, Bytes.utf8("after"), RunSet.NONE, () -> {});
            Thread adjuster = new Thread(() -> store.adjustments().put(KEY, Bytes.utf8("after")));
            adjuster.start();
            while (adjuster.isAlive() && adjuster.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            begin.complete(null);
            while (adjuster.isAlive()) {
                Thread.onSpinWait();
            }
            assertThat(store.adjustments().get(KEY).copy()).asString().isEqualTo("after");
        }
        try (RocksSealedStore restored = RocksSealedStore.open(root.resolve("live"), snapshot)) {
            assertThat(restored.header(BEFORE)).isNotNull();
            assertThat(restored.header(AFTER)).isNull();
            assertThat(restored.adjustments().get(KEY).copy()).asString().isEqualTo("before");
        }
    }

    /** A failure of any other kind would end the process, and so the build. */
    @Test
    void afterAFlushHasMetAFullDiskItAsksToBeOpenedAgainAndCanBe() throws IOException {
        Path live = root.resolve("live");
        Path next = Files.createDirectory(root.resolve("next"));
        try (var store = new WriteBehindStore(RocksSealedStore.open(live, null))) {
            for (int table = 1; table < 100; table++) {
                Files.createSymbolicLink(
                        live.resolve(String.format(Locale.ROOT, "db/%06d.sst", table)), Path.of("/dev/full"));
            }
            store.seal(BEFORE, 1, Bytes.utf8("before"), RunSet.NONE, () -> {});
            store.snapshotLater(history -> history.accept(next));
            CompletableFuture<Throwable> failure = new CompletableFuture<>();
            store.snapshotLater(history -> failure.complete(catchThrowable(store::requireSound)));

            assertThat(failure.join()).matches(DiskRoom::ranOut);
            assertThat(next).isEmptyDirectory();
        }
        try (RocksSealedStore again = RocksSealedStore.open(live, null)) {
            again.snapshotTo(next);
        }
    }

    @Test
    void aWindowThatMeetsDamageAsItIsStoredStaysReadableAndNoSnapshotLacksIt() throws IOException {
        Path damaged = Files.createDirectory(root.resolve("damaged"));
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve("live"), null)) {
            store.put(BEFORE, 0, Bytes.of(new byte[5_000]), Source.empty()); // It fills a block.
            store.put(new Window(60, 120), 1, Bytes.utf8("neighbour"), Source.empty());
            store.snapshotTo(damaged);
        }
        Path table = LedgerMachineTest.tableOf(damaged);
        byte[] bytes = Files.readAllBytes(table);
        bytes[new String(bytes, ISO_8859_1).indexOf("neighbour")] ^= 1;
        Files.write(table, bytes);
        Path next = Files.createDirectory(root.resolve("next"));
        try (var store = new WriteBehindStore(RocksSealedStore.openDamaged(root.resolve("live"), damaged))) {
            store.seal(AFTER, 2, Bytes.utf8("after"), RunSet.NONE, () -> {});
            CompletableFuture<Throwable> failure = new CompletableFuture<>();
            store.snapshotLater(history -> failure.complete(catchThrowable(() -> history.accept(next))));

            assertThat(failure.join()).matches(DamageException::isDamage);
            assertThat(next).isEmptyDirectory();
            assertThat(store.header(AFTER)).isNotNull();
        }
    }
}
