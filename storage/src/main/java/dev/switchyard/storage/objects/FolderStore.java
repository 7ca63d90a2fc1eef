package dev.switchyard.storage.objects;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An archive in a folder that all nodes share. A hard link publishes each file, since that fails if the name is taken, also over NFS. */
final class FolderStore implements ObjectStore {
    private static final String DRAFT = ".draft-";
    /** A draft this old was left by a node that died. */
    private static final long ABANDONED_MS = 3_600_000;

    private final Path root;
    private final AtomicBoolean swept = new AtomicBoolean();

    FolderStore(Path root) {
        this.root = root;
    }

    @Override
    public boolean create(String key, List<Bytes> parts) {
        Path file = root.resolve(key);
        Path folder = Objects.requireNonNull(file.getParent());
        try {
            // Only a claim makes the folder itself. If it goes away later, writing must fail.
            if (folder.equals(root)) {
                createFolder(root);
            }
            Path draft = newDraft();
            try {
                write(draft, parts);
                createFolder(folder);
                boolean created = link(file, draft);
                sync(folder); // Also for another writer's file, which the caller will now rely on.
                return created;
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw failed("write", key, e);
        }
    }

    private static boolean link(Path file, Path draft) throws IOException {
        try {
            Files.createLink(file, draft);
            return true;
        } catch (FileAlreadyExistsException taken) {
            return false;
        }
    }

    private Path newDraft() {
        if (!swept.getAndSet(true)) {
            list("").stream()
                    .filter(name -> name.startsWith(DRAFT))
                    .filter(name ->
                            root.resolve(name).toFile().lastModified() < System.currentTimeMillis() - ABANDONED_MS)
                    .forEach(this::delete);
        }
        return root.resolve(DRAFT + UUID.randomUUID());
    }

    private static void write(Path file, List<Bytes> parts) throws IOException {
        // A channel would keep a direct buffer as large as the largest part.
        try (FileOutputStream out = new FileOutputStream(file.toFile())) {
            for (Bytes part : parts) {
                out.write(part.array(), part.offset(), part.length());
            }
            out.getFD().sync();
        }
    }

    private static void createFolder(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    @Override
    public @Nullable Bytes read(String key, long offset, int length) {
        Path file = root.resolve(key);
        try {
            byte[] bytes = new byte[(int) Math.max(0, Math.min(length, Files.size(file) - offset))];
            try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
                in.seek(offset);
                in.readFully(bytes);
            }
            return Bytes.of(bytes);
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw failed("read", key, e);
        }
    }

    @Override
    public List<String> list(String prefix) {
        try (Stream<Path> files = Files.list(root.resolve(prefix))) {
            return files.map(file -> file.getFileName().toString()).toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException | UncheckedIOException e) {
            throw failed("list", prefix, e);
        }
    }

    @Override
    public void delete(String key) {
        try {
            Files.deleteIfExists(root.resolve(key));
        } catch (IOException e) {
            throw failed("delete", key, e);
        }
    }

    @Override
    public String locate(String key) {
        return root.resolve(key).toString();
    }

    private ArchiveException failed(String verb, String key, Exception cause) {
        String why = cause instanceof AccessDeniedException
                ? "permission denied"
                : cause instanceof FileSystemException named && named.getReason() != null
                        ? named.getReason()
                        : cause.toString();
        return ArchiveException.unreachable("cannot " + verb + " " + locate(key) + ": " + why);
    }
}
