package dev.switchyard.core.archive;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A store whose writes can fail before or after they take effect. */
public final class MemoryStore implements ObjectStore {
    public final NavigableMap<String, byte[]> objects = new TreeMap<>();
    public BooleanSupplier fails = () -> false;
    public final Set<String> cold = new HashSet<>();
    long readBytes;

    /** Gives a log a first segment with that header, and no events. */
    public void addEmptySegment(ArchiveOwner owner, int log, SegmentHeader header) {
        new ArchivedLog(this, owner, log)
                .segments.create(0, header.encode(), new SegmentWriter(new IdentityKey(1, 2)).finish());
    }

    @Override
    public boolean create(String key, List<Bytes> parts) {
        failSometimes();
        Encoder whole = new Encoder();
        parts.forEach(whole::putRaw);
        boolean created = objects.putIfAbsent(key, whole.bytes().copy()) == null;
        failSometimes();
        return created;
    }

    private void failSometimes() {
        if (fails.getAsBoolean()) {
            throw ArchiveException.unreachable("down");
        }
    }

    @Override
    public Bytes read(String key, long offset, int length) {
        if (cold.contains(key)) {
            throw ArchiveException.unreachable("InvalidObjectState");
        }
        byte[] whole = objects.get(key);
        if (whole == null) {
            return null;
        }
        byte[] part = Arrays.copyOfRange(
                whole, (int) Math.min(offset, whole.length), (int) Math.min(offset + length, whole.length));
        readBytes += part.length;
        return Bytes.of(part);
    }

    @Override
    public List<String> list(String prefix) {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()).replaceFirst("/.*", ""))
                .distinct()
                .toList();
    }

    @Override
    public void delete(String key) {
        failSometimes();
        objects.remove(key);
    }

    @Override
    public String locate(String key) {
        return "memory/" + key;
    }
}
