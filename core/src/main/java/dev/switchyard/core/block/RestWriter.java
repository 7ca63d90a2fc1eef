package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Piece;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.RunPieces;
import dev.switchyard.protocol.Words;
import dev.switchyard.protocol.cloudevents.RestPacker;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gathers each event's {@code rest} as a string of {@link Piece}s. A gateway has packed most rests, which then only get the log's
 * numbers. JSON comes back without the space between its tokens, and any other bytes exactly as they were.
 *
 * <pre>
 * lengths  numbers: how many of the bytes below each event has
 * usual    a varint for each of the first places: the first piece with any bytes that it had in this block. Then numbers: for
 *          each event, a bit for each place that has that piece. Beside a decimal, its number would be a third of the bytes.
 * pieces   bytes: for each value, a piece's varint number unless it is the usual, and what follows that. The braces after the last are left out.
 * </pre>
 */
final class RestWriter {
    static final int USUAL_PLACES = 8;

    /** Past this, what is known of gateways' numbers is forgotten, and learnt again from their runs. */
    private static final int MOST_RENUMBERED = 1 << 18;

    private static final char[] OWN_NUMBERS = new char[PieceTable.MAX_PIECES + 1];
    private static final char[] NO_NUMBERS = {};

    static {
        for (char number = 0; number < OWN_NUMBERS.length; number++) {
            OWN_NUMBERS[number] = number;
        }
    }

    private final int[] usual = new int[USUAL_PLACES];
    private NumberColumn lengths = new NumberColumn();
    private NumberColumn leftOut = new NumberColumn();
    private Encoder stored = new Encoder();
    private PieceTable pieces = new PieceTable(0);
    private int takenBytes;

    /** For the rests that come as text. */
    private @Nullable RestPacker packer;

    /** By the id of a gateway's table: the log's number for each of that table's, once it has been used. */
    private final Map<Long, char[]> numbersByTable = new HashMap<>();

    private int renumbered;

    /** Adds some events of a run. */
    void add(ScannedRun run, int[] chosen, int count) {
        RunPieces sent = run.pieces;
        char[] numbers = sent == null ? NO_NUMBERS : numbersByTable.getOrDefault(sent.tableId(), NO_NUMBERS);
        for (int i = 0; i < count; i++) {
            int from = run.restOffsets[chosen[i]];
            int end = run.starts[chosen[i] + 1];
            if (sent == null || !run.packed[chosen[i]]) {
                addText(run.array, from, end - from);
            } else if (!addPacked(run.array, from, end, numbers)) {
                numbers = addWithNewPieces(sent, run.array, from, end, numbers);
            }
        }
    }

    /** Returns the numbers that are then known of the run's table. */
    private char[] addWithNewPieces(RunPieces sent, byte[] packed, int from, int end, char[] known) {
        char[] numbers = known;
        for (int at = from; at < end && PackedRest.headAt(packed, at) != 0; ) {
            int head = PackedRest.headAt(packed, at);
            int piece = PackedRest.piece(head);
            numbers = piece < numbers.length ? numbers : grow(sent.tableId(), numbers, 2 * piece);
            if (numbers[piece] == PieceTable.NONE) {
                numbers[piece] = (char) pieces.number(sent.definition(piece));
            }
            at += PackedRest.HEAD_BYTES + PackedRest.length(head);
        }
        if (!addPacked(packed, from, end, numbers)) {
            Bytes text = sent.unpack(packed, from, end - from);
            addText(text.array(), 0, text.length());
        }
        return numbers;
    }

    private char[] grow(long tableId, char[] numbers, int length) {
        renumbered += length - numbers.length;
        if (renumbered > MOST_RENUMBERED) {
            numbersByTable.clear();
            renumbered = length;
        }
        char[] longer = Arrays.copyOf(numbers, length);
        numbersByTable.put(tableId, longer);
        return longer;
    }

    private void addText(byte[] json, int from, int length) {
        Bytes packed = Bytes.EMPTY;
        if (length > 0) {
            packer = packer == null ? new RestPacker(pieces) : packer;
            packed = packer.pack(json, from, length);
        }
        if (packed.isEmpty() || !addPacked(packed.array(), 0, packed.length(), OWN_NUMBERS)) {
            addWhole(json, from, length);
        }
    }

    /** Takes an event's pieces from another block. The caller defines them, and gives each definition's new place. */
    void addCopy(RestReader from, int event, IntUnaryOperator definitions) {
        int start = stored.size();
        int usualBits = 0;
        for (int place = 0, places = from.open(event); place < places; place++) {
            int old = from.pieceAt(place).number;
            int number = old == PieceTable.NONE ? Integer.MAX_VALUE : definitions.applyAsInt(old - 1) + 1;
            if (number > PieceTable.MAX_PIECES) {
                stored.truncate(start);
                Bytes text = from.text(event);
                addWhole(text.array(), text.offset(), text.length());
                return;
            }
            Bytes value = from.storedAt(place);
            if (!value.isEmpty() && isUsual(place, number)) {
                usualBits |= 1 << place;
            } else {
                stored.putVarint(number);
            }
            stored.putWords(value.array(), value.offset(), value.length());
        }
        lengths.add((long) stored.size() - start);
        leftOut.add(usualBits);
    }

    /** Keeps the text as it is, and so defines nothing. */
    void addWhole(byte[] json, int from, int length) {
        int start = stored.size();
        if (length > 0) {
            stored.putByte(0).putBytes(json, from, length);
        }
        lengths.add((long) stored.size() - start);
        leftOut.add(0);
    }

    /** Adds nothing, and returns false, if the log has no number for one of its pieces. */
    private boolean addPacked(byte[] packed, int from, int end, char[] numbers) {
        int start = stored.size();
        byte[] out = stored.extend(end - from + Words.COPY_SLACK);
        int outAt = start;
        int usualBits = 0;
        for (int at = from, place = 0; at < end; place++) {
            int head = PackedRest.headAt(packed, at);
            int length = PackedRest.length(head);
            int number = PackedRest.piece(head) < numbers.length ? numbers[PackedRest.piece(head)] : PieceTable.NONE;
            if (number == PieceTable.NONE) {
                if (head == 0) {
                    break;
                }
                stored.truncate(start);
                return false;
            }
            at += PackedRest.HEAD_BYTES;
            if (length > 0 && isUsual(place, number)) {
                usualBits |= 1 << place;
            } else {
                outAt = Encoder.putVarintAt(out, outAt, number);
            }
            if (length <= Long.BYTES) {
                Encoder.putFixedAt(out, outAt, Words.at(packed, at));
            } else {
                Words.copy(packed, at, out, outAt, length);
            }
            at += length;
            outAt += length;
        }
        stored.truncate(outAt);
        lengths.add((long) outAt - start);
        leftOut.add(usualBits);
        return true;
    }

    private boolean isUsual(int place, int number) {
        if (place < USUAL_PLACES && usual[place] == PieceTable.NONE) {
            usual[place] = number;
        }
        return place < USUAL_PLACES && usual[place] == number;
    }

    int bytes() {
        return stored.size() + pieces.definitions().length() - takenBytes;
    }

    /** Empties the columns. */
    void writeTo(Encoder out) {
        lengths.writeTo(out);
        for (int piece : usual) {
            out.putVarint(piece);
        }
        Arrays.fill(usual, PieceTable.NONE);
        leftOut.writeTo(out);
        out.putBytes(stored.bytes());
        stored.truncate(0);
    }

    /** Lets go of the buffers of empty columns, and of the last run. */
    void shrink() {
        lengths = new NumberColumn();
        leftOut = new NumberColumn();
        stored = new Encoder();
        packer = null;
    }

    /** The pieces defined since the last call. */
    Bytes takePieces() {
        Bytes all = pieces.definitions();
        Bytes taken = new Bytes(all.array(), takenBytes, all.length() - takenBytes);
        takenBytes = all.length();
        return taken;
    }

    void renumber() {
        pieces = new PieceTable(0);
        takenBytes = 0;
        packer = null;
        numbersByTable.clear();
        renumbered = 0;
    }
}
