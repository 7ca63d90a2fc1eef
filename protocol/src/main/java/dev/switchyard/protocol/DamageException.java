package dev.switchyard.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Stored bytes that are not those that were written: a checksum fails, or a length or a header is wrong. */
public class DamageException extends IOException {
    /** The system's words for a missing file, a bad sector, and a block that fails the file system's own checksum. */
    private static final List<String> ERRORS = List.of(
            "No such file or directory", "Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

    public DamageException(String message) {
        super(message);
    }

    /**
     * Whether a failure to read a file shows that the file is damaged, cut short or gone. Any other, such as a lack of
     * descriptors, room or permission, says nothing about the file, which must then be left as it is.
     */
    public static boolean isDamage(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            // Java and RocksDB give the system's error only as text, at the end of a message.
            String message = String.valueOf(cause.getMessage());
            if (cause instanceof DamageException
                    || cause instanceof EOFException
                    || cause instanceof NoSuchFileException
                    || ERRORS.stream().anyMatch(error -> message.endsWith(error) || message.endsWith(error + ")"))) {
                return true;
            }
        }
        return false;
    }

    /** Throws a failure again unless it {@link #isDamage}. */
    public static void require(IOException failure) throws IOException {
        if (!isDamage(failure)) {
            throw failure;
        }
    }
}
