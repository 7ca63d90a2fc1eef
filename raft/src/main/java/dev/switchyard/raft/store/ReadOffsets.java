package dev.switchyard.raft.store;

import dev.switchyard.raft.message.Position;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where the last few reads of one log ended. Most readers go on from there, and need not find their way through the file. */
public final class ReadOffsets {
    private static final int MOST = 32;

    /** Two files with the same first index and term have the same entries, as far as both go. */
    private record Place(long fileFirst, Position entry) {}

    private final Map<Place, Long> offsets = new LinkedHashMap<>();

    synchronized @Nullable Long find(LogFile file, Position entry) {
        return offsets.get(new Place(file.first(), entry));
    }

    synchronized void note(LogFile file, Position entry, long offset) {
        offsets.put(new Place(file.first(), entry), offset);
        if (offsets.size() > MOST) {
            offsets.remove(offsets.keySet().iterator().next());
        }
    }
}
