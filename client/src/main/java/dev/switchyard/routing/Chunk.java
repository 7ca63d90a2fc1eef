package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Events of one log, gathered from any number of deliveries, that are sent and answered together. */
final class Chunk {
    /** Small enough to be an ordinary allocation under G1. */
    static final int MAX_BYTES = 256 * 1024;

    final long sequence;
    final long createdMs;
    boolean inDoubt;
    /** Whether some delivery's events for this log lie in this chunk and in others. */
    boolean holdsPart;
    /** Null unless {@link Repeats} has seen it. */
    Repeats.@Nullable Turn turn;

    /** The turns that it waits for, each until that is settled or these contests are decided. */
    Map<Repeats.Turn, List<Contest>> awaited = Map.of();

    private final List<Slots> stretches = new ArrayList<>();
    private byte[] array;
    private int size;
    private int count;

    /** Null unless some rests may be packed. */
    private @Nullable PieceTable pieces;

    private @Nullable Bytes run;

    /** Slots of a delivery that follow one another. */
    private record Slots(Delivery delivery, int slot, int count) {}

    Chunk(long sequence, long createdMs, byte[] array) {
        this.sequence = sequence;
        this.createdMs = createdMs;
        this.array = array;
    }

    /** Copies in the events of some slots. */
    void add(Split split, int from, int to) {
        int at = append(split.delivery, from, to - from, split.offsets[to] - split.offsets[from]);
        split.copy(from, to, array, at);
        pieces = split.pieces == null ? pieces : split.pieces;
    }

    /** A run has the pieces of one table. */
    boolean canTake(Split split) {
        return pieces == null || split.pieces == null || pieces.equals(split.pieces);
    }

    private Chunk emptyPart() {
        Chunk part = new Chunk(sequence, createdMs, new byte[0]);
        part.pieces = pieces;
        return part;
    }

    /** Returns where the events' bytes belong. */
    private int append(Delivery delivery, int slot, int slots, int bytes) {
        if (size + bytes > array.length) {
            array = Arrays.copyOf(array, Math.max(size + bytes, Math.min(MAX_BYTES, 2 * array.length)));
        }
        stretches.add(new Slots(delivery, slot, slots));
        count += slots;
        size += bytes;
        return size - bytes;
    }

    /** Gives back the room of a chunk that takes no more events, if that is most of it. */
    void trim() {
        if (array.length > 2 * size) {
            array = Arrays.copyOf(array, size);
        }
    }

    int size() {
        return size;
    }

    int count() {
        return count;
    }

    /** What is sent. It takes no more events after this. */
    Bytes run() {
        if (run == null) {
            Bytes ending = pieces == null ? Bytes.EMPTY : pieces.ending(bytes());
            int length = size + ending.length();
            array = length <= array.length ? array : Arrays.copyOf(array, length + ending.length());
            System.arraycopy(ending.array(), 0, array, size, ending.length());
            run = new Bytes(array, 0, length);
        }
        return run;
    }

    /** Its events alone. */
    Bytes bytes() {
        return new Bytes(array, 0, size);
    }

    /** Passes on what the node said of single events, by their place here. Call it before they are settled. */
    void explain(Map<Integer, String> details) {
        int position = 0;
        for (Slots stretch : stretches) {
            for (int slot = stretch.slot; slot < stretch.slot + stretch.count; slot++, position++) {
                String detail = details.get(position);
                if (detail != null) {
                    stretch.delivery.explain(slot, detail);
                }
            }
        }
    }

    /** Tells its deliveries where the time went. Call it before they are settled. */
    void travelled(Journey.Leg leg) {
        for (Slots stretch : stretches) {
            stretch.delivery.journey.answered(leg, stretch.count);
        }
    }

    /** Gives every event its verdict, an unknown one included. */
    void settle(byte[] codes, long loggedAtS) {
        int position = 0;
        for (Slots stretch : stretches) {
            stretch.delivery.record(stretch.slot, stretch.count, codes, position, loggedAtS);
            position += stretch.count;
            settle(stretch.delivery, stretch.slot, stretch.count);
        }
    }

    /** Gives the events their verdicts, except those to send again, which it returns in a chunk of their own. */
    Chunk settleKnown(byte[] codes, long loggedAtS) {
        Chunk rest = emptyPart();
        rest.inDoubt = true;
        rest.turn = turn;
        EventReader reader = new EventReader(bytes());
        int position = 0;
        for (Slots stretch : stretches) {
            for (int slot = stretch.slot; slot < stretch.slot + stretch.count; slot++, position++) {
                reader.next();
                if (codes[position] == Verdict.UNKNOWN.code() && !stretch.delivery.awaitsOperator(slot)) {
                    rest.take(stretch.delivery, slot, reader);
                } else {
                    stretch.delivery.record(slot, 1, codes, position, loggedAtS);
                    settle(stretch.delivery, slot, 1);
                }
            }
        }
        return rest;
    }

    /** Its events in chunks by log, each as old and as much in doubt as this one. */
    Map<Integer, Chunk> sortBy(Partitioner partitioner) {
        Map<Integer, Chunk> parts = new TreeMap<>();
        EventReader reader = new EventReader(bytes());
        for (Slots stretch : stretches) {
            for (int slot = stretch.slot; slot < stretch.slot + stretch.count; slot++) {
                reader.next();
                Chunk part = parts.computeIfAbsent(partitioner.log(reader), log -> emptyPart());
                part.inDoubt = inDoubt;
                part.turn = turn;
                part.awaited = awaited;
                part.take(stretch.delivery, slot, reader);
            }
        }
        return parts;
    }

    /** A chunk of the events at some places in this one, which has yet to leave. */
    Chunk select(IntPredicate places) {
        Chunk part = emptyPart();
        EventReader reader = new EventReader(bytes());
        int position = 0;
        for (Slots stretch : stretches) {
            for (int slot = stretch.slot; slot < stretch.slot + stretch.count; slot++, position++) {
                reader.next();
                if (places.test(position)) {
                    part.take(stretch.delivery, slot, reader);
                }
            }
        }
        return part;
    }

    boolean awaitsAny(Predicate<Repeats.Turn> which) {
        return awaited.entrySet().stream()
                .anyMatch(wait ->
                        which.test(wait.getKey()) && wait.getValue().stream().anyMatch(contest -> !contest.decided));
    }

    void begin(Repeats.Turn own) {
        turn = own;
        own.unsettled = count;
    }

    private void take(Delivery delivery, int slot, EventReader event) {
        int at = append(delivery, slot, 1, event.length());
        System.arraycopy(event.array(), event.offset(), array, at, event.length());
    }

    void giveUp(Setback setback) {
        if (turn != null) {
            turn.lost = true;
        }
        for (Slots stretch : stretches) {
            stretch.delivery.explain(setback);
            settle(stretch.delivery, stretch.slot, stretch.count);
        }
    }

    private void settle(Delivery delivery, int slot, int slots) {
        if (inDoubt) {
            delivery.doubt(slot, slots);
        }
        if (turn != null) {
            turn.unsettled -= slots;
        }
        delivery.settle(slots);
    }
}
