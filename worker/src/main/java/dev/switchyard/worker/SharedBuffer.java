package dev.switchyard.worker;

import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Memory that a node and its worker both map, for the bodies of the node's messages. Through the pipe, a log entry would
 * be copied four times, and wake the worker for each 64 KiB. One thread puts, and one takes, in the same order.
 */
public final class SharedBuffer {
    /** What {@link #put} returns while the worker has not taken enough. */
    static final int NO_ROOM = -1;

    /** What a feed gathers, and a large entry more. A container's /dev/shm is only 64 MiB by default. */
    static final int BYTES = 7 << 19;

    /** The first cache line holds the number of bodies taken. */
    private static final int START = 64;

    private static final VarHandle TAKEN = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer memory;
    private long bodies;
    private int end = START;

    private SharedBuffer(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
        }
    }

    /** The file is filled now, because a mapped page that cannot be had later would crash the process. */
    static SharedBuffer create(Path file) throws IOException {
        return new SharedBuffer(Files.write(file, new byte[BYTES]));
    }

    /** Maps what the other side created, and deletes the file, so that the memory goes with the two processes. */
    public static SharedBuffer adopt(Path file) throws IOException {
        try {
            return new SharedBuffer(file);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** Returns where the body is. It starts from the front whenever all is taken, which keeps to warm cache lines. */
    int put(Bytes body) {
        if ((long) TAKEN.getAcquire(memory, 0) == bodies) {
            end = START;
        }
        int at = end;
        if (body.length() > BYTES - at) {
            return NO_ROOM;
        }
        memory.put(at, body.array(), body.offset(), body.length());
        end += body.length();
        bodies++;
        return at;
    }

    void take(int at, byte[] body) {
        memory.get(at, body);
        TAKEN.setRelease(memory, 0, ++bodies);
    }
}
