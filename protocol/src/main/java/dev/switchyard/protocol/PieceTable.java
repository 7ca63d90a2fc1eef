package dev.switchyard.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Numbers {@link Piece}s from 1, for one gateway or one log. A number never changes its meaning. Any thread may call it. */
public final class PieceTable {
    /** In the place of a number, if there is no room for the piece. */
    public static final int NONE = 0;

    /** Their numbers then take two bytes at most as varints. */
    public static final int MAX_PIECES = (1 << 14) - 1;

    /** A run can carry them all, and keep to {@link EventFormat#MAX_RUN_BYTES}. */
    private static final int MAX_BYTES = 512 << 10;

    final long id;

    private final Map<ByteBuffer, Integer> numbers = new HashMap<>();

    /** Each after its length. */
    private final Encoder definitions = new Encoder();

    /** By number. */
    private int[] ends = new int[16];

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
        return numbers.size() < MAX_PIECES / share && definitions.size() < MAX_BYTES / share;
    }

    /** All so far, in the order of their numbers, each after its length. */
    public synchronized Bytes definitions() {
        return definitions.bytes();
    }

    /** Appends the number and the definition of each piece whose bit is set. */
    synchronized void write(long[] wanted, Encoder out) {
        for (int word = 0; word < wanted.length; word++) {
            for (long bits = wanted[word]; bits != 0; bits &= bits - 1) {
                int number = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                out.putVarint(number).putWords(definitions.array(), ends[number - 1], ends[number] - ends[number - 1]);
            }
        }
    }
}
