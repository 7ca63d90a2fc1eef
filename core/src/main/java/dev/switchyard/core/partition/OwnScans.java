package dev.switchyard.core.partition;

import dev.switchyard.core.block.IdentityKey;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a leader reads unprepared runs into. A run that must wait takes its scan along, so that it is not read and hashed twice. With
 * memory full, or after a widening, most runs wait.
 */
final class OwnScans {
    /** Of the runs that those which are lent or spare have grown for. They take about four times as much. */
    private static final int MOST_WEIGHT = 4 << 20;

    /** What even an empty one counts as. */
    private static final int LEAST_WEIGHT = 8 << 10;

    private final IdentityKey key;
    private final Set<PreparedRun> lent = new HashSet<>();
    private final ArrayDeque<PreparedRun> spares = new ArrayDeque<>();
    private PreparedRun current;
    private int weight;

    OwnScans(IdentityKey key) {
        this.key = key;
        current = new PreparedRun(key);
    }

    PreparedRun current() {
        return current;
    }

    /** The current one; null if too much is lent. */
    @Nullable
    PreparedRun lend() {
        PreparedRun next = spares.peek();
        int after = weight + weightOf(current) - (next == null ? 0 : weightOf(next));
        if (after > MOST_WEIGHT) {
            return null;
        }
        PreparedRun taken = current;
        lent.add(taken);
        weight = after;
        current = next == null ? new PreparedRun(key) : spares.pop();
        return taken;
    }

    /** Its run is judged. Nothing happens if it is another's. */
    void takeBack(PreparedRun scan) {
        if (lent.remove(scan)) {
            spares.push(scan);
        }
    }

    /** A host need not resume a run, so now and then it lets go of all but the current one. */
    void writeOff() {
        lent.clear();
        spares.clear();
        weight = 0;
    }

    private static int weightOf(PreparedRun scan) {
        return LEAST_WEIGHT + scan.heaviest();
    }
}
