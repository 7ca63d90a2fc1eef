package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.storage.Folders;
import dev.switchyard.testing.disk.Fault;
import dev.switchyard.testing.disk.FaultyDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store writes, indexes and forgets files, snapshots them and restarts, on a disk that fails at each change in turn. */
@Tag("long")
class IdentityFaultsTest {
    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "TORN", "SHORT", "FULL", "DEAD"})
    void everyIdentityIsFoundThroughAFaultAtAnyChange(Fault fault, @TempDir Path scratch) throws IOException {
        assertThat(FaultyDisk.atEveryChange(scratch, fault, disk -> new Run(disk).check()))
                .isGreaterThan(100);
    }

    private static final class Run {
        private final FaultyDisk disk;
        private Allowance allowance = Model.forEver(new MemoryShare(40, 18, 18));
        private final Model model = new Model(1);
        private final Queue<Runnable> background = new ArrayDeque<>();
        private Path snapshot;
        private long snapshotIndex = -1;

        Run(FaultyDisk disk) {
            this.disk = disk;
        }

        void check() throws IOException {
            for (int run = 0; run < 2; run++) {
                try (DiskIdentityStore store = restart()) {
                    work(store);
                    model.check(store);
                } catch (IOException | UncheckedIOException e) {
                    assertThat(disk.refusals()).as(e.toString()).isPositive();
                }
                allowance = Model.LATENESS_ONLY;
            }
            disk.cutPower();
            try (DiskIdentityStore store = restart()) {
                model.check(store);
            }
        }

        /** A node goes on after any failure of this work. */
        private void work(DiskIdentityStore store) {
            for (int step = 1; step <= 10; step++) {
                Model.apply(model.append(20, true, 3), store);
                if (step % 4 == 0) {
                    var unused = store.sync(model.lastClosed());
                }
                while (!background.isEmpty()) {
                    background.remove().run();
                }
                try {
                    if (step == 7) {
                        snapshot(store);
                    }
                } catch (IOException | UncheckedIOException e) {
                    assertThat(disk.refusals()).as(e.toString()).isPositive();
                }
            }
        }

        /** From then on, the log no longer has these identities. */
        private void snapshot(DiskIdentityStore store) throws IOException {
            long index = model.lastClosed();
            Path draft = Files.createDirectory(disk.root().resolve("snapshot-" + index));
            try (IdentitySnapshot files = store.snapshot(index)) {
                files.writeTo(draft);
            }
            for (Path file : Folders.list(draft, "")) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(true);
                }
                DiskIdentityStore.check(file, folder());
            }
            snapshot = draft;
            snapshotIndex = index;
        }

        private Path folder() {
            return disk.root().resolve("live");
        }

        /** As a node does, it starts again without a file that it finds damaged. */
        private DiskIdentityStore restart() throws IOException {
            for (int damaged = 0; ; damaged++) {
                background.clear();
                DiskIdentityStore store = DiskIdentityStore.open(
                        folder(), snapshot, snapshotIndex, Model.host(() -> allowance, background::add));
                try {
                    model.replay(snapshotIndex, store);
                    store.load(Runnable::run);
                    return store;
                } catch (DamagedFileException e) {
                    assertThat(damaged).as("damaged files met").isLessThan(20);
                    store.discard(e);
                    store.close();
                }
            }
        }
    }
}
