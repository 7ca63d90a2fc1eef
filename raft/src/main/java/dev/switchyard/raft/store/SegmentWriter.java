package dev.switchyard.raft.store;

import static dev.switchyard.raft.store.DirectFiles.BLOCK_BYTES;

import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files that {@link SegmentReader} reads, one after another.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int FIRST_BUFFER_BYTES = 64 << 10;
    private static final int ENOUGH_FOR_A_WRITE_BYTES = 512 << 10;
    private static final int FRAME_BYTES = 5 + Integer.BYTES;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final Path folder;
    private final long fullBytes;
    private final CRC32C crc = new CRC32C();

    /** The file from {@link #bufferStart}, which is the start of a block, to its end. */
    private ByteBuffer buffer = DirectFiles.aligned(FIRST_BUFFER_BYTES);

    private long bufferStart;
    private @Nullable FileChannel file;
    private long first;
    private long next;
    private long term;
    private boolean unsynced;
    private long begunNs;
    private long longestNs = Long.MAX_VALUE;
    private ZerosAhead zeros = new ZerosAhead(() -> false);

    SegmentWriter(Path folder, long fullBytes) {
        this.folder = folder;
        this.fullBytes = fullBytes;
    }

    /** Call it before the first entry. */
    void useZerosAheadWhile(BooleanSupplier allowed) {
        zeros = new ZerosAhead(allowed);
    }

    /** Call it before the first entry. */
    void rollAfter(Duration age) {
        longestNs = age.toNanos();
    }

    /** The entry is durable only after {@link #sync}. A file holds entries of one term. */
    void add(LogEntryProto entry) throws IOException {
        if (file == null || isFull() || (next > first && entry.getTerm() != term)) {
            finish();
            begin(entry.getIndex());
        }
        int length = entry.getSerializedSize();
        makeRoom(length + FRAME_BYTES);
        int start = buffer.position();
        CodedOutputStream out = CodedOutputStream.newInstance(buffer);
        out.writeMessageNoTag(entry);
        out.flush();
        crc.reset();
        crc.update(buffer.slice(start, buffer.position() - start));
        buffer.putInt((int) crc.getValue());
        term = entry.getTerm();
        next++;
        unsynced = true;
    }

    void sync() throws IOException {
        if (file != null && unsynced) {
            write(file);
            zeros.fill(file, length());
            Disk.sync(file, false);
            unsynced = false;
        }
    }

    /** Lets the caller pay for a new file while no entry waits. */
    void rollIfFull() throws IOException {
        if (file != null && isFull()) {
            finish();
            begin(next);
        }
    }

    private boolean isFull() {
        return length() >= fullBytes || (next > first && System.nanoTime() - begunNs > longestNs);
    }

    private long length() {
        return bufferStart + buffer.position();
    }

    /** Closes the open file for good. The next entry begins another. */
    void finish() throws IOException {
        if (file == null) {
            return;
        }
        sync();
        file.truncate(length());
        close();
        Path path = folder.resolve(LogFolder.openName(first));
        if (next == first) {
            Files.delete(path);
        } else {
            Files.move(path, folder.resolve(LogFolder.closedName(first, next - 1)));
        }
    }

    private void begin(long index) throws IOException {
        file = DirectFiles.open(Files.createFile(folder.resolve(LogFolder.openName(index))), StandardOpenOption.WRITE);
        // Syncing a file does not make its name durable.
        Disk.sync(folder);
        first = index;
        next = index;
        bufferStart = 0;
        begunNs = System.nanoTime();
        zeros.beginFile();
        buffer.clear().put(SegmentReader.header());
    }

    private void makeRoom(int bytes) throws IOException {
        if (buffer.remaining() < bytes && file != null && buffer.position() > ENOUGH_FOR_A_WRITE_BYTES) {
            write(file);
        }
        if (buffer.remaining() < bytes) {
            int needed = buffer.position() + bytes;
            buffer = DirectFiles.aligned(needed + needed / 4).put(buffer.flip());
        }
    }

    /** The last block is padded with zeros, which end the log for a reader, and is written again with the next entries. */
    private void write(FileChannel to) throws IOException {
        int end = buffer.position();
        int whole = end - end % BLOCK_BYTES;
        ByteBuffer blocks = buffer.duplicate()
                .put(ZEROS, 0, Math.floorMod(-end, BLOCK_BYTES))
                .flip();
        DirectFiles.write(to, bufferStart, blocks);
        buffer.limit(end).position(whole).compact();
        bufferStart += whole;
    }

    /** It changes nothing in the file, since after a failure only the file knows where its entries end. */
    @Override
    public void close() throws IOException {
        FileChannel closing = file;
        file = null;
        if (closing != null) {
            closing.close();
        }
    }
}
