package dev.switchyard.storage.refusal;

import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.CloseHelper;

/** Reads a list by positions in its stream. Damage throws {@link MalformedException}. */
public final class RefusalReader implements AutoCloseable {
    private static final int USUAL_RECORD_BYTES = 512;

    private final NavigableMap<Long, FileChannel> byStart = new TreeMap<>();
    private final long end;
    private final long dropped;

    RefusalReader(Path folder, List<ListFile> files, ListEnd through, long lost) throws IOException {
        end = through.bytes();
        dropped = through.skipped() + lost;
        try {
            for (ListFile file : files) {
                byStart.put(file.start(), FileChannel.open(file.in(folder)));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Of the oldest record that is kept. */
    public long start() {
        return byStart.isEmpty() ? end : byStart.firstKey();
    }

    public long end() {
        return end;
    }

    /** How many refusals the list has had no room or time for. */
    public long dropped() {
        return dropped;
    }

    /** The records from that one to the end of its file. */
    public Bytes recordsFrom(long position) throws IOException {
        return read(position, Long.MAX_VALUE);
    }

    public Refusal at(long position) throws IOException {
        Bytes first = read(position, USUAL_RECORD_BYTES);
        long length = Refusal.recordBytes(first.array());
        return Refusal.read(new Decoder(length <= first.length() ? first : read(position, length)));
    }

    private Bytes read(long position, long mostBytes) throws IOException {
        Map.Entry<Long, FileChannel> file = Objects.requireNonNull(byStart.floorEntry(position));
        long fileEnd = Objects.requireNonNullElse(byStart.higherKey(position), end);
        ByteBuffer into = ByteBuffer.allocate((int) Math.min(mostBytes, fileEnd - position));
        while (into.hasRemaining()) {
            if (file.getValue().read(into, position - file.getKey() + into.position()) < 0) {
                throw new MalformedException("a file of refused events has lost its end");
            }
        }
        return Bytes.of(into.array());
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(byStart.values());
    }
}
