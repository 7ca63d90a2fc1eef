package dev.switchyard.core.control.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inboxes that exist. Each is placed, registers, stops and signs off once, and its number is never used again. Its replicas
 * never move: another inbox takes over. Immutable.
 *
 * @param placed how many there have been, and so the next one's number
 * @param closer who has asked to close the cluster, while that waits for the last inbox to sign off
 * @param givenUp those that an operator has given up, which may not know it yet
 */
public record Inboxes(
        long revision,
        int placed,
        NavigableMap<Integer, Seat> seats,
        @Nullable String closer,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> givenUp) {
    public static final Inboxes NONE = new Inboxes(0, 0, new TreeMap<>(), null, List.of());

    /** Longer than an election, and the first report after it. */
    public static final long NOTABLE_HOLD_S = 10;

    /** More inboxes, and more revisions, than one node can have heard of beyond another. */
    private static final int LEAP = 1_000_000;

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
        return new Inboxes(revision + 1, placed + 1, more, closer, givenUp);
    }

    public Inboxes withSeats(Consumer<NavigableMap<Integer, Seat>> change) {
        NavigableMap<Integer, Seat> changed = new TreeMap<>(seats);
        change.accept(changed);
        return changed.equals(seats) ? this : new Inboxes(revision + 1, placed, changed, closer, givenUp);
    }

    public Inboxes withCloser(@Nullable String actor) {
        return new Inboxes(revision + 1, placed, seats, actor, givenUp);
    }

    public Inboxes withGivenUp(int inbox) {
        return new Inboxes(
                revision + 1,
                placed,
                seats,
                closer,
                Stream.concat(givenUp.stream(), Stream.of(inbox)).distinct().toList());
    }

    /** With none, and newer than any that nodes may know from decisions that control has lost. */
    public Inboxes outdoing(long knownRevision) {
        return new Inboxes(Math.max(revision, knownRevision) + LEAP, placed + LEAP, new TreeMap<>(), closer, givenUp);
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
        return new Inboxes(revision, placed, some, closer, givenUp);
    }
}
