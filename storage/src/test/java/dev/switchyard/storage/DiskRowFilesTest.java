package dev.switchyard.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.spill.FileRun;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.core.spill.RunWriter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRowFilesTest {
    private static final byte[] ROWS = {1, 2, 3, 4};

    private final AtomicLong nowMs = new AtomicLong();

    @TempDir
    Path root;

    @Test
    void aDeletedFileStaysForAsLongAsAnOlderReadIsOpen() throws IOException {
        DiskRowFiles files = open(null);
        FileRun run = write(files);
        run.delete();
        nowMs.set(3_600_000);
        files.sweep(1);
        assertThat(rowsOf(run)).isEqualTo(ROWS);

        nowMs.addAndGet(60_000);
        files.sweep();
        assertThat(root.resolve("live")).isEmptyDirectory();
        assertThatThrownBy(() -> rowsOf(run))
                .isInstanceOf(RowsGoneException.class)
                .hasToString("the rows have been replaced since the read began");
    }

    @Test
    void aFileThatHasChangedSinceItWasWrittenFailsItsCheck() throws IOException {
        DiskRowFiles files = open(null);
        write(files);
        Path draft = Files.createDirectory(root.resolve("draft"));
        files.keep().linkTo(draft);
        Path file = Folders.list(draft, "").get(0);
        files.check(file);
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);

        assertThatThrownBy(() -> files.check(file)).isInstanceOf(DamageException.class);
    }

    @Test
    void aSnapshotKeepsItsFilesAndAFlippedBitInOneIsNeverRead() throws IOException {
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        Bytes name;
        try (DiskRowFiles files = open(null)) {
            write(files).delete();
            name = write(files).write(new Encoder()).bytes();
            files.keep().linkTo(snapshot);
        }
        FileRun again = FileRun.read(new Decoder(name), open(snapshot));
        assertThat(rowsOf(again)).isEqualTo(ROWS);

        assertThat(Folders.list(snapshot, "")).hasSize(1);
        Path file = Folders.list(snapshot, "").get(0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[1] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> rowsOf(again))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("checksum");
    }

    private DiskRowFiles open(Path snapshot) throws IOException {
        return new DiskRowFiles(root.resolve("live"), snapshot, nowMs::get);
    }

    private static FileRun write(DiskRowFiles files) {
        return RunWriter.toFile(files).add(new Page(7, Bytes.of(ROWS), false)).finish(new long[0]);
    }

    private static byte[] rowsOf(FileRun run) {
        return run.everyPage().toList().get(0).rows().copy();
    }
}
