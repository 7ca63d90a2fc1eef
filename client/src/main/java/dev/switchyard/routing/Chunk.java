package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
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

    private final List<Piece> pieces = new ArrayList<>();
    private byte[] array;
    private int size;
    private int count;

    /** Slots of a delivery that follow one another. */
    private record Piece(Delivery delivery, int slot, int count) {}

    Chunk(long sequence, long createdMs, byte[] array) {
        this.sequence = sequence;
        this.createdMs = createdMs;
        this.array = array;
    }

    /** Copies in the events of some slots. */
    void add(Split split, int from, int to) {
        int at = append(split.delivery, from, to - from, split.offsets[to] - split.offsets[from]);
        split.copy(from, to, array, at);
    }

    /** Returns where the events' bytes belong. */
    private int append(Delivery delivery, int slot, int slots, int bytes) {
        if (size + bytes > array.length) {
            array = Arrays.copyOf(array, Math.max(size + bytes, Math.min(MAX_BYTES, 2 * array.length)));
        }
        pieces.add(new Piece(delivery, slot, slots));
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

    Bytes bytes() {
        return new Bytes(array, 0, size);
    }

    /** Passes on what the node said of single events, by their place here. Call it before they are settled. */
    void explain(Map<Integer, String> details) {
        int position = 0;
        for (Piece piece : pieces) {
            for (int slot = piece.slot; slot < piece.slot + piece.count; slot++, position++) {
                String detail = details.get(position);
                if (detail != null) {
                    piece.delivery.explain(slot, detail);
                }
            }
        }
    }

    /** Gives every event its verdict, an unknown one included. */
    void settle(byte[] codes, long loggedAtS) {
        int position = 0;
        for (Piece piece : pieces) {
            piece.delivery.record(piece.slot, piece.count, codes, position, loggedAtS);
            position += piece.count;
            settle(piece.delivery, piece.slot, piece.count);
        }
    }

    /** Gives the events their verdicts, except the unknown ones, which it returns in a chunk of their own. */
    Chunk settleKnown(byte[] codes, long loggedAtS) {
        Chunk rest = new Chunk(sequence, createdMs, new byte[0]);
        rest.inDoubt = true;
        rest.turn = turn;
        EventReader reader = new EventReader(bytes());
        int position = 0;
        for (Piece piece : pieces) {
            for (int slot = piece.slot; slot < piece.slot + piece.count; slot++, position++) {
                reader.next();
                if (codes[position] == Verdict.UNKNOWN.code()) {
                    rest.take(piece.delivery, slot, reader);
                } else {
                    piece.delivery.record(slot, 1, codes, position, loggedAtS);
                    settle(piece.delivery, slot, 1);
                }
            }
        }
        return rest;
    }

    /** Its events in chunks by log, each as old and as much in doubt as this one. */
    Map<Integer, Chunk> sortBy(Partitioner partitioner) {
        Map<Integer, Chunk> parts = new TreeMap<>();
        EventReader reader = new EventReader(bytes());
        for (Piece piece : pieces) {
            for (int slot = piece.slot; slot < piece.slot + piece.count; slot++) {
                reader.next();
                Chunk part = parts.computeIfAbsent(
                        partitioner.log(reader), log -> new Chunk(sequence, createdMs, new byte[0]));
                part.inDoubt = inDoubt;
                part.turn = turn;
                part.awaited = awaited;
                part.take(piece.delivery, slot, reader);
            }
        }
        return parts;
    }

    /** A chunk of the events at some places in this one, which has yet to leave. */
    Chunk select(IntPredicate places) {
        Chunk part = new Chunk(sequence, createdMs, new byte[0]);
        EventReader reader = new EventReader(bytes());
        int position = 0;
        for (Piece piece : pieces) {
            for (int slot = piece.slot; slot < piece.slot + piece.count; slot++, position++) {
                reader.next();
                if (places.test(position)) {
                    part.take(piece.delivery, slot, reader);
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
        for (Piece piece : pieces) {
            piece.delivery.explain(setback);
            settle(piece.delivery, piece.slot, piece.count);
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
