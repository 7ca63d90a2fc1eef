package dev.switchyard.worker;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary file that has no name once it is open, so that a worker that is killed leaves nothing behind. */
final class ScratchFile implements RowFiles.Draft, RowFiles.Stored {
    /** The machine's fault, and not the job's. */
    static final class Failure extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        private Failure(Path folder, IOException cause) {
            super("its node cannot keep rows in " + folder + ": " + cause, cause);
        }
    }

    private final Path folder;
    private final FileChannel file;

    ScratchFile(Path folder) {
        this.folder = folder;
        try {
            file = FileChannel.open(
                    Files.createTempFile(folder, "switchyard-rows", null), READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new Failure(folder, e);
        }
    }

    @Override
    public void append(Bytes bytes) {
        try {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
                    rest.hasRemaining(); ) {
                file.write(rest);
            }
        } catch (IOException e) {
            delete();
            throw new Failure(folder, e);
        }
    }

    @Override
    public RowFiles.Stored finish() {
        return this;
    }

    @Override
    public long id() {
        return System.identityHashCode(this);
    }

    @Override
    public Bytes read(long offset, int length) {
        ByteBuffer found = ByteBuffer.allocate(length);
        try {
            while (found.hasRemaining()) {
                if (file.read(found, offset + found.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new Failure(folder, e);
        }
        return Bytes.of(found.array());
    }

    @Override
    public void delete() {
        try {
            file.close();
        } catch (IOException e) {
            throw new Failure(folder, e);
        }
    }
}
