package dev.switchyard.testing.disk;

import static dev.switchyard.testing.disk.FaultyFileSystem.unwrap;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.switchyard.testing.disk.FaultyDisk.Change;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Passes each change through a {@link FaultyDisk}, and each read straight to the real files. */
final class FaultyProvider extends FileSystemProvider {
    private static final FileSystemProvider REAL = FileSystems.getDefault().provider();

    private final FaultyDisk disk;
    private final FaultyFileSystem files;

    FaultyProvider(FaultyDisk disk, FaultyFileSystem files) {
        this.disk = disk;
        this.files = files;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path real = unwrap(path);
        boolean writes = options.contains(WRITE) || options.contains(APPEND);
        if (writes && (options.contains(CREATE) || options.contains(CREATE_NEW)) && Files.notExists(real)) {
            disk.change(
                    Change.CREATE,
                    real,
                    () -> disk.synced().note(SyncedContents.keyOf(Files.createFile(real, attributes)), new byte[0]));
        } else if (writes && options.contains(CREATE_NEW)) {
            throw new FileAlreadyExistsException(real.toString());
        }
        Set<OpenOption> plain = writes ? Set.of(READ, WRITE) : Set.of(READ);
        if (options.contains(StandardOpenOption.DELETE_ON_CLOSE)) {
            throw new UnsupportedOperationException("DELETE_ON_CLOSE");
        }
        // Not direct, so that a write can end at any byte.
        FileChannel channel = new FaultyChannel(disk, real, REAL.newFileChannel(real, plain), writes);
        if (writes && options.contains(TRUNCATE_EXISTING) && channel.size() > 0) {
            channel.truncate(0);
        }
        return options.contains(APPEND) ? channel.position(channel.size()) : channel;
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
        if (Files.exists(folder)) {
            throw new FileAlreadyExistsException(folder.toString());
        }
        disk.change(Change.CREATE, unwrap(folder), () -> REAL.createDirectory(unwrap(folder), attributes));
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        disk.change(Change.LINK, unwrap(link), () -> REAL.createLink(unwrap(link), unwrap(existing)));
    }

    @Override
    public void delete(Path path) throws IOException {
        disk.change(Change.DELETE, unwrap(path), () -> {
            disk.synced().forgetIfLastName(unwrap(path));
            REAL.delete(unwrap(path));
        });
    }

    @Override
    public void move(Path from, Path to, CopyOption... options) throws IOException {
        disk.change(Change.RENAME, unwrap(from), () -> {
            disk.synced().forgetIfLastName(unwrap(to));
            REAL.move(unwrap(from), unwrap(to), options);
        });
    }

    @Override
    public void copy(Path from, Path to, CopyOption... options) throws IOException {
        try (InputStream contents = Files.newInputStream(from)) {
            Files.copy(contents, to, options);
        }
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path folder, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> entries = new ArrayList<>();
        try (var real = REAL.newDirectoryStream(unwrap(folder), entry -> filter.accept(files.wrap(entry)))) {
            real.forEach(entry -> entries.add(files.wrap(entry)));
        }
        // The real order differs from run to run.
        entries.sort(null);
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return entries.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public boolean isSameFile(Path one, Path other) throws IOException {
        return REAL.isSameFile(unwrap(one), unwrap(other));
    }

    @Override
    public boolean isHidden(Path path) throws IOException {
        return REAL.isHidden(unwrap(path));
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return REAL.getFileStore(unwrap(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        REAL.checkAccess(unwrap(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return REAL.getFileAttributeView(unwrap(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return REAL.readAttributes(unwrap(path), type, options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) throws IOException {
        return REAL.readAttributes(unwrap(path), names, options);
    }

    @Override
    public void setAttribute(Path path, String name, Object value, LinkOption... options) throws IOException {
        REAL.setAttribute(unwrap(path), name, value, options);
    }

    @Override
    public String getScheme() {
        return "faulty";
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }
}
