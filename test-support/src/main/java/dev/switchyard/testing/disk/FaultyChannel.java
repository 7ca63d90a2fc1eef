package dev.switchyard.testing.disk;

import dev.switchyard.testing.disk.FaultyDisk.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** An open file of a {@link FaultyDisk}. A sync only notes the file's contents, which is quicker than a real one. */
final class FaultyChannel extends FileChannel {
    private final FaultyDisk disk;
    private final Path path;
    private final FileChannel real;
    private final boolean writes;
    private final boolean isFolder;
    private final Object key;

    /** @param real must be readable */
    FaultyChannel(FaultyDisk disk, Path path, FileChannel real, boolean writes) throws IOException {
        this.disk = disk;
        this.path = path;
        this.real = real;
        this.writes = writes;
        isFolder = Files.isDirectory(path);
        key = SyncedContents.keyOf(path);
    }

    @Override
    public int write(ByteBuffer from, long position) throws IOException {
        if (!from.hasRemaining()) {
            return 0;
        }
        return disk.write(path, size(), position, from.remaining(), bytes -> {
            real.write(from.slice(from.position(), bytes), position);
            from.position(from.position() + bytes);
        });
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        int written = write(from, position());
        position(position() + written);
        return written;
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) throws IOException {
        for (int i = offset; i < offset + length; i++) {
            if (from[i].hasRemaining()) {
                return write(from[i]);
            }
        }
        return 0;
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        disk.change(Change.TRUNCATE, path, () -> real.truncate(size));
        return this;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        disk.change(Change.SYNC, path, () -> {
            if (!isFolder) {
                ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(size()));
                real.read(contents, 0);
                disk.synced().note(key, contents.array());
            }
        });
    }

    @Override
    protected void implCloseChannel() throws IOException {
        real.close();
        if (writes) {
            disk.change(Change.CLOSE, path, () -> {});
        }
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel to) throws IOException {
        return real.transferTo(position, count, to);
    }

    @Override
    public long transferFrom(ReadableByteChannel from, long position, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return real.read(into);
    }

    @Override
    public int read(ByteBuffer into, long position) throws IOException {
        return real.read(into, position);
    }

    @Override
    public long read(ByteBuffer[] into, int offset, int length) throws IOException {
        return real.read(into, offset, length);
    }

    @Override
    public long position() throws IOException {
        return real.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        real.position(position);
        return this;
    }

    @Override
    public long size() throws IOException {
        return real.size();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) throws IOException {
        return real.map(mode, position, size);
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) throws IOException {
        return real.lock(position, size, shared);
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return real.tryLock(position, size, shared);
    }
}
