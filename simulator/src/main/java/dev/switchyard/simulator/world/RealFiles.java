package dev.switchyard.simulator.world;

import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A world's temporary folders. They are in memory where the system allows it, since a sync then takes no time. */
public final class RealFiles implements AutoCloseable {
    private static final Path IN_MEMORY = Path.of("/dev/shm");
    private static final String PREFIX = "switchyard-simulator";

    private final Path root;
    private final List<Runnable> users = new ArrayList<>();
    private int folders;

    public RealFiles() {
        try {
            root = Files.isWritable(IN_MEMORY)
                    ? Files.createTempDirectory(IN_MEMORY, PREFIX)
                    : Files.createTempDirectory(PREFIX);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path newFolder() {
        try {
            return Files.createDirectory(root.resolve(String.valueOf(folders++)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void beforeDeleting(Runnable close) {
        users.add(close);
    }

    @Override
    public void close() {
        users.forEach(Runnable::run);
        try {
            Folders.delete(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
