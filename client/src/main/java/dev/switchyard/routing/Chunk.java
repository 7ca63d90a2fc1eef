package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Events of one partition, gathered from any number of deliveries, that are sent and answered together. */
final class Chunk {
    /** Small enough to be an ordinary allocation under G1. */
    static final int MAX_BYTES = 256 * 1024;

    final long sequence;
    final long createdMs;
    boolean inDoubt;

    private final Encoder events;
    private final List<Piece> pieces = new ArrayList<>();
    private int count;

    /** Slots of a delivery that follow one another. */
    private record Piece(Delivery delivery, int slot, int count) {}

    Chunk(long sequence, long createdMs, int capacity) {
        this.sequence = sequence;
        this.createdMs = createdMs;
        events = new Encoder(capacity);
    }

    void add(Delivery delivery, int slot, int slots, byte[] array, int offset, int length) {
        events.putRaw(array, offset, length);
        count += slots;
        pieces.add(new Piece(delivery, slot, slots));
    }

    int size() {
        return events.size();
    }

    int count() {
        return count;
    }

    Bytes bytes() {
        return events.bytes();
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
        Chunk rest = new Chunk(sequence, createdMs, 0);
        rest.inDoubt = true;
        EventReader reader = new EventReader(bytes());
        int position = 0;
        for (Piece piece : pieces) {
            for (int slot = piece.slot; slot < piece.slot + piece.count; slot++, position++) {
                reader.next();
                if (codes[position] == Verdict.UNKNOWN.code()) {
                    rest.add(piece.delivery, slot, 1, reader.array(), reader.offset(), reader.length());
                } else {
                    piece.delivery.record(slot, 1, codes, position, loggedAtS);
                    settle(piece.delivery, slot, 1);
                }
            }
        }
        return rest;
    }

    void giveUp(Setback setback) {
        for (Piece piece : pieces) {
            piece.delivery.explain(setback);
            settle(piece.delivery, piece.slot, piece.count);
        }
    }

    private void settle(Delivery delivery, int slot, int slots) {
        if (inDoubt) {
            delivery.doubt(slot, slots);
        }
        delivery.settle(slots);
    }
}
