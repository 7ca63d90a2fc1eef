package dev.switchyard.core.block;

import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceDefinitions;
import dev.switchyard.protocol.PieceTable;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of a run that came as rows. Its columns note each by a <em>key</em>: twice its number in a {@link PieceTable}, plus a bit
 * for whose table that is. A definition is copied only when it is asked for, since a leader mostly knows the key already.
 */
final class RowPieces {
    /** The table of the gateway that made the rows. */
    static final int SENT = 0;

    /** That with which the reader has packed the rests that came as text. */
    static final int OWN = 1;

    private final Pieces defined;
    private @Nullable PieceDefinitions sent;
    private @Nullable PieceTable own;

    /** By its key, each piece's number among those defined; 0 if it has none. */
    private int[] numbers = {};

    /** The reverse, from number 1 on. */
    private int[] keys = new int[8];

    private int count;

    RowPieces(Pieces defined) {
        this.defined = defined;
    }

    void clear() {
        for (; count > 0; count--) {
            numbers[keys[count - 1]] = 0;
        }
        sent = null;
        own = null;
    }

    /** @param ownTable null unless some rest came as text */
    void use(@Nullable PieceDefinitions gateways, boolean anySent, @Nullable PieceTable ownTable) {
        if (anySent && gateways == null) {
            throw new MalformedException("a run lacks the pieces of its events");
        }
        sent = gateways;
        own = ownTable;
    }

    /** Present if its keys mean the same in every run with this id. */
    OptionalLong tableId() {
        return sent == null || own != null ? OptionalLong.empty() : OptionalLong.of(sent.tableId());
    }

    int number(int key) {
        int number = key < numbers.length ? numbers[key] : 0;
        return number != 0 || key == RestColumn.WHOLE ? number : define(key);
    }

    private int define(int key) {
        defined.add(
                key % 2 == OWN
                        ? Objects.requireNonNull(own).definition(key / 2)
                        : Objects.requireNonNull(sent).definition(key / 2));
        numbers = key < numbers.length ? numbers : Arrays.copyOf(numbers, 2 * key + 2);
        keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count);
        keys[count] = key;
        numbers[key] = ++count;
        return count;
    }
}
