package dev.switchyard.storage.identity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A file of identities that cannot be read, or that fails its checksum. */
final class DamagedFileException extends UncheckedIOException {
    private final transient Path file;

    DamagedFileException(Path file, IOException cause) {
        super("the identity file " + file + " is unusable: " + cause, cause);
        this.file = file;
    }

    Path file() {
        return file;
    }
}
