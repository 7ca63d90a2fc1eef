package dev.switchyard.raft.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The newest entries of a log. Each collection copies them, so they stay no longer than they are wanted. Not thread-safe. */
public final class EntryCache {
    private final NavigableMap<Long, LogEntryProto> entries = new TreeMap<>();
    private final long mostBytes;
    private long bytes;

    public EntryCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public void add(LogEntryProto entry) {
        entries.put(entry.getIndex(), entry);
        bytes += entry.getSerializedSize();
    }

    public boolean has(long index) {
        return entries.containsKey(index);
    }

    /** About that many bytes of entries; none if it lacks the first. */
    public List<LogEntryProto> read(long from, long to, int maxBytes) {
        List<LogEntryProto> found = new ArrayList<>();
        long foundBytes = 0;
        for (long index = from; index <= to && (found.isEmpty() || foundBytes < maxBytes); index++) {
            LogEntryProto entry = entries.get(index);
            if (entry == null) {
                break;
            }
            found.add(entry);
            foundBytes += entry.getSerializedSize();
        }
        return found;
    }

    public void dropFrom(long index) {
        while (!entries.isEmpty() && entries.lastKey() >= index) {
            bytes -= entries.pollLastEntry().getValue().getSerializedSize();
        }
    }

    public void dropThrough(long index) {
        while (!entries.isEmpty() && entries.firstKey() <= index) {
            bytes -= entries.pollFirstEntry().getValue().getSerializedSize();
        }
    }

    public boolean isFull() {
        return bytes > mostBytes;
    }

    /** A backlog that arrives faster than it is applied waits on the disk, not on the heap. */
    public void dropExcess(long syncedIndex) {
        while (isFull() && entries.firstKey() < syncedIndex) {
            dropThrough(entries.firstKey());
        }
    }
}
