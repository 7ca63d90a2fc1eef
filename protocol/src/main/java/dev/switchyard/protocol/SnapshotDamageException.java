package dev.switchyard.protocol;

import java.nio.file.Path;

/** A file that does not fit the rest of its snapshot. It may have entered that way, and so pass every checksum. */
public final class SnapshotDamageException extends DamageException {
    private final String fileName;

    public SnapshotDamageException(Path file, String fault) {
        super(file + " " + fault);
        fileName = file.getFileName().toString();
    }

    public String fileName() {
        return fileName;
    }
}
