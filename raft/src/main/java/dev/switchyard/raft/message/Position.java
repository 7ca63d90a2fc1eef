package dev.switchyard.raft.message;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in a log. The greater of two belongs to the more up-to-date log. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position START = new Position(0, -1);

    public static Position of(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() <= 0 ? START : new Position(entry.getTerm(), entry.getIndex());
    }

    public TermIndex toTermIndex() {
        return TermIndex.valueOf(term, index);
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
