package dev.switchyard.core.control.cluster;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The inboxes that exist. Each is placed, registers, stops and signs off once, and its number is never used again. Its replicas
 * never move: another inbox takes over. Immutable.
 *
 * @param placed how many there have been, and so the next one's number
 * @param closer who has asked to close the cluster, while that waits for the last inbox to sign off
 */
public record Inboxes(
        long revision,
        int placed,
        NavigableMap<Integer, Seat> seats,
        @Nullable String closer) {
    public static final Inboxes NONE = new Inboxes(0, 0, new TreeMap<>(), null);

    /**
     * @param owner the node that asked for it, and should lead it
     * @param processes by node, the process that ran when it was placed; see {@link Births#processes}
     * @param registeredS the last tick before it registered, or 0 until then. Only from then on does it hold time.
     * @param retired whether it is to store no more
     */
    public record Seat(String owner, Map<String, Long> processes, long placedS, long registeredS, boolean retired) {
        public List<String> nodes() {
            return processes.keySet().stream().sorted().toList();
        }

        public Seat registeredAt(long timeS) {
            return new Seat(owner, processes, placedS, timeS, retired);
        }

        public Seat asRetired() {
            return new Seat(owner, processes, placedS, registeredS, true);
        }
    }

    /**
     * What a decision has changed.
     *
     * @param changes the newer inboxes, with only the seats that differ
     */
    public record Patch(Inboxes changes, List<Integer> removed) {
        public static Patch between(Inboxes older, Inboxes newer) {
            return new Patch(
                    newer.withOnly(MapPatches.differing(older.seats, newer.seats)),
                    MapPatches.removed(older.seats, newer.seats));
        }

        public Inboxes appliedTo(Inboxes older) {
            return changes.withOnly(MapPatches.overlaid(older.seats, changes.seats, removed));
        }
    }

    public Inboxes with(Seat next) {
        NavigableMap<Integer, Seat> more = new TreeMap<>(seats);
        more.put(placed, next);
        return new Inboxes(revision + 1, placed + 1, more, closer);
    }

    public Inboxes withSeats(Consumer<NavigableMap<Integer, Seat>> change) {
        NavigableMap<Integer, Seat> changed = new TreeMap<>(seats);
        change.accept(changed);
        return changed.equals(seats) ? this : new Inboxes(revision + 1, placed, changed, closer);
    }

    public Inboxes withCloser(@Nullable String actor) {
        return new Inboxes(revision + 1, placed, seats, actor);
    }

    /** All that a node needs to hear, which does not grow with the cluster. */
    public Inboxes on(String node) {
        NavigableMap<Integer, Seat> own = new TreeMap<>(seats);
        own.values().removeIf(seat -> !seat.processes.containsKey(node));
        return withOnly(own);
    }

    /** Whether its replicas may be deleted. */
    public boolean hasSignedOff(int inbox) {
        return inbox < placed && !seats.containsKey(inbox);
    }

    private Inboxes withOnly(NavigableMap<Integer, Seat> some) {
        return new Inboxes(revision, placed, some, closer);
    }
}
