package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A file of identities that is damaged or gone. */
public final class DamagedFileException extends UncheckedIOException {
    private final transient Path file;

    private DamagedFileException(Path file, IOException cause) {
        super("the identity file " + file + " is unusable: " + cause, cause);
        this.file = file;
    }

    /** One of these only if the cause shows damage. */
    static UncheckedIOException of(Path file, IOException cause) {
        return DamageException.isDamage(cause)
                ? new DamagedFileException(file, cause)
                : new UncheckedIOException("cannot read " + file + ": " + cause, cause);
    }

    public Path file() {
        return file;
    }
}
