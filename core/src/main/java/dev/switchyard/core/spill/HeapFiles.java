package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Files in a map, for a ledger that has no disk. */
public final class HeapFiles implements RowFiles {
    private final Map<Long, Bytes> files = new HashMap<>();
    private long nextId;

    /** As a snapshot holds them. */
    public synchronized HeapFiles copy() {
        HeapFiles copy = new HeapFiles();
        copy.files.putAll(files);
        copy.nextId = nextId;
        return copy;
    }

    public synchronized int count() {
        return files.size();
    }

    @Override
    public Draft create() {
        Encoder out = new Encoder();
        return new Draft() {
            @Override
            public void append(Bytes bytes) {
                out.putRaw(bytes);
            }

            @Override
            public Stored finish() {
                return open(add(out.bytes()));
            }
        };
    }

    private synchronized long add(Bytes bytes) {
        files.put(nextId, bytes);
        return nextId++;
    }

    @Override
    public synchronized Stored open(long id) {
        return new File(id, Objects.requireNonNull(files.get(id)), this);
    }

    private record File(long id, Bytes bytes, HeapFiles owner) implements Stored {
        @Override
        public Bytes read(long offset, int length) {
            return new Bytes(bytes.array(), bytes.offset() + (int) offset, length);
        }

        @Override
        public void delete() {
            owner.remove(id);
        }
    }

    private synchronized void remove(long id) {
        Objects.requireNonNull(files.remove(id));
    }
}
