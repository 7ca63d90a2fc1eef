package dev.switchyard.worker;

import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StreamCorruptedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Messages between a node and its worker process, over the worker's standard input and output. */
public final class Pipe {
    static final int LEAST_UNCREDITED_BYTES = 256 * 1024;

    private static final int MOST_UNCREDITED_BYTES = 8 << 20;
    private static final int UNCREDITED_BYTES_OF_ALL = 48 << 20;

    private static final int BUFFER_BYTES = 64 * 1024;
    /** Set in a message's kind if its body is in the {@link SharedBuffer}, and only its place follows. */
    private static final int SHARED = 0x80;

    private static final String GARBLED = "something else wrote to the pipe";
    private static final Kind[] KINDS = Kind.values();

    public enum Kind {
        /** To the worker, first: a {@link WorkerMessages.Setup}. */
        SETUP,
        /** To the worker: an {@link WorkerMessages.Open}. */
        OPEN,
        /** To the worker: the log entry whose index is the message's number. */
        ENTRY,
        /** To the worker, straight after some entries of one run: start on them. Its number is their bytes in the log. */
        COMPUTE,
        /** To the worker: as {@code COMPUTE}, for the entries that came last, which were another run's. */
        COMPUTE_SAME,
        CLOSE,
        /** From the worker, before {@code READY}: the levels that its job defines. */
        LEVELS,
        /** From the worker: the path of its {@link SharedBuffer}. */
        READY,
        LOAD_ERROR,
        COMMIT,
        /** From the worker: it has finished with this number of bytes of entries. */
        CREDIT,
        /** From the worker: the run is over, because of this event. */
        STUCK,
        /** From the worker: this tenant makes too many rows. */
        FLOOD,
        /** From the worker: why it is about to end, or nothing if it has just blamed an event. */
        LAST_WORDS,
        /** From the worker: the job has used an event after it had returned from it, at this place. */
        LATE_USE,
        /** From the worker, every second: how busy it is, in thousandths. */
        BEAT,
        /** To the worker, which sends it back when the run has finished the entries before it. */
        MARK,
        /** From the worker: the type of an event that no meter definition takes, and words that name the event. */
        UNMATCHED
    }

    /** A message about one run is named by its task's attempt; any other by 0. */
    public record Message(Kind kind, long attempt, long number, Bytes body) {}

    private final DataInputStream in;
    private final DataOutputStream out;
    private volatile @Nullable SharedBuffer incoming;
    private volatile @Nullable SharedBuffer outgoing;

    public Pipe(InputStream in, OutputStream out) {
        this.in = new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
        this.out = new DataOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
    }

    /** Of entries, for each of a worker's runs. They wait in its heap, or in the node's, which has so much room for all. */
    public static int maxUncreditedBytes(int runs, long nodeBytes) {
        int share = (int) Math.min(UNCREDITED_BYTES_OF_ALL, nodeBytes) / Math.max(1, runs);
        return Math.max(LEAST_UNCREDITED_BYTES, Math.min(MOST_UNCREDITED_BYTES, share));
    }

    void receiveThrough(SharedBuffer buffer) {
        incoming = buffer;
    }

    /** A body that finds the buffer full takes the pipe, where the writer waits for a reader that is behind. */
    public void sendThrough(SharedBuffer buffer) {
        outgoing = buffer;
    }

    /** For one thread. Throws once the other side is gone. */
    public Message read() throws IOException {
        return read(Integer.MAX_VALUE);
    }

    /** For a node, which must not take a length on trust: a job can write to its process's output. */
    public Message read(int maxBodyBytes) throws IOException {
        int head = in.readUnsignedByte();
        int kind = head & ~SHARED;
        SharedBuffer buffer = head == kind ? null : incoming;
        if (kind >= KINDS.length || (head != kind && buffer == null)) {
            throw new StreamCorruptedException(GARBLED);
        }
        long attempt = in.readLong();
        long number = in.readLong();
        int length = in.readInt();
        if (length < 0 || length > maxBodyBytes) {
            throw new StreamCorruptedException(GARBLED);
        }
        byte[] body = new byte[length];
        if (buffer == null) {
            in.readFully(body);
        } else {
            buffer.take(in.readInt(), body);
        }
        return new Message(KINDS[kind], attempt, number, Bytes.of(body));
    }

    public synchronized void write(Message message, boolean flush) throws IOException {
        SharedBuffer buffer = outgoing;
        int at = buffer == null ? SharedBuffer.NO_ROOM : buffer.put(message.body);
        out.writeByte(Arrays.binarySearch(KINDS, message.kind) | (at == SharedBuffer.NO_ROOM ? 0 : SHARED));
        out.writeLong(message.attempt);
        out.writeLong(message.number);
        out.writeInt(message.body.length());
        if (at == SharedBuffer.NO_ROOM) {
            out.write(message.body.array(), message.body.offset(), message.body.length());
        } else {
            out.writeInt(at);
        }
        if (flush) {
            out.flush();
        }
    }
}
