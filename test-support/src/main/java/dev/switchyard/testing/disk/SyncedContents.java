package dev.switchyard.testing.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What each file held when it was last synced, under whichever name. */
final class SyncedContents {
    private final Map<Object, byte[]> byFile = new ConcurrentHashMap<>();

    /** What all the names of one file have in common. */
    static Object keyOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    void note(Object key, byte[] contents) {
        byFile.put(key, contents);
    }

    /** A later file may get the same key. */
    void forgetIfLastName(Path path) throws IOException {
        if (Files.isRegularFile(path) && Files.getAttribute(path, "unix:nlink").equals(1)) {
            byFile.remove(keyOf(path));
        }
    }

    void revert(Path path) throws IOException {
        byte[] contents = Files.isRegularFile(path) ? byFile.get(keyOf(path)) : null;
        if (contents != null) {
            Files.write(path, contents);
        }
    }

    void revertAllUnder(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                revert(path);
            }
        }
    }
}
