package dev.switchyard.core.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The parked events of one reader of a log. A worker holds them all. A replica lets them go once they are many: they are
 * still in the log, and its checkpoints say that they are missing.
 */
final class ParkedEvents {
    private final LongSupplier keptBytes;
    private final TreeMap<Long, List<Parked>> held = new TreeMap<>();
    /** By when they are due, whether they are held or not. */
    private final TreeMap<Long, Long> bytesDue = new TreeMap<>();

    private long bytes;
    private long heldBytes;
    private long missingThroughS;

    ParkedEvents(Checkpoint from, LongSupplier keptBytes) {
        this.keptBytes = keptBytes;
        missingThroughS = from.missing().throughS();
        if (missingThroughS != 0) {
            count(missingThroughS, from.missing().bytes());
        }
        from.parked().forEach(this::add);
    }

    void add(Parked run) {
        count(run.opensAtS(), run.bytes());
        held.computeIfAbsent(run.opensAtS(), opensAtS -> new ArrayList<>()).add(run);
        heldBytes += run.bytes();
        if (heldBytes > keptBytes.getAsLong()) {
            missingThroughS = Math.max(missingThroughS, held.lastKey());
            held.clear();
            heldBytes = 0;
        }
    }

    /** Hands over the runs that are held and due by this tick. */
    void release(long tickS, Consumer<Parked> due) {
        while (!bytesDue.isEmpty() && bytesDue.firstKey() <= tickS) {
            bytes -= bytesDue.pollFirstEntry().getValue();
        }
        while (!held.isEmpty() && held.firstKey() <= tickS) {
            for (Parked run : held.pollFirstEntry().getValue()) {
                heldBytes -= run.bytes();
                due.accept(run);
            }
        }
        missingThroughS = missingThroughS <= tickS ? 0 : missingThroughS;
    }

    List<Parked> held() {
        return held.values().stream().flatMap(List::stream).toList();
    }

    Checkpoint.Missing missing() {
        return new Checkpoint.Missing(missingThroughS, bytes - heldBytes);
    }

    long bytes() {
        return bytes;
    }

    long heldBytes() {
        return heldBytes;
    }

    private void count(long dueS, long more) {
        bytesDue.merge(dueS, more, Long::sum);
        bytes += more;
    }
}
