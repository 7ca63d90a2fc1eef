package dev.switchyard.raft.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.message.Wire;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Reads one log file in order: a header, then for each entry a varint length, the protobuf and a CRC32C of both. That is
 * Ratis's format, in which earlier releases wrote too.
 */
public final class SegmentReader implements AutoCloseable {
    private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
    private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
    private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;
    private static final int TERM_AND_INDEX_BYTES = 21;

    private final DirectInput file;
    private final DataInputStream input;
    private boolean headed;
    private long goodBytes;
    private byte[] lent = new byte[0];

    public SegmentReader(Path path) throws IOException {
        file = new DirectInput(path);
        input = new DataInputStream(file);
        try {
            headed = Arrays.equals(input.readNBytes(HEADER.length), HEADER);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        goodBytes = HEADER.length;
    }

    public static byte[] header() {
        return HEADER.clone();
    }

    /** An entry as a file holds it. */
    public static byte[] framed(LogEntryProto entry) {
        Encoder out = new Encoder().putBytes(Wire.encode(Wire.withoutHint(entry)));
        CRC32C crc = new CRC32C();
        crc.update(out.array(), 0, out.size());
        return ByteBuffer.allocate(out.size() + Integer.BYTES)
                .put(out.array(), 0, out.size())
                .putInt((int) crc.getValue())
                .array();
    }

    /** The next entry; null at the end of the file or at the first damage. */
    @Nullable
    public LogEntryProto next() throws IOException {
        return next(byte[]::new);
    }

    /** As {@link #next}, but the following call overwrites the entry's bytes. */
    @Nullable
    LogEntryProto borrowNext() throws IOException {
        return next(length -> {
            lent = lent.length < length ? new byte[length + length / 4] : lent;
            return lent;
        });
    }

    private @Nullable LogEntryProto next(IntFunction<byte[]> room) throws IOException {
        try {
            int length = nextLength();
            if (length <= 0) {
                return null;
            }
            Encoder prefix = new Encoder().putVarint(length);
            byte[] entry = room.apply(length);
            input.readFully(entry, 0, length);
            CRC32C crc = new CRC32C();
            crc.update(prefix.array(), 0, prefix.size());
            crc.update(entry, 0, length);
            if (input.readInt() != (int) crc.getValue()) {
                return null;
            }
            goodBytes = file.position();
            CodedInputStream aliasing =
                    UnsafeByteOperations.unsafeWrap(entry, 0, length).newCodedInput();
            aliasing.enableAliasing(true);
            return LogEntryProto.parseFrom(aliasing);
        } catch (EOFException | InvalidProtocolBufferException torn) {
            return null;
        }
    }

    /**
     * The next entry that is sound, even behind damage; null if there is none.
     *
     * @param index that of the entry which should come next
     */
    @Nullable
    LogEntryProto nextSound(long index) throws IOException {
        long from = goodBytes;
        headed = true;
        file.seek(from);
        LogEntryProto entry = next();
        for (long offset = from + 1, size = entry == null ? file.size() : 0; entry == null && offset < size; offset++) {
            file.seek(offset);
            long claimed = claimedIndex();
            if (claimed > index && claimed - index <= offset - from) {
                file.seek(offset);
                entry = next();
            }
        }
        return entry;
    }

    /** -1 unless the next bytes begin as an entry does. That spares summing megabytes at each offset. */
    private long claimedIndex() throws IOException {
        try {
            if (nextLength() == 0 || input.read() != TERM_TAG) {
                return -1;
            }
            CodedInputStream fields = CodedInputStream.newInstance(input.readNBytes(TERM_AND_INDEX_BYTES));
            return fields.readUInt64() > 0 && fields.readTag() == INDEX_TAG ? fields.readUInt64() : -1;
        } catch (EOFException | InvalidProtocolBufferException noEntry) {
            return -1;
        }
    }

    /** Passes over entries unchecked. Damage among them shows in what {@link #next} returns. */
    public void skip(long entries) throws IOException {
        try {
            for (long i = 0; i < entries; i++) {
                int length = nextLength();
                file.seek(file.position() + length + Integer.BYTES);
            }
        } catch (EOFException | InvalidProtocolBufferException torn) {
            file.seek(Integer.MAX_VALUE);
        }
    }

    /** @param offset where an entry begins */
    void seek(long offset) {
        goodBytes = offset;
        file.seek(offset);
    }

    private int nextLength() throws IOException {
        int length = headed ? CodedInputStream.readRawVarint32(input.readUnsignedByte(), input) : 0;
        return length < 0 || length > LogFile.MAX_STORED_ENTRY_BYTES ? 0 : length;
    }

    /** Where the last entry that {@link #next} returned ends. */
    long goodBytes() {
        return goodBytes;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
