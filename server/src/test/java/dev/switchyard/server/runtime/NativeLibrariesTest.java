package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

/** A test cannot mount, so a folder that is missing stands in for one that is noexec. */
class NativeLibrariesTest {
    private static final String TEMPORARY = "java.io.tmpdir";

    private final String usual = System.getProperty(TEMPORARY);

    @TempDir
    Path dir;

    @AfterEach
    void restore() {
        System.setProperty(TEMPORARY, usual);
    }

    @Test
    void theTemporaryFolderServesIfTheDataFolderCannotAndIsLeftEmpty() throws IOException {
        Path temporary = Files.createDirectory(dir.resolve("tmp"));
        System.setProperty(TEMPORARY, temporary.toString());

        NativeLibraries.load(dir.resolve("data"), false);

        assertThat(RocksDB.rocksdbVersion().getMajor()).isPositive();
        assertThat(temporary).isEmptyDirectory();
    }

    @Test
    void ifNeitherCanTheMessageNamesBothAndTheWayOut() {
        System.setProperty(TEMPORARY, dir.resolve("tmp").toString());

        assertThatThrownBy(() -> NativeLibraries.load(dir.resolve("data"), false))
                .hasMessageContainingAll(
                        dir.resolve("data") + " (", dir.resolve("tmp") + " (", "noexec", "-Djava.io.tmpdir");
    }
}
