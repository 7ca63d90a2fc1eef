package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamageExceptionTest {
    @Test
    void aFailedChecksumAShortOrMissingFileAndABadSectorAreDamage() {
        assertThat(List.of(
                        new DamageException("a checksum does not match"),
                        new EOFException(),
                        new NoSuchFileException("ids-1"),
                        new FileNotFoundException("ids-1 (No such file or directory)"),
                        new UncheckedIOException("wrapped", new IOException("Input/output error")),
                        new IOException("While pread offset 0 len 9: 000009.sst: Input/output error")))
                .allMatch(DamageException::isDamage);
    }

    @Test
    void aLackOfDescriptorsPermissionOrRoomIsNot() {
        assertThat(List.of(
                        new FileSystemException("ids-1", null, "Too many open files"),
                        new FileNotFoundException("ids-1 (Too many open files)"),
                        new AccessDeniedException("ids-1"),
                        new FileNotFoundException("ids-1 (Permission denied)"),
                        new IOException("No space left on device"),
                        new IOException()))
                .noneMatch(DamageException::isDamage);
    }
}
