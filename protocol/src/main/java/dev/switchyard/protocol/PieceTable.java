package dev.switchyard.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers {@link Piece}s from 1, for one gateway or one log. A number never changes its meaning. Any thread may call it. */
public final class PieceTable implements PieceDefinitions {
    /** In the place of a number, if there is no room for the piece. */
    public static final int NONE = 0;

    /** Their numbers then take two bytes at most as varints. */
    public static final int MAX_PIECES = (1 << 14) - 1;

    /** A run can carry them all, and keep to {@link EventFormat#MAX_RUN_BYTES}. */
    private static final int MAX_BYTES = 512 << 10;

    /** To send all definitions costs less than to find the used ones, if they are under this part of a run. */
    private static final int SMALL_PART = 8;

    private final long id;

    private final Map<ByteBuffer, Integer> numbers = new HashMap<>();

    /** Each after its length. */
    private final Encoder definitions = new Encoder();

    /** By number. */
    private int[] ends = new int[16];

    private volatile boolean crowded;

    /** @param id by which leaders remember the table's numbers, so no two tables whose runs meet may share one */
    public PieceTable(long id) {
        this.id = id;
    }

    public synchronized int number(int kind, Bytes lead, Bytes text) {
        return hasRoom(kind) ? number(Piece.definition(kind, lead, text)) : NONE;
    }

    public synchronized int number(Bytes definition) {
        ByteBuffer key = ByteBuffer.wrap(definition.copy());
        int known = numbers.getOrDefault(key, NONE);
        if (known != NONE || !hasRoom(key.get(0))) {
            return known;
        }
        int number = numbers.size() + 1;
        numbers.put(key, number);
        ends = number < ends.length ? ends : Arrays.copyOf(ends, 2 * number);
        ends[number] = definitions.putBytes(definition).size();
        return number;
    }

    /** Words only save room, so they leave half of it to the pieces without which a rest stays text. */
    private boolean hasRoom(int kind) {
        int share = kind == Piece.WORD ? 2 : 1;
        boolean hasRoom = numbers.size() < MAX_PIECES / share && definitions.size() < MAX_BYTES / share;
        if (!hasRoom) {
            markCrowded();
        }
        return hasRoom;
    }

    /** All so far, in the order of their numbers, each after its length. */
    public synchronized Bytes definitions() {
        return definitions.bytes();
    }

    @Override
    public long tableId() {
        return id;
    }

    @Override
    public synchronized Bytes definition(int number) {
        return new Decoder(new Bytes(definitions.array(), ends[number - 1], ends[number] - ends[number - 1]))
                .getBytes();
    }

    /** What must follow a run's last event: its {@link RunPieces}, unless it needs none. */
    public Bytes ending(Bytes events) {
        BitSet wanted = allIfFewerBytesThan(events.length() / SMALL_PART);
        return ending(wanted != null ? wanted : usedBy(events));
    }

    /** A copy of a run, with its ending. */
    public Bytes ended(Bytes events) {
        Bytes ending = ending(events);
        return new Encoder(events.length() + ending.length())
                .putRaw(events)
                .putRaw(ending)
                .bytes();
    }

    private synchronized @Nullable BitSet allIfFewerBytesThan(int bytes) {
        if (definitions.size() >= bytes) {
            return null;
        }
        BitSet all = new BitSet();
        all.set(1, numbers.size() + 1);
        return all;
    }

    private static BitSet usedBy(Bytes events) {
        BitSet used = new BitSet();
        for (EventReader event = new EventReader(events); event.next(); ) {
            int end = event.restOffset() + (event.hasPackedRest() ? event.restLength() : 0);
            for (int at = event.restOffset();
                    PackedRest.hasValueAt(events.array(), at, end);
                    at = PackedRest.next(events.array(), at)) {
                used.set(PackedRest.piece(PackedRest.headAt(events.array(), at)));
            }
        }
        return used;
    }

    private synchronized Bytes ending(BitSet wanted) {
        if (wanted.isEmpty()) {
            return Bytes.EMPTY;
        }
        Encoder out = new Encoder(wanted.cardinality() * (definitions.size() / numbers.size() + 8) + 64);
        out.putFixed(id).putFixed(0).putFixed(EventFormat.PIECES_FOLLOW);
        for (int number = wanted.nextSetBit(0); number > 0; number = wanted.nextSetBit(number + 1)) {
            out.putVarint(number).putWords(definitions.array(), ends[number - 1], ends[number] - ends[number - 1]);
        }
        return out.bytes();
    }

    /** Whether it, or a packer that uses it, has lacked room. */
    public boolean isCrowded() {
        return crowded;
    }

    public void markCrowded() {
        crowded = true;
    }
}
