package dev.switchyard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.testing.disk.Fault;
import dev.switchyard.testing.disk.FaultyDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Rows and sealed history share their files with a snapshot, and start from it after any failure. So no failure may harm it,
 * or leave anything that keeps the next start from working. Their own writes go past {@link FaultyDisk}.
 */
class LedgerFilesFaultsTest {
    private static final Bytes KEPT = Bytes.utf8("kept");
    private static final Bytes LATER = Bytes.utf8("later");
    private static final byte[] KEY = {1};

    @TempDir
    Path scratch;

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "TORN", "FULL"})
    void aSnapshotOutlastsAFaultAtAnyChangeOfTheRunThatStartedFromIt(Fault fault) throws IOException {
        Path snapshot = Files.createDirectory(scratch.resolve("snapshot"));
        long id = run(scratch.resolve("first"), null, -1, KEPT, snapshot);

        assertThat(FaultyDisk.atEveryChange(scratch, fault, disk -> {
                    Path live = disk.root().resolve("live");
                    Path from = disk.root().resolve(snapshot);
                    try {
                        run(live, from, id, LATER, Files.createTempDirectory(disk.root(), "draft"));
                    } catch (IOException | UncheckedIOException e) {
                        assertThat(disk.refusals()).as(e.toString()).isPositive();
                    }
                    disk.cutPower();
                    run(live, from, id, LATER, Files.createTempDirectory(disk.root(), "draft"));
                }))
                .isGreaterThan(15);
    }

    /** Checks what the snapshot holds, writes more, and makes the next. Returns the id of its new file of rows. */
    private static long run(Path live, Path snapshot, long keptId, Bytes more, Path draft) throws IOException {
        try (RocksSealedStore sealed = RocksSealedStore.open(live, snapshot);
                DiskRowFiles rows = new DiskRowFiles(live.resolve("rows"), snapshot, () -> 0)) {
            if (snapshot != null) {
                assertThat(sealed.adjustments().get(KEY).copy()).isEqualTo(KEPT.copy());
                assertThat(rows.open(keptId).read(0, KEPT.length()).copy()).isEqualTo(KEPT.copy());
            }
            sealed.adjustments().put(KEY, more);
            RowFiles.Draft file = rows.create();
            file.append(more);
            long id = file.finish().id();
            sealed.snapshotTo(draft);
            rows.keep().linkTo(draft);
            return id;
        }
    }
}
