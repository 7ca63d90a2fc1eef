package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import java.nio.file.Files;
import java.nio.file.Path;

/** Refuses a place for nodes' data before anything is written there. */
public final class DataFolders {
    private DataFolders() {}

    public static void requireUsable(Path folder) {
        if (Files.exists(folder) && !Files.isDirectory(folder)) {
            throw Failure.wrongCall(folder + " is not a folder");
        }
        // RocksDB's binding passes paths in Java's modified UTF-8, and so would look for another folder.
        if (folder.toAbsolutePath().toString().codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
            throw Failure.wrongCall(folder.toAbsolutePath()
                    + " has an emoji or another character above U+FFFF, which the store of sealed windows cannot open."
                    + " Choose a path without one, or a symbolic link to this folder");
        }
    }
}
