package dev.switchyard.raft.store;

import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Wire;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** What Raft asks of a stretch of log without reading it: its ends, its terms and its configurations. Not thread-safe. */
public final class LogIndex {
    /** By the first index of each term. */
    private final NavigableMap<Long, Long> terms = new TreeMap<>();

    private final NavigableMap<Long, LogEntryProto> configurations = new TreeMap<>();
    private long first;
    private long next;

    /** It keeps none of the entry's bytes. */
    public void add(LogEntryProto entry) {
        if (isEmpty()) {
            first = entry.getIndex();
        }
        if (isEmpty() || terms.lastEntry().getValue() != entry.getTerm()) {
            terms.put(entry.getIndex(), entry.getTerm());
        }
        if (entry.hasConfigurationEntry()) {
            configurations.put(entry.getIndex(), Wire.decode(LogEntryProto.parser(), Wire.encode(entry)));
        }
        next = entry.getIndex() + 1;
    }

    public void dropFrom(long index) {
        next = Math.min(next, index);
        terms.tailMap(index).clear();
        configurations.tailMap(index).clear();
    }

    /** That entry must be here. */
    public void dropBefore(long index) {
        terms.put(index, terms.floorEntry(index).getValue());
        terms.headMap(index).clear();
        configurations.headMap(index).clear();
        first = index;
    }

    private boolean isEmpty() {
        return terms.isEmpty();
    }

    /** -1 if it is empty. */
    public long first() {
        return isEmpty() ? -1 : first;
    }

    public @Nullable Position last() {
        return positionOf(next - 1);
    }

    public @Nullable Position positionOf(long index) {
        return isEmpty() || index < first || index >= next
                ? null
                : new Position(terms.floorEntry(index).getValue(), index);
    }

    public boolean isConfiguration(long index) {
        return configurations.containsKey(index);
    }

    public List<LogEntryProto> configurations() {
        return List.copyOf(configurations.values());
    }
}
